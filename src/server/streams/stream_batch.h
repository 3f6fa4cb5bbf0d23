// Turns what was read from Kafka into a write, and the steps of the offsets that go with it. Pure.
#pragma once

#include <set>

#include "base/write_batch.h"
#include "server/streams/kafka_client.h"
#include "server/streams/stream_calls.h"

namespace chunkwise {

struct StreamRules {
  std::string table;
  Schema schema;
  std::string topic;
  std::vector<std::string> ignored;
  bool has_rejects = false;
  size_t most_record_bytes = 0;
  std::map<int32_t, std::set<RecordFingerprint>> rejected;  // As in StreamInfo.
  std::set<int32_t> keyed_otherwise;                        // Likewise, as of the last batch.
};

struct StreamBatch {
  WriteBatch records;
  uint64_t count = 0;  // Of the records and tombstones in it.
  WriteBatch rejects;
  std::map<int32_t, std::set<RecordFingerprint>> rejected;  // The records that those are of.
  std::vector<OffsetStep> steps;
  std::map<int32_t, PartitionStop> stops;
  std::set<int32_t> sound;  // The partitions that have moved on, or are at their end.
  std::map<int32_t, PartitionSighting> sightings;
  bool lacks_broker = false;
  bool may_be_passing_over = false;
  bool has_jumped = false;  // A partition must be asked for anew, at its step's end.
};

Schema rejects_schema();
std::string rewound_reason();

// Moves `positions` and `rules` on, and takes the partitions that stop out of the former. Events of
// partitions that it lacks do not count. If they have many rejects, it leaves the later events in
// `reading`.
StreamBatch make_stream_batch(StreamRules& rules, KafkaReading& reading,
                              std::map<int32_t, int64_t>& positions);

}  // namespace chunkwise
