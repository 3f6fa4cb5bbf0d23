#include "cluster/touched_ranges.h"

#include <algorithm>

namespace chunkwise {

TouchedRanges::TouchedRanges(const Layout& layout, std::vector<const Range*> ranges) {
  std::ranges::sort(ranges, {},
                    [](const Range* range) { return std::tie(range->table, range->keys.begin); });
  ranges.erase(std::ranges::unique(ranges).begin(), ranges.end());
  const auto leave_gap = [](const Range* left, const Range* right) {
    return left->table == right->table && left->keys.end != right->keys.begin;
  };
  if (std::ranges::adjacent_find(ranges, leave_gap) == ranges.end()) return;
  layout_version_ = layout.version();
  newest_ = layout.ranges().rbegin()->first;
  for (const Range* range : ranges) {
    ids_.push_back(static_cast<ShortId>(range->id.value));
  }
  std::ranges::sort(ids_);
}

std::vector<KeyInterval> TouchedRanges::within(const Layout& layout, TableId table,
                                               const KeyInterval& bounds) const {
  if (ids_.empty() || layout.version() < layout_version_ || layout.table(table) == nullptr) {
    return {bounds};
  }
  std::vector<KeyInterval> parts;
  for (const Range* range : layout.ranges_in(table, bounds)) {
    if (range->id > newest_ ||
        std::ranges::binary_search(ids_, static_cast<ShortId>(range->id.value))) {
      parts.push_back(range->keys.intersect(bounds));
    }
  }
  return parts;
}

}  // namespace chunkwise
