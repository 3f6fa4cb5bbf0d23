// A replica's batches that are in no file yet, and what reads see of them.
//
// The batches stay as they came until a flush encodes them, once. Reads get a few small layers that
// are made from them on demand, and hold only the columns that are being read: so a wide column
// that nobody reads is never copied, and a replica that nobody reads encodes nothing. The layers
// are a cache, and may be dropped at any time. Not thread-safe, but a Step can run on any thread.
#pragma once

#include "io/clock.h"
#include "storage/held_layer.h"
#include "storage/version_merge.h"

namespace chunkwise {

// What a reader will scan, besides the key.
struct ColumnsRead {
  ColumnSet columns = ColumnSet().set();
  bool recurring = false;  // As a job's are, and a small get's are not: worth keeping ready.
};

class RecentWrites {
 public:
  // The making of one layer, out of some layers and then some batches.
  struct Step {
    uint64_t generation = 0;
    size_t begin = 0;  // The batches that it stands for.
    size_t end = 0;
    ColumnSet columns;
    std::vector<Layer> layers;
    std::vector<Change> batches;

    Layer run(MergeRules rules) const;
  };

  const std::vector<Change>& batches() const { return batches_; }
  const Extent& extent() const { return extent_; }
  bool empty() const { return batches_.empty(); }

  // It counts only what the batch has in `keys`. False if that is nothing.
  bool push(const Change& change, const KeyInterval& keys);
  void drop_first(size_t count);

  // Whether a layer of just these records and columns would be large.
  bool has_much_in(const KeyInterval& keys, const ColumnSet& columns) const;
  // Sees to it that layers from now on have these columns. False if that would cost too much for a
  // read that does not recur; it must then make a layer of its own.
  bool provide(const ColumnsRead& read, Time now);
  bool is_being_read(Time now) const { return read_lately(now).any(); }

  // Whether the layers have every batch through `snapshot`.
  bool covers(Epoch snapshot) const;
  // Whether the batches that they lack are too many to encode on the node's thread.
  bool is_far_behind() const;
  void append_layers(std::vector<Layer>& layers, Epoch snapshot) const;

  // A layer for those batches, which takes in any small layers on top.
  Step plan_encoding() const;
  // Keeps the larger layers few.
  std::optional<Step> plan_merge() const;
  // Does nothing if the step has been overtaken.
  void finish(const Step& step, Layer layer);

 private:
  struct Cached {
    Layer layer;
    size_t begin = 0;
    size_t end = 0;
  };

  size_t covered() const { return cached_.empty() ? 0 : cached_.back().end; }
  Extent extent_of(size_t begin, size_t end) const;
  // Its size, but for the small layers on top.
  size_t large_layers() const;
  Step plan(size_t first, size_t last, size_t end) const;
  size_t first_to_absorb(size_t first, size_t last, uint64_t records) const;
  ColumnSet read_lately(Time now) const;
  void start_over(ColumnSet columns);

  std::vector<Change> batches_;
  std::vector<Extent> before_;  // The sum of the batches before each.
  Extent extent_;
  std::vector<Cached> cached_;
  ColumnSet columns_;
  uint64_t generation_ = 0;
  // The columns of recurring reads, in this period and the one before.
  std::array<ColumnSet, 2> read_;
  Time period_began_;
};

}  // namespace chunkwise
