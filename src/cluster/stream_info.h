// What the log knows of a stream: a Kafka topic whose records go into a table. Plain values.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/protocol.h"

namespace chunkwise {

using StreamId = Id<struct StreamTag>;  // Drawn at random.

struct KafkaSource {
  std::string brokers;
  std::string topic;
  std::map<std::string, std::string> properties;  // Of TLS and SASL. They are never shown.
  std::string cluster_id;                         // Kafka's own, if its brokers gave one.

  bool operator==(const KafkaSource&) const = default;
  CW_FIELDS(brokers, topic, properties, cluster_id)
};

// Offsets belong to a log only if it has no other record at this one.
struct RecordFingerprint {
  int64_t offset = 0;
  uint64_t checksum = 0;  // Of the key, the value and the timestamp.

  auto operator<=>(const RecordFingerprint&) const = default;
  CW_FIELDS(offset, checksum)
};

// When a partition last had nothing more to read, and what is known of its topic since. Times are
// in milliseconds since 1970.
struct CatchUp {
  int64_t time = 0;
  // Its end when the stream began. Any later gap has arisen behind the stream's back.
  std::optional<int64_t> first_end;
  int64_t accepted_end = 0;  // An operator has accepted the gaps before it.
  int64_t vouched = 0;       // When an operator said which log it is, until a reader has seen that.
  // For how long Kafka has kept its tombstones at the least, from `time` to `settings_seen`.
  int64_t least_retention = 0;
  int64_t settings_seen = 0;
  std::string topic_id;  // Kafka's own, if its brokers gave one.

  template <class Archive>
  void serialize(Archive& archive) {
    archive(time, first_end, accepted_end, vouched);
    if (archive.format() > 4) archive(least_retention, settings_seen, topic_id);
  }
};

struct StreamInfo {
  StreamId id;
  TableId table;
  TableId rejects;  // If any.
  KafkaSource source;
  std::vector<std::string> ignored;  // Members of the records.
  // By partition, the offset of the first record that is not yet in the table.
  std::map<int32_t, int64_t> offsets;
  std::map<int32_t, RecordFingerprint> last_records;  // Of the partitions that have given one.
  uint64_t version = 0;                               // Of its settings.
  std::map<int32_t, CatchUp> caught_up;               // Of the partitions for which it is known.
  // The records past the offsets whose rejects are written. A user may have erased those since.
  std::map<int32_t, std::set<RecordFingerprint>> rejected;
  // The partitions whose last record with a Kafka key had another key in its value.
  std::set<int32_t> keyed_otherwise;

  // A partition that the topic gains is read from its very first record.
  int64_t offset_of(int32_t partition) const {
    const auto found = offsets.find(partition);
    return found == offsets.end() ? 0 : found->second;
  }
  StreamInfo without_progress() const {
    return {id, table, rejects, source, ignored, {}, {}, version};
  }
  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, table, rejects, source, ignored, offsets, last_records);
    if (archive.format() > 3) archive(version, caught_up);
    if (archive.format() > 4) archive(rejected);
    if (archive.format() >= format_of_protocol(kProtocolOf07)) archive(keyed_otherwise);
  }
};

struct OffsetStep {
  int32_t partition = 0;
  int64_t from = 0;
  int64_t to = 0;
  std::optional<RecordFingerprint> last_record;  // With none, the earlier one stands.
  std::optional<CatchUp> caught_up;              // Likewise.
  std::set<RecordFingerprint> rejected;          // From `to` on.
  std::optional<bool> is_keyed_otherwise;        // With none, it stays as it was.

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, from, to, last_record);
    if (archive.format() > 3) archive(caught_up);
    if (archive.format() > 4) archive(rejected);
    if (archive.format() >= format_of_protocol(kProtocolOf07)) archive(is_keyed_otherwise);
  }
};

// Refused if the table has a stream from a topic of that name. With no offsets, it only changes the
// settings of the stream that has its id, and gets kStale unless its version is the next.
struct AddStream {
  static constexpr std::string_view kName = "AddStream.5";
  StreamInfo stream;
  // It is refused if it starts past the offsets at which an earlier stream from that topic ended.
  bool must_go_on = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream);
    if (archive.format() > 4) archive(must_go_on);
  }
};

struct RemoveStream {
  static constexpr std::string_view kName = "RemoveStream.5";
  StreamId stream;
  bool keeps_offsets = false;  // For `must_go_on`.

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream);
    if (archive.format() > 4) archive(keeps_offsets);
  }
};

// Where a table's records from a topic end, if it has no stream from it. As a command, it brings
// that from a backup.
struct StreamEnd {
  static constexpr std::string_view kName = "StreamEnd";
  TableId table;
  std::string topic;
  std::map<int32_t, int64_t> offsets;

  CW_FIELDS(table, topic, offsets)
};

// Gets kStale unless each partition is at its step's `from`, none of the step's rejects is written,
// and the settings are of that version. Offsets only rise, so of two readers of the same records
// one succeeds. A batch carries the advance over its own records.
struct AdvanceStream {
  static constexpr std::string_view kName = "AdvanceStream.5";
  StreamId stream;
  std::vector<OffsetStep> steps;
  uint64_t version = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream, steps);
    if (archive.format() > 3) archive(version);
  }
};

}  // namespace chunkwise
