// Reads one Kafka topic, and gives only records that are shown to follow the earlier ones. Every
// call blocks, as does its destruction. Only `read` and `stop` are for one thread at a time.
#pragma once

#include <memory>
#include <optional>

#include "server/streams/topic_survey.h"

namespace chunkwise {

struct KafkaEvent {
  enum class Kind : uint8_t {
    kRecord,
    kEnd,       // There are no more records before `next`, whatever the gap.
    kExpired,   // The broker no longer has the offsets before `next`.
    kRewound,   // The partition no longer ends with, or goes on from, what was read.
    kUnproven,  // It has earlier records, and nothing shows that they are those that were read.
    kFailure,   // Records may have been passed over, so no later event counts.
  };

  Kind kind = Kind::kRecord;
  int32_t partition = 0;
  int64_t next = 0;  // The offset that follows it.
  std::optional<Bytes> key;
  std::optional<Bytes> value;  // None in a tombstone. A failure's is its cause.
  // What later records must follow, once it is taken or skipped. An expiry's is past the offsets
  // that are gone.
  RecordFingerprint fingerprint;
};

class KafkaClient {
 public:
  // It fetches about `queue_bytes` ahead. Throws kInvalidInput for a bad property.
  KafkaClient(const KafkaSource& source, uint64_t queue_bytes);
  ~KafkaClient();

  // These two throw kUnavailable within seconds. Brokers of another cluster fail the survey.
  int32_t count_partitions();
  TopicSurvey survey(const ChooseOffsets& choose);

  // `last` is the record before `offset`, if there was one.
  void start(int32_t partition, int64_t offset, std::optional<RecordFingerprint> last);
  void stop(int32_t partition);
  // Committed records, in each partition's order. It returns soon, even with none.
  std::vector<KafkaEvent> read(size_t most_records, size_t most_bytes);
  // As of the last fetch, if there has been one.
  std::optional<int64_t> end_of(int32_t partition) const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace chunkwise
