// What a stream's brokers say when it is added or changed. Plain values.
#pragma once

#include <functional>

#include "cluster/stream_info.h"

namespace chunkwise {

struct OffsetSpan {
  int64_t begin = 0;
  int64_t end = 0;
};
using OffsetSpans = std::map<int32_t, OffsetSpan>;  // By partition.

// Where a new stream starts in each partition, given their bounds.
using ChooseOffsets = std::function<std::map<int32_t, int64_t>(const OffsetSpans&)>;

struct TopicSurvey {
  std::string cluster_id;
  // As in StreamInfo, if offsets were chosen.
  std::map<int32_t, int64_t> offsets;
  std::map<int32_t, RecordFingerprint> last_records;
};

}  // namespace chunkwise
