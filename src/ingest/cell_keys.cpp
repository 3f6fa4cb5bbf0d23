#include "ingest/cell_keys.h"

#include "base/checksum.h"

namespace chunkwise {

CellKeys::CellKeys(ClusterView& view)
    : view_(view),
      listening_(view.listen([this](const LayoutChange* change) { forget(change); })) {}

std::shared_ptr<const CellKeys::Held> CellKeys::of(CellId cell) {
  std::shared_ptr<const Held>& known = known_[cell];
  if (known) return known;
  const Layout& layout = view_.layout();
  TableKeys::Intervals intervals;
  if (auto nodes = layout.cells().find(cell); nodes != layout.cells().end()) {
    for (const NodeId node : nodes->second) {
      for (const Range* range : layout.ranges_on(node)) {
        intervals[range->table].push_back(range->keys);
      }
    }
  }
  TableKeys keys(std::move(intervals));
  const uint64_t digest = checksum(encode(keys));
  return known = std::make_shared<const Held>(std::move(keys), digest);
}

// A range's new holders are in the change, and its old ones are in cells that had its keys.
// A node never changes its cell, and joins with no range.
void CellKeys::forget(const LayoutChange* change) {
  constexpr size_t kFewRanges = 64;
  if (change == nullptr || change->ranges.size() > kFewRanges || !change->removed_nodes.empty() ||
      !change->removed_tables.empty()) {
    return known_.clear();
  }
  for (const Range& range : change->ranges) {
    for (const Holder& holder : range.holders) {
      known_.erase(view_.layout().node(holder.node)->cell);
    }
    std::erase_if(known_, [&](const auto& entry) {
      return entry.second->keys.of(range.table).overlaps(range.keys);
    });
  }
}

}  // namespace chunkwise
