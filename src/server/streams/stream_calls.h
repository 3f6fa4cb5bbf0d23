// What the log's leader tells the nodes that read streams, and what they report. Plain values.
#pragma once

#include <optional>

#include "cluster/stream_info.h"

namespace chunkwise {

// It is added to the offset of a partition that turned out to have other records than were read, so
// that it stays stopped when those have expired.
inline constexpr int64_t kRewoundMark = int64_t{1} << 62;

struct PartitionStop {
  std::string reason;
  int64_t offset = 0;  // At which the partition stands.
  int64_t skip_to = 0;
  std::optional<RecordFingerprint> skipped;  // None if skipping would not help.
  bool may_lack_deletes = false;             // Skipping accepts that for all the gaps so far.
  bool is_other_topic = false;               // Skipping accepts the topic's new id.

  bool operator==(const PartitionStop&) const = default;
  CW_FIELDS(reason, offset, skip_to, skipped, may_lack_deletes, is_other_topic)
};

struct PartitionReport {
  std::string node;
  std::optional<int64_t> end;  // Only if it is ahead of the reader, or has just been seen.
  std::optional<PartitionStop> stop;
  std::string trouble;  // Of the whole reader, which keeps trying.

  CW_FIELDS(node, end, stop, trouble)
};

using PartitionReports = std::map<int32_t, PartitionReport>;

struct StreamShare {
  uint64_t settings = 0;               // A digest of all but the stream's progress.
  std::map<int32_t, int64_t> offsets;  // Of the node's partitions.

  CW_FIELDS(settings, offsets)
};

struct StreamShareReport {
  int32_t partitions_in_topic = 0;
  bool lacks_brokers = false;
  PartitionReports partitions;

  CW_FIELDS(partitions_in_topic, lacks_brokers, partitions)
};

// The node is to read these and no others, for a few seconds.
struct ReadStreams {
  static constexpr std::string_view kMethod = "streams.read";
  using Reply = std::map<StreamId, StreamShareReport>;
  std::map<StreamId, StreamShare> shares;

  CW_FIELDS(shares)
};

// For the leader.
struct AskStreamReports {
  static constexpr std::string_view kMethod = "streams.reports";
  using Reply = std::map<StreamId, PartitionReports>;
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

}  // namespace chunkwise
