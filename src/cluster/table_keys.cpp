#include "cluster/table_keys.h"

#include <algorithm>

namespace chunkwise {

TableKeys::TableKeys(Intervals intervals) {
  for (auto& [table, keys] : intervals) {
    tables_.emplace(table, KeySet(std::move(keys)));
  }
}

const KeySet& TableKeys::of(TableId table) const {
  static const KeySet none;
  auto found = tables_.find(table);
  return found == tables_.end() ? none : found->second;
}

const KeyInterval* TableKeys::around(TableId table, const KeyInterval& keys) const {
  const std::vector<KeyInterval>& intervals = of(table).intervals();
  auto after = std::ranges::upper_bound(intervals, keys.begin, {}, &KeyInterval::begin);
  return after != intervals.begin() && std::prev(after)->contains(keys) ? &*std::prev(after)
                                                                        : nullptr;
}

bool TableKeys::contains(const TableKeys& other) const {
  for (const auto& [table, keys] : other.tables_) {
    for (const KeyInterval& interval : keys.intervals()) {
      if (!contains(table, interval)) return false;
    }
  }
  return true;
}

bool TableKeys::overlaps(const std::map<TableId, KeyInterval>& bounds) const {
  return std::ranges::any_of(
      bounds, [&](const auto& bound) { return of(bound.first).overlaps(bound.second); });
}

TableKeys TableKeys::unite(const TableKeys& other) const {
  Intervals all;
  for (const TableKeys* each : {this, &other}) {
    for (const auto& [table, keys] : each->tables_) {
      std::ranges::copy(keys.intervals(), std::back_inserter(all[table]));
    }
  }
  return TableKeys(std::move(all));
}

}  // namespace chunkwise
