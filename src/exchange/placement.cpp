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

Placement Placement::narrow(std::span<const KeyInterval> runs) const {
  Placement kept{.table = table, .schema = schema, .whole_keys = whole_keys, .one_part = one_part};
  size_t next = 0;
  for (const KeyInterval& run : runs) {
    next = std::max(next, index_at({Bytes(key_prefix(schema, run.begin.bytes))}));
    for (const size_t last = run.end ? index_at(*run.end) : cuts.size(); next <= last; ++next) {
      if (!kept.nodes.empty()) kept.cuts.push_back(cuts[next - 1]);
      kept.nodes.push_back(nodes[next]);
    }
  }
  return kept.nodes.empty() ? *this : kept;
}

PlacedSource PlacedSource::narrow(std::span<const KeyInterval> runs) const {
  PlacedSource kept{.inventory = inventory, .own_columns = own_columns, .places = places};
  if (table) kept.table = table->narrow(runs);
  for (const PlacedSide& side : sides) {
    kept.sides.push_back({side.placement.narrow(runs), side.columns});
  }
  return kept;
}

}  // namespace chunkwise::exchange
