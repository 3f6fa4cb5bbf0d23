// A replica's batches that are in no file yet. They stay as they came until a flush encodes them,
// once. Not thread-safe.
#pragma once

#include "storage/held_layer.h"

namespace chunkwise {

class RecentWrites {
 public:
  const std::vector<Change>& batches() const { return batches_; }
  const Extent& extent() const { return extent_; }
  bool empty() const { return batches_.empty(); }

  // It counts only what the batch has in `keys`. Returns how many records that is.
  size_t push(const Change& change, const KeyInterval& keys);
  void drop_first(size_t count);

 private:
  std::vector<Change> batches_;
  std::vector<Extent> extents_;
  Extent extent_;
};

}  // namespace chunkwise
