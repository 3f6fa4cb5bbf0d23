#include "exchange/placement.h"

#include <algorithm>

#include "catalog/intervals.h"

namespace chunkwise::exchange {

bool Inventory::keeps_runs_of(uint64_t generation) const {
  return generation >= run_generation || std::ranges::count(waiting_generations, generation) > 0;
}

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

Placement Placement::narrow(std::span<const KeyInterval> runs,
                            std::span<const NodeId> readers) const {
  Placement kept{.table = table,
                 .schema = schema,
                 .whole_keys = whole_keys,
                 .position = position,
                 .blocking = blocking};
  size_t next = 0;
  for (const KeyInterval& run : runs) {
    next = std::max(next, index_at({Bytes(key_prefix(schema, run.begin.bytes))}));
    for (const size_t last = run.end ? index_at(*run.end) : cuts.size(); next <= last; ++next) {
      if (!kept.nodes.empty()) kept.cuts.push_back(cuts[next - 1]);
      kept.nodes.push_back(nodes[next]);
    }
  }
  if (kept.nodes.empty()) return *this;
  for (const auto some : {std::span<const NodeId>(kept.nodes), readers}) {
    for (const NodeId node : some) {
      if (const auto found = unsorted.find(node); found != unsorted.end()) {
        kept.unsorted.insert(*found);
      }
    }
  }
  return kept;
}

PlacedSource PlacedSource::narrow(std::span<const KeyInterval> runs) const {
  PlacedSource kept{.inventory = inventory, .own_columns = own_columns};
  if (table) kept.table = table->narrow(runs);
  const auto readers = table ? std::span<const NodeId>(kept.table->nodes) : std::span<NodeId>();
  for (const PlacedSide& side : sides) {
    PlacedSide& own = kept.sides.emplace_back(side.placement.narrow(runs, readers), side.columns,
                                              side.is_mirrored, side.cell_runs);
    if (own.is_mirrored && own.cell_runs.empty()) own.cell_runs.assign(runs.begin(), runs.end());
  }
  return kept;
}

}  // namespace chunkwise::exchange
