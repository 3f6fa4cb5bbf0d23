#include "cluster/touched_ranges.h"

#include <algorithm>
#include <utility>

namespace chunkwise {

TouchedRanges::TouchedRanges(const Layout& layout, const std::set<RangeId>& ids, RangeId newest) {
  // The bounds take in no others if each range but one of a table has its neighbour listed.
  std::set<TableId> ended;
  const auto leaves_gap = [&](RangeId id) {
    const Range* range = layout.range(id);
    if (range == nullptr) return true;
    if (range->keys.end && ids.contains(layout.range_at(range->table, *range->keys.end).id))
      return false;
    return !ended.insert(range->table).second;
  };
  if (std::ranges::none_of(ids, leaves_gap)) return;
  layout_version_ = layout.version();
  newest_ = newest;
  uint64_t last = 0;
  for (const RangeId id : ids) {
    const uint64_t distance = id.value - std::exchange(last, id.value);
    steps_.insert(steps_.end(), distance / kLongStep, kLongStep);
    steps_.push_back(static_cast<Step>(distance % kLongStep));
  }
}

std::vector<KeyInterval> TouchedRanges::within(const Layout& layout, TableId table,
                                               const KeyInterval& bounds) const {
  if (steps_.empty() || layout.version() < layout_version_ || layout.table(table) == nullptr) {
    return {bounds};
  }
  std::vector<RangeId> ids;
  RangeId last;
  for (const Step step : steps_) {
    last.value += step;
    if (step != kLongStep) ids.push_back(last);
  }
  std::vector<KeyInterval> parts;
  for (const Range* range : layout.ranges_in(table, bounds)) {
    if (range->id > newest_ || std::ranges::binary_search(ids, range->id)) {
      parts.push_back(range->keys.intersect(bounds));
    }
  }
  return parts;
}

}  // namespace chunkwise
