#include "catalog/intervals.h"

#include <algorithm>

namespace chunkwise::catalog {

Intervals overlapping(Intervals sorted, const KeyInterval& keys) {
  const auto first = std::ranges::partition_point(
      sorted, [&](const KeyInterval& each) { return each.end && *each.end <= keys.begin; });
  const auto last = std::partition_point(first, sorted.end(), [&](const KeyInterval& each) {
    return !keys.end || each.begin < *keys.end;
  });
  return {first, last};
}

std::vector<KeyInterval> between(const KeySet& keys) {
  std::vector<KeyInterval> others;
  std::optional<Key> reached = Key{};
  for (const KeyInterval& interval : keys.intervals()) {
    if (reached != interval.begin) others.push_back({reached.value(), interval.begin});
    reached = interval.end;
  }
  if (reached) others.push_back({*reached, std::nullopt});
  return others;
}

KeyInterval trim(const KeyInterval& interval, const KeySet& keys) {
  const Intervals inside = overlapping(keys.intervals(), interval);
  if (inside.empty() || interval.empty()) return {interval.begin, interval.begin};
  return interval.intersect({inside.front().begin, inside.back().end});
}

std::vector<KeyInterval> cut_along(Intervals intervals, Intervals runs, const KeySet& keys) {
  std::vector<KeyInterval> parts;
  for (const KeyInterval& interval : intervals) {
    for (const KeyInterval& run : overlapping(runs, interval)) {
      if (KeyInterval part = trim(interval.intersect(run), keys); !part.empty()) {
        parts.push_back(std::move(part));
      }
    }
  }
  return parts;
}

}  // namespace chunkwise::catalog
