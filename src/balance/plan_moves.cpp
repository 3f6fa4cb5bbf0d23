// Moving healthy ranges: onto a cell's fixed sets, between cells, and within one. A move for balance
// is made only if it lowers the sum of the squares of the loads, so moving comes to an end. Each
// table is evened out by itself, since a job scans one table; then the totals are.
#include <algorithm>

#include "balance/draft.h"
#include "base/probe.h"

namespace chunkwise::balance {

namespace {

// Sizes are estimates that change with every flush. A smaller gain, as a share of the mean load, is
// not worth a copy.
constexpr double kTolerance = 0.05;
// A cell should hold few runs of a table, so a new one is begun only for a large gain.
constexpr double kToleranceForNewRun = 0.2;
constexpr size_t kSetsPerNode = 2;

// By how much the nodes that `range` leaves outweigh those that it goes to, even after the move,
// for each copy made.
double gain(const Loads& loads, const DraftRange& range, const Nodes& target) {
  const auto copies = static_cast<double>(without(target, range.holders).size());
  if (copies == 0) return 0;
  return (loads.sum(range.holders) - loads.sum(target)) / copies - range.weight;
}

const Nodes& lightest_set(Draft& draft, DraftCell& cell, const DraftTable& table,
                          const DraftRange& range) {
  return *std::ranges::min_element(draft.sets(cell), {}, [&](const Nodes& set) {
    const auto copies = static_cast<double>(without(set, range.holders).size());
    return table.loads.sum(set) + copies * range.weight;
  });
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
  const Nodes& target = lightest_set(draft, *cell, table, range);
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
    if (DraftCell* cell = draft.cell_of(set)) sets_by_cell[cell - draft.cells().data()].push_back(set);
  }
  for (size_t index = 0; index < sets_by_cell.size(); ++index) {
    DraftCell& cell = draft.cells()[index];
    std::vector<Nodes>& sets = sets_by_cell[index];
    if (!cell.calm || sets.size() <= kSetsPerNode * cell.nodes.size()) continue;
    std::erase_if(sets, [&](const Nodes& set) { return std::ranges::count(draft.sets(cell), set); });
    const Nodes& rarest =
        *std::ranges::min_element(sets, {}, [&](const Nodes& set) { return users[set].size(); });
    for (auto [table, range] : users[rarest]) {
      if (draft.is_free(*range)) draft.move(*table, *range, lightest_set(draft, cell, *table, *range));
    }
  }
}

// Only a range at the end of a run changes cell.
void shift_edge(Draft& draft, DraftTable& table, DraftRange& edge, DraftCell* beside) {
  DraftCell* from = draft.cell_of(edge.holders);
  if (from == nullptr || from == beside || !from->calm || !draft.is_free(edge)) return;
  const double load = table.loads.mean(from->nodes);
  auto shift = [&](DraftCell& to, double tolerance) {
    auto share = [&](const DraftCell& cell) {
      return edge.weight * static_cast<double>(edge.holders.size()) /
             static_cast<double>(cell.nodes.size());
    };
    const double gap = load - table.loads.mean(to.nodes) - (share(*from) + share(to)) / 2;
    return to.calm && gap > tolerance * load && to.domains >= draft.domains_of(edge.holders) &&
           draft.move(table, edge, lightest_set(draft, to, table, edge));
  };
  if ((beside != nullptr && shift(*beside, kTolerance)) ||
      shift(lightest_cell(draft, table.loads), kToleranceForNewRun)) {
    CW_PROBE("balance.moved_between_cells");
  }
}

void balance_cells(Draft& draft, DraftTable& table) {
  std::vector<DraftRange>& ranges = table.ranges;
  auto cell_at = [&](size_t index) {
    return index < ranges.size() ? draft.cell_of(ranges[index].holders) : nullptr;
  };
  // Each pass follows a boundary as it moves. The table's start is left alone, so that a run which
  // is begun at its end is the only new one.
  for (size_t index = ranges.size(); index-- > 0;) {
    shift_edge(draft, table, ranges[index], cell_at(index + 1));
  }
  for (size_t index = 1; index < ranges.size(); ++index) {
    shift_edge(draft, table, ranges[index], cell_at(index - 1));
  }
}

// Evens out `loads`, which are the table's or the total, and never at the table's expense.
void balance_nodes(Draft& draft, DraftTable& table, const Loads& loads) {
  struct Bounds {
    double lightest;
    double least_gain;
  };
  std::vector<Bounds> bounds;
  for (const DraftCell& cell : draft.cells()) {
    const NodeId lightest = std::ranges::min(cell.nodes, {}, [&](NodeId id) { return loads.at(id); });
    bounds.push_back({loads.at(lightest), kTolerance * loads.mean(cell.nodes)});
  }
  for (DraftRange& range : table.ranges) {
    DraftCell* cell = draft.cell_of(range.holders);
    if (cell == nullptr || !cell->calm || range.weight == 0 || !draft.is_free(range)) continue;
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
    if (draft.cells().size() > 1) balance_cells(draft, table);
    if (table.ranges.size() > 1) balance_nodes(draft, table, table.loads);
  }
  if (draft.tables().size() == 1) return;
  for (DraftTable& table : draft.tables()) {
    balance_nodes(draft, table, draft.loads());
  }
}

}  // namespace chunkwise::balance
