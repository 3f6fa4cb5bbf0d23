// Merges layers and write batches, into one segment. It does no I/O, so it runs on any thread.
#pragma once

#include "storage/segment_writer.h"
#include "storage/view.h"

namespace chunkwise {

struct MergeRules {
  TableId table;
  Schema schema;
  KeyInterval keys;  // Of the batches, to keep.
  SegmentOptions options;
  // Snapshots below this need not be readable from the result.
  Epoch horizon;
  // No older layer lies under the inputs, so a delete at or below the horizon hides nothing.
  bool bottom = false;
  Expiries expiries;  // At least those through the horizon.
};

class VersionMerge {
 public:
  // `layers` are neighbours in a stack, oldest first. `batches` are newer, and in commit order.
  VersionMerge(MergeRules rules, std::vector<Layer> layers, std::vector<Change> batches);
  ~VersionMerge();

  // Without its segment.
  const Layer& output() const { return output_; }

  // The segment's next part, which ends with the block that takes it to `bytes`. Throws kCorrupt.
  Bytes next_section(size_t bytes);
  bool is_done() const { return is_done_; }

 private:
  struct Progress;

  MergeRules rules_;
  std::vector<Layer> layers_;
  std::vector<Change> batches_;
  Layer output_;
  std::unique_ptr<Progress> progress_;
  bool is_done_ = false;
};

Layer merge_in_memory(MergeRules rules, std::vector<Layer> layers, std::vector<Change> batches);

// The part of a bulk load's segment that is in `keys`.
Layer bulk_layer(SegmentPtr segment, const KeyInterval& keys, Epoch epoch);

}  // namespace chunkwise
