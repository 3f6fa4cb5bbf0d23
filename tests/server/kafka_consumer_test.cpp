#include "server/streams/kafka_consumer.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace chunkwise {
namespace {

using Properties = std::map<std::string, std::string>;

// The sanitizers see a block that is freed twice, or left behind (hang-1980).
TEST(KafkaConsumer, AStartThatFailsFreesEachBlockOnce) {
  const Properties faulty[] = {
      {{"security.protocol", "ssl"}, {"ssl.ca.location", "/no/such/ca.pem"}},
      {{"security.protocol", "ssl"}, {"ssl.certificate.location", "/no/such/certificate.pem"}},
      {{"security.protocol", "ssl"}, {"ssl.key.pem", "not a key"}},
      {{"security.protocol", "ssl"}, {"ssl.cipher.suites", "none of these"}},
      {{"security.protocol", "sasl_plaintext"}, {"sasl.mechanism", "UNKNOWN"}},
      {{"security.protocol", "sasl_plaintext"}, {"sasl.mechanism", "PLAIN"}},
      {{"security.protocol", "unknown"}},
  };
  for (const Properties& properties : faulty) {
    const KafkaSource source{"", "topic", properties};
    EXPECT_THAT([&] { KafkaConsumer(source, {1 << 20}, 100ms); },
                testing::Throws<Error>(testing::Property(&Error::code, ErrorCode::kInvalidInput)));
  }
}

}  // namespace
}  // namespace chunkwise
