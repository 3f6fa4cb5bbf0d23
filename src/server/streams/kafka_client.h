// Reads one Kafka topic, and gives only records that are shown to follow the earlier ones. Every
// call blocks, as does its destruction. Only `read` and `stop` are for one thread at a time.
#pragma once

#include <memory>
#include <optional>

#include "io/clock.h"
#include "server/streams/topic_survey.h"
#include "server/streams/topic_watch.h"

namespace chunkwise {

struct KafkaEvent {
  enum class Kind : uint8_t {
    kRecord,
    kEnd,         // There are no more records before `next`, whatever the gap.
    kExpired,     // The broker no longer has the offsets before `next`.
    kEmptied,     // The records that were read have all expired. Only the anchor changes.
    kRewound,     // The partition has another record in place of one that was read.
    kUnproven,    // Nothing shows that its earlier records are, or were, those that were read.
    kOtherTopic,  // The topic has another id than the one that was read.
    kOldGap,      // The gap before `next` may have held tombstones that compaction has removed.
    kCaughtUp,    // The earlier events are all that the partition had at `caught_up`.
    kFailure,     // Records may have been passed over, so no later event counts.
  };

  Kind kind = Kind::kRecord;
  int32_t partition = 0;
  int64_t next = 0;  // The offset that follows it.
  std::optional<Bytes> key;
  std::optional<Bytes> value;  // None in a tombstone. A failure's is its cause.
  // What later records must follow, once it is taken or skipped. An expiry's is past the offsets
  // that are gone.
  RecordFingerprint fingerprint;
  CatchUp caught_up;
};

// A broker has served the partition at the reader's offset.
struct PartitionSighting {
  Time at = Time::min();  // Or later.
  int64_t end = 0;
};

struct KafkaReading {
  std::vector<KafkaEvent> events;  // Of committed records, in each partition's order.
  std::map<int32_t, PartitionSighting> sightings;
  bool lacks_broker = false;
  // A partition has given nothing yet, though records arrive. They may be aborted ones, which a new
  // client would have to fetch again.
  bool may_be_passing_over = false;
};

class KafkaClient {
 public:
  // Throws kInvalidInput for a bad property.
  KafkaClient(std::shared_ptr<TopicWatch> watch, FetchRoom room);
  ~KafkaClient();

  // These two throw after seconds of silence. Brokers of another cluster fail the survey.
  TopicShape shape();
  TopicSurvey survey(const ChooseOffsets& choose);
  // Keeps the watch up to date, so that `read` seldom has to. Call it every few seconds.
  void tend_watch(const TopicShape& shape);

  // At the stream's offset. `seen` is the time of the last sighting.
  void start(const StreamInfo& stream, int32_t partition, Time seen);
  void stop(int32_t partition);
  // It returns soon, even with nothing. Every few seconds it looks at the quiet partitions too.
  KafkaReading read(size_t most_records, size_t most_bytes);

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace chunkwise
