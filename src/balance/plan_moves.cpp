// Moving healthy ranges: onto a cell's fixed sets, between cells, and within one. A move for
// balance is made only if it lowers the sum of the squares of the loads, so moving comes to an end.
// Each table is evened out by itself, since a job scans one table; then the totals are.
#include <algorithm>

#include "balance/draft.h"
#include "base/probe.h"

namespace chunkwise::balance {

namespace {

constexpr size_t kSetsPerNode = 2;

// By how much the nodes that `range` leaves outweigh those that it goes to, even after the move,
// for each copy made.
double gain(const Loads& loads, const DraftRange& range, const Nodes& target) {
  const auto copies = static_cast<double>(without(target, range.holders).size());
  if (copies == 0) return 0;
  return (loads.sum(range.holders) - loads.sum(target)) / copies - range.weight;
}

DraftCell& lightest_cell(Draft& draft, const Loads& loads) {
  return *std::ranges::min_element(draft.cells(), {},
                                   [&](const DraftCell& cell) { return loads.mean(cell.nodes); });
}

bool has_all_domains(const DraftCell& cell, const Draft& draft, const Nodes& holders) {
  return draft.domains_of(holders) >= std::min(cell.domains, holders.size());
}

// A repair takes what nodes there are. Later the range goes back to one cell and all its domains.
void rehouse(Draft& draft, DraftTable& table, DraftRange& range) {
  if (!draft.is_free(range)) return;
  DraftCell* cell = draft.cell_of(range.holders);
  if (cell != nullptr && has_all_domains(*cell, draft, range.holders)) return;
  for (NodeId node : range.holders) {
    if (cell == nullptr) cell = draft.cell_of({node});
  }
  if (cell == nullptr) cell = &lightest_cell(draft, table.loads);
  if (!cell->calm) return;
  const Nodes& target = draft.lightest_set(*cell, table, range);
  if (draft.domains_of(target) < draft.domains_of(range.holders)) return;
  if (draft.move(table, range, target)) CW_PROBE("balance.rehoused");
}

// Joins and repairs leave ranges on sets that are no longer fixed ones. A few do no harm.
void limit_sets(Draft& draft) {
  std::map<Nodes, std::vector<std::pair<DraftTable*, DraftRange*>>> users;
  for (DraftTable& table : draft.tables()) {
    for (DraftRange& range : table.ranges) {
      users[range.holders].emplace_back(&table, &range);
    }
  }
  std::vector<std::vector<Nodes>> sets_by_cell(draft.cells().size());
  for (const auto& [set, ranges] : users) {
    if (DraftCell* cell = draft.cell_of(set))
      sets_by_cell[cell - draft.cells().data()].push_back(set);
  }
  for (size_t index = 0; index < sets_by_cell.size(); ++index) {
    DraftCell& cell = draft.cells()[index];
    std::vector<Nodes>& sets = sets_by_cell[index];
    if (!cell.calm || sets.size() <= kSetsPerNode * cell.nodes.size()) continue;
    std::erase_if(sets,
                  [&](const Nodes& set) { return std::ranges::count(draft.sets(cell), set); });
    const Nodes& rarest =
        *std::ranges::min_element(sets, {}, [&](const Nodes& set) { return users[set].size(); });
    for (auto [table, range] : users[rarest]) {
      if (draft.is_free(*range))
        draft.move(*table, *range, draft.lightest_set(cell, *table, *range));
    }
  }
}

// Evens out `loads`, which are the table's or the total, and never at the table's expense.
void balance_nodes(Draft& draft, DraftTable& table, const Loads& loads) {
  struct Bounds {
    double lightest;
    double least_gain;
  };
  const double mean = loads.mean(draft.usable());
  std::vector<Bounds> bounds;
  for (const DraftCell& cell : draft.cells()) {
    const NodeId lightest =
        std::ranges::min(cell.nodes, {}, [&](NodeId id) { return loads.at(id); });
    bounds.push_back({loads.at(lightest), kTolerance * std::max(mean, loads.mean(cell.nodes))});
  }
  for (DraftRange& range : table.ranges) {
    DraftCell* cell = draft.cell_of(range.holders);
    if (cell == nullptr || !cell->calm || range.weight == 0 || !draft.is_free(range)) continue;
    if (table.giving.contains(cell)) continue;
    auto [lightest, best_gain] = bounds[cell - draft.cells().data()];
    auto could_gain = [&](NodeId id) { return loads.at(id) - lightest - range.weight > best_gain; };
    if (std::ranges::none_of(range.holders, could_gain)) continue;
    const Nodes* best = nullptr;
    for (const Nodes& set : draft.sets(*cell)) {
      const double gained = gain(loads, range, set);
      if (gained <= best_gain || gain(table.loads, range, set) < -1e-9 * range.weight) continue;
      best = &set;
      best_gain = gained;
    }
    if (best != nullptr && draft.move(table, range, *best)) CW_PROBE("balance.moved_within_cell");
  }
}

}  // namespace

void plan_moves(Draft& draft) {
  if (draft.cells().empty()) return;
  for (DraftTable& table : draft.tables()) {
    for (DraftRange& range : table.ranges) {
      rehouse(draft, table, range);
    }
  }
  limit_sets(draft);
  for (DraftTable& table : draft.tables()) {
    if (draft.cells().size() > 1) plan_cell_shares(draft, table);
    if (table.ranges.size() > 1) balance_nodes(draft, table, table.loads);
  }
  if (draft.tables().size() == 1) return;
  for (DraftTable& table : draft.tables()) {
    balance_nodes(draft, table, draft.loads());
  }
}

}  // namespace chunkwise::balance
