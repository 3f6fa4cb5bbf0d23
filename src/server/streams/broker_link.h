// A connection of our own to one of a stream's brokers, with the stream's TLS and SASL. It is for
// what Debian's librdkafka cannot ask. Every call blocks, and throws kUnavailable if it fails,
// after which the link is of no more use. Not thread-safe.
#pragma once

#include <memory>

#include "cluster/stream_info.h"
#include "io/clock.h"

namespace chunkwise {

// Takes a reply apart from its front. Numbers are big-endian.
class KafkaReply {
 public:
  explicit KafkaReply(Bytes bytes) : bytes_(std::move(bytes)) {}

  Bytes take(size_t size);
  uint64_t number(size_t size);
  // These three are of Kafka's "flexible" versions. A null has the length 0.
  size_t length() { return std::max<uint64_t>(1, varint()) - 1; }
  Bytes text() { return take(length()); }
  void skip_tags();

 private:
  uint64_t varint();

  Bytes bytes_;
  size_t taken_ = 0;
};

class BrokerLink {
 public:
  enum class Request : uint8_t { kMetadata = 3, kGreet = 17, kVersions = 18, kLogIn = 36 };

  // Not with Kerberos.
  static bool can_log_in(const KafkaSource& source);

  // `broker` is one of the source's, as librdkafka takes it.
  BrokerLink(KafkaSource source, std::string_view broker);

  bool serves(Request request, uint16_t version);
  // It does nothing without SASL.
  void log_in();
  // Both begin after the part of the header that all versions have.
  KafkaReply call(Request request, uint16_t version, std::string_view body);

 private:
  void set_tls();
  Bytes exchange_login(std::string_view message);
  void log_in_by_scram(bool is_512);
  void await(int16_t event, Time deadline);
  Bytes receive(size_t size, Time deadline);

  KafkaSource source_;
  std::unique_ptr<void, void (*)(void*)> curl_;
  uint32_t calls_ = 0;
};

}  // namespace chunkwise
