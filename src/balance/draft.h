// The placement as it will be once the running and planned actions are done. The steps of planning
// read it and add to it in turn. Not thread-safe.
#pragma once

#include <algorithm>
#include <span>

#include "balance/plan.h"
#include "cluster/pools.h"

namespace chunkwise::balance {

using Nodes = std::vector<NodeId>;

// Sizes are estimates that change with every flush. A smaller gain, as a share of the mean load, is
// not worth a copy.
inline constexpr double kTolerance = 0.05;

// Weight on each node, counting every copy.
class Loads {
 public:
  double at(NodeId node) const;
  double sum(const Nodes& nodes) const;
  double mean(const Nodes& nodes) const { return sum(nodes) / static_cast<double>(nodes.size()); }
  void add(const Nodes& nodes, double weight);

 private:
  std::map<NodeId, double> weights_;
};

struct DraftPool;

struct DraftRange {
  const Range* range;
  const RangeCondition* condition;
  Nodes holders;       // By rising id.
  double weight = 0;   // Its size, plus what it will soon be given, plus `reading`.
  double reading = 0;  // In bytes, how much more it is read than its size would suggest.
  bool busy = false;
  bool queued = false;     // It has all its copies, and waits for one to be moved.
  bool scattered = false;  // It is much read or part of one large key, and moves only for that.
};

struct DraftTable {
  const TableInfo* info;
  std::vector<DraftRange> ranges;  // In key order.
  double bytes = 0;
  double growth = 0;
  Loads loads;
  std::set<const DraftPool*> giving;  // They are about to lose ranges to other pools.
  std::set<const DraftPool*> unsure;  // They have new ranges whose weights are only guesses.
};

// The nodes of a Pool that are up. A calm one is spread as widely as any range can be.
struct DraftPool {
  Nodes nodes;
  double capacity = 0;
  bool calm = true;         // None of its nodes is in doubt, so its sets are not about to change.
  std::vector<Nodes> sets;  // Filled by Draft::sets.
};

class Draft {
 public:
  Draft(const Layout& layout, const Survey& survey, std::span<const Action> running,
        const BalanceSettings& settings);

  const Layout& layout() const { return layout_; }
  const BalanceSettings& settings() const { return settings_; }
  const NodeCondition& condition(NodeId node) const { return survey_.nodes.at(node); }
  std::vector<DraftTable>& tables() { return tables_; }
  std::vector<DraftPool>& pools() { return pools_; }
  const Loads& loads() const { return loads_; }

  // Up, staying, with room, and not kept for the log.
  bool is_usable(NodeId node) const;
  const Nodes& usable() const { return usable_; }
  Spread spread_of(const Nodes& nodes) const { return chunkwise::spread_of(layout_, nodes); }
  // That of every range that is well placed on the usable nodes.
  Spread widest() const { return widest_; }
  // Null unless all of `nodes` are usable and in one pool.
  DraftPool* pool_of(const Nodes& nodes);
  // The pool's few fixed sets of holders, each by rising id.
  const std::vector<Nodes>& sets(DraftPool& pool) const;
  // The one that would be lightest with `range` on it.
  const Nodes& lightest_set(DraftPool& pool, const DraftTable& table,
                            const DraftRange& range) const;
  // Idle, fully copied and whole everywhere, so that it may be moved for convenience.
  bool is_free(const DraftRange& range) const;

  // The steps from one set of holders to another, with holders that lack a whole copy going first.
  std::vector<Swap> swaps(const DraftRange& range, const Nodes& target) const;
  bool is_full() const;
  // Adds the action, unless there are too many or a node is busy with other copies.
  bool add(DraftTable& table, DraftRange& range, Action action);
  // For convenience. While jobs are running, that mostly waits for other actions to end.
  bool move(DraftTable& table, DraftRange& range, const Nodes& target);
  std::vector<Action> take_actions() { return std::move(actions_); }

 private:
  void add_pools();
  void add_table(const TableInfo& info, const std::map<RangeId, const Action*>& running);
  void count(const Action& action);
  bool has_lost_a_copy(const DraftRange& range) const;

  const Layout& layout_;
  const Survey& survey_;
  const BalanceSettings& settings_;
  Nodes usable_;
  Spread widest_;
  std::vector<DraftPool> pools_;
  std::map<NodeId, size_t> pool_index_;
  std::vector<DraftTable> tables_;
  Loads loads_;
  double mean_load_ = 0;
  size_t most_moves_ = 0;
  size_t most_actions_ = 0;
  size_t action_count_ = 0;
  std::map<NodeId, uint32_t> incoming_;
  std::vector<Action> actions_;
};

inline bool has(const Nodes& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

// Those of `nodes` that `others` lacks.
Nodes without(Nodes nodes, const Nodes& others);

// The steps of planning, in their order.
void plan_repairs(Draft& draft);
void plan_splits_and_merges(Draft& draft);
void plan_moves(Draft& draft);
// The parts of plan_moves.
void plan_large_keys(Draft& draft, DraftTable& table);
void plan_much_read(Draft& draft, DraftTable& table);
void plan_pool_shares(Draft& draft, DraftTable& table);

}  // namespace chunkwise::balance
