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
  const std::vector<RangeId> listed = ids();
  std::vector<KeyInterval> parts;
  for (const Range* range : layout.ranges_in(table, bounds)) {
    if (range->id > newest_ || std::ranges::binary_search(listed, range->id)) {
      parts.push_back(range->keys.intersect(bounds));
    }
  }
  return parts;
}

TouchedRanges TouchedRanges::renewed(const Layout& layout,
                                     const std::map<TableId, KeyInterval>& bounds,
                                     const std::deque<LayoutChange>& changes) const {
  if (steps_.empty() || layout.version() <= layout_version_ || layout.ranges().empty())
    return *this;
  const std::vector<RangeId> listed = ids();
  std::set<RangeId> heirs;
  const auto is_untouched = [&](RangeId id) {
    return id > newest_ ? heirs.contains(id) : !std::ranges::binary_search(listed, id);
  };
  for (const LayoutChange& change : changes) {
    // A range that had gone by then is not listed, whatever its keys.
    if (change.epoch <= layout_version_ || change.removed_ranges.empty() ||
        !std::ranges::all_of(change.removed_ranges, is_untouched)) {
      continue;
    }
    std::ranges::transform(change.ranges, std::inserter(heirs, heirs.end()), &Range::id);
  }
  std::set<RangeId> touched;
  for (const auto& [table, keys] : bounds) {
    if (layout.table(table) == nullptr) continue;
    for (const Range* range : layout.ranges_in(table, keys)) {
      if (!is_untouched(range->id)) touched.insert(range->id);
    }
  }
  return {layout, touched, layout.ranges().back().first};
}

bool TouchedRanges::may_include(const std::set<RangeId>& ranges) const {
  if (steps_.empty() || ranges.upper_bound(newest_) != ranges.end()) return true;
  auto wanted = ranges.begin();
  RangeId listed;
  for (auto step = steps_.begin(); step != steps_.end() && wanted != ranges.end(); ++step) {
    listed.value += *step;
    if (*wanted < listed) wanted = ranges.lower_bound(listed);
    if (wanted != ranges.end() && *wanted == listed && *step != kLongStep) return true;
  }
  return false;
}

std::vector<RangeId> TouchedRanges::ids() const {
  std::vector<RangeId> ids;
  RangeId last;
  for (const Step step : steps_) {
    last.value += step;
    if (step != kLongStep) ids.push_back(last);
  }
  return ids;
}

}  // namespace chunkwise
