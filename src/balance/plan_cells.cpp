// Sharing a table between cells, each of which should hold a few long runs of its ranges. Ranges go
// only from a cell above the mean to one below it, so none is copied twice, and only from the end
// of a run. A cell begins a new run only when it has none that can grow.
#include <set>

#include "balance/draft.h"
#include "base/probe.h"

namespace chunkwise::balance {

namespace {

constexpr double kToleranceForNewRun = 2 * kTolerance;

class CellShares {
 public:
  CellShares(Draft& draft, DraftTable& table) : draft_(draft), table_(table) {
    double nodes = 0;
    for (const DraftCell& cell : draft.cells()) {
      loads_.push_back(table.loads.mean(cell.nodes));
      mean_ += table.loads.sum(cell.nodes);
      nodes += static_cast<double>(cell.nodes.size());
    }
    mean_ /= nodes;
    for (const DraftRange& range : table.ranges) {
      homes_.push_back(draft.cell_of(range.holders));
    }
  }

  void plan() {
    // Each pass follows a boundary as it moves. An index past either end has no home.
    for (size_t index = homes_.size(); index-- > 0;) {
      extend_run(index, home(index + 1));
    }
    for (size_t index = 0; index < homes_.size(); ++index) {
      extend_run(index, home(index - 1));
    }
    for (size_t index = 0; index < homes_.size(); ++index) {
      if (is_idle_end(index, home(index + 1)) || is_idle_end(index, home(index - 1))) {
        begin_run(index);
      }
    }
  }

 private:
  DraftCell* home(size_t index) const { return index < homes_.size() ? homes_[index] : nullptr; }
  double& load(const DraftCell& cell) { return loads_[&cell - draft_.cells().data()]; }

  static double share(const DraftRange& range, const DraftCell& cell) {
    return range.weight * static_cast<double>(range.holders.size()) /
           static_cast<double>(cell.nodes.size());
  }

  bool is_worth_moving(size_t index, const DraftCell* to, double tolerance) {
    const DraftCell* from = homes_[index];
    if (from == nullptr || to == nullptr || table_.ranges[index].scattered) return false;
    // Halfway through the move, so that a cell at the mean neither gives nor takes.
    const DraftRange& range = table_.ranges[index];
    const double surplus = load(*from) - share(range, *from) / 2 - mean_;
    const double lack = mean_ - load(*to) - share(range, *to) / 2;
    return surplus > 0 && lack > 0 && surplus + lack > tolerance * mean_ &&
           load(*from) - load(*to) > draft_.settings().least_gap() &&
           to->domains >= draft_.domains_of(range.holders);
  }

  // A new run here would not stand in the way of one that is growing.
  bool is_idle_end(size_t index, const DraftCell* beside) {
    return beside != homes_[index] && !is_worth_moving(index, beside, kTolerance);
  }

  void extend_run(size_t index, DraftCell* beside) {
    if (is_worth_moving(index, beside, kTolerance)) move(index, *beside);
  }

  void begin_run(size_t index) {
    DraftCell* best = nullptr;
    for (DraftCell& cell : draft_.cells()) {
      if (growing_.contains(&cell) || !is_worth_moving(index, &cell, kToleranceForNewRun)) continue;
      if (best == nullptr || load(cell) < load(*best)) best = &cell;
    }
    if (best != nullptr) move(index, *best);
  }

  void move(size_t index, DraftCell& to) {
    DraftRange& range = table_.ranges[index];
    DraftCell& from = *homes_[index];
    growing_.insert(&to);
    table_.giving.insert(&from);
    if (!from.calm || !to.calm || table_.unsure.contains(&from) || !draft_.is_free(range) ||
        !draft_.move(table_, range, draft_.lightest_set(to, table_, range))) {
      return;
    }
    CW_PROBE("balance.moved_between_cells");
    load(from) -= share(range, from);
    load(to) += share(range, to);
    homes_[index] = &to;
  }

  Draft& draft_;
  DraftTable& table_;
  std::vector<double> loads_;  // The mean load on a node of each cell,
  double mean_ = 0;            // and on one of any cell.
  std::vector<DraftCell*> homes_;
  std::set<const DraftCell*> growing_;
};

}  // namespace

void plan_cell_shares(Draft& draft, DraftTable& table) {
  CellShares(draft, table).plan();
}

}  // namespace chunkwise::balance
