// What a stream's brokers say when it is added or changed. Plain values.
#pragma once

#include <functional>

#include "server/streams/backlog_age.h"

namespace chunkwise {

struct OffsetSpan {
  int64_t begin = 0;
  int64_t end = 0;
};
using OffsetSpans = std::map<int32_t, OffsetSpan>;  // By partition.

// What one client may hold of the partitions that it reads.
struct FetchRoom {
  uint64_t queue_bytes = 0;
  size_t partitions = 1;
};

// Where a new stream starts in each partition, given their bounds.
using ChooseOffsets = std::function<std::map<int32_t, int64_t>(const OffsetSpans&)>;

struct TopicShape {
  int32_t partitions = 0;
  int32_t brokers = 0;                 // Of its whole cluster.
  std::vector<std::string> addresses;  // Of those.
};

struct TopicSurvey {
  std::string cluster_id;
  TopicShape shape;
  OffsetSpans bounds;
  // As in StreamInfo, if offsets were chosen.
  std::map<int32_t, int64_t> offsets;
  std::map<int32_t, RecordFingerprint> last_records;
  std::string topic_id;
  std::vector<TombstoneSettings> settings;
};

}  // namespace chunkwise
