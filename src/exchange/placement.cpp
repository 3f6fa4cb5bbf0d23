#include "exchange/placement.h"

#include <algorithm>

#include "catalog/intervals.h"

namespace chunkwise::exchange {

size_t Placement::index_at(const Key& key) const {
  return std::ranges::upper_bound(cuts, key) - cuts.begin();
}

KeyInterval Placement::interval(size_t index) const {
  KeyInterval keys;
  if (index > 0) keys.begin = cuts[index - 1];
  if (index < cuts.size()) keys.end = cuts[index];
  return keys;
}

std::vector<std::pair<NodeId, KeyInterval>> Placement::divide(std::span<const KeyInterval> runs,
                                                              const KeySet& keys) const {
  std::vector<std::pair<NodeId, KeyInterval>> parts;
  for (const KeyInterval& run : runs) {
    for (size_t i = index_at(run.begin); i < nodes.size() && interval(i).overlaps(run); ++i) {
      KeyInterval part = catalog::trim(interval(i).intersect(run), keys);
      if (!part.empty()) parts.emplace_back(nodes[i], std::move(part));
    }
  }
  return parts;
}

}  // namespace chunkwise::exchange
