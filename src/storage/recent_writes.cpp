#include "storage/recent_writes.h"

namespace chunkwise {

size_t RecentWrites::push(const Change& change, const KeyInterval& keys) {
  const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(change.content);
  const size_t end = keys.end ? batch.lower_bound(*keys.end) : batch.size();
  const size_t records = end - batch.lower_bound(keys.begin);
  if (records == 0) return 0;
  batches_.push_back(change);
  extent_ += extents_.emplace_back(records, batch.byte_size() * records / batch.size());
  return records;
}

void RecentWrites::drop_first(size_t count) {
  for (const Extent& dropped : std::span(extents_).first(count)) {
    extent_ = extent_ - dropped;
  }
  batches_.erase(batches_.begin(), batches_.begin() + static_cast<ptrdiff_t>(count));
  extents_.erase(extents_.begin(), extents_.begin() + static_cast<ptrdiff_t>(count));
}

}  // namespace chunkwise
