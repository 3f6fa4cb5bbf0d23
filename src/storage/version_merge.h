// Merges layers and write batches, into one segment. It does no I/O, so it runs on any thread.
#pragma once

#include <memory>

#include "storage/retention.h"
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
  Expiries expiries;  // At least those through the horizon, and through the last update.
  TaggedEpochs tags;  // At least those below the horizon.
  // The result is labelled with `keys`, as the inputs' bounds may be keys that it drops.
  bool spans_keys = false;
  KeySet unfilled;  // As in TableRetention.

  // What a merge of all layers through `swept` leaves.
  VersionSweep sweep(Epoch swept) const {
    VersionSweep left{swept, {tags.begin(), tags.lower_bound(swept)}};
    if (!unfilled.empty()) left.tags.insert(kDeletesKept);
    return left;
  }
  Epoch oldest_snapshot() const {
    return tags.empty() ? horizon : std::min(horizon, *tags.begin());
  }
};

// An encoded segment, and the layer to put it in.
struct MergedLayer {
  Layer layer;  // Without its segment.
  Bytes segment;

  Layer in_memory() const;
};

// A merge that gives its segment piece by piece. Not thread-safe. Its methods throw kCorrupt.
class Merge {
 public:
  // `layers` are neighbours in a stack, oldest first. `batches` are newer, and in commit order.
  // If they have updates, `beneath` is the rest of the stack under them, and has none. Nor has
  // the result.
  Merge(MergeRules rules, std::vector<Layer> layers, std::vector<Change> batches,
        std::vector<Layer> beneath = {});
  ~Merge();

  // The layer to put the segment in.
  const Layer& layer() const;
  bool done() const;
  // The segment's next bytes: a little over `bytes` of them, or all the rest.
  Bytes next_piece(uint64_t bytes);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// The same, all at once.
MergedLayer merge_versions(const MergeRules& rules, std::span<const Layer> layers,
                           std::span<const Change> batches, std::vector<Layer> beneath = {});

bool has_updates(std::span<const Layer> layers, std::span<const Change> batches);

struct SealedBatches {
  Layer layer;
  size_t count = 0;
};

// Encodes the batches as at most three layers in memory. It reads no other layer, so it resolves
// no update.
std::vector<SealedBatches> seal_batches(const MergeRules& rules, std::span<const Change> batches);

// The part of a bulk load's segment that is in `keys`.
Layer bulk_layer(SegmentPtr segment, const KeyInterval& keys, Epoch epoch);

}  // namespace chunkwise
