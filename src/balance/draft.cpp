#include "balance/draft.h"

#include <algorithm>

#include "cluster/placement.h"

namespace chunkwise::balance {

namespace {

constexpr size_t kLeastActions = 256;
constexpr size_t kMostActions = 32768;
// Write load counts as the bytes that it will bring in this long.
constexpr double kGrowthSeconds = 10;

// Reading counts where it is this many times the table's usual for each byte, and where the excess
// comes to this many cores and to this share of what a range's holders do on average.
constexpr double kUnusualReading = 2;
constexpr double kLeastExcessCores = 0.25;
constexpr double kLeastExcessShare = 0.25;

// Scans load every range by its size, which is weighed already. So only the excess counts: a range
// with a tenth of the table's reading to excess weighs a tenth of the table more.
void weigh_reading(DraftTable& table, size_t nodes) {
  std::vector<double> densities;
  double load = 0;
  for (const DraftRange& range : table.ranges) {
    const auto bytes = static_cast<double>(range.condition->bytes.value_or(0));
    // New ranges have yet to show their reading. If they set the usual, all others would split.
    if (bytes > 0 && range.condition->settled) {
      densities.push_back(range.condition->read_load / bytes);
    }
    load += range.condition->read_load;
  }
  if (load < kLeastExcessCores || densities.empty()) return;
  const auto median = densities.begin() + (std::ssize(densities) - 1) / 2;
  std::ranges::nth_element(densities, median);
  const auto excess = [&](const DraftRange& range) {
    const auto bytes = static_cast<double>(range.condition->bytes.value_or(0));
    return std::max(0.0, range.condition->read_load - kUnusualReading * *median * bytes);
  };
  double total = 0;
  for (const DraftRange& range : table.ranges) {
    total += excess(range);
  }
  const double holders_load = load * kCopies / static_cast<double>(std::max(nodes, kCopies));
  if (total < std::max(kLeastExcessCores, kLeastExcessShare * holders_load)) return;
  for (DraftRange& range : table.ranges) {
    range.reading = table.bytes * excess(range) / load;
  }
}

// Every round waits for a node that is copying. And each copy must then fetch its slice of every
// chunk that was written meanwhile, from all over the cluster. So beside jobs, few ranges move.
size_t most_moves(const Survey& survey, size_t nodes) {
  constexpr double kCoresOfBusyNode = 0.01;
  constexpr size_t kNodesPerMove = 128;
  double cores = 0;
  for (const auto& [id, range] : survey.ranges) {
    cores += range.read_load;
  }
  if (cores <= kCoresOfBusyNode * static_cast<double>(nodes)) return kMostActions;
  return std::max<size_t>(2, nodes / kNodesPerMove);
}

Nodes sorted(Nodes nodes) {
  std::ranges::sort(nodes);
  return nodes;
}

// A tail's swaps move only a sliver of the range.
Nodes holders_after(Nodes holders, const Action& action) {
  if (action.split) return holders;
  for (const Swap& swap : action.swaps) {
    std::erase(holders, swap.removed);
    if (swap.added && !has(holders, swap.added)) holders.push_back(swap.added);
  }
  return sorted(std::move(holders));
}

}  // namespace

Nodes without(Nodes nodes, const Nodes& others) {
  std::erase_if(nodes, [&](NodeId node) { return has(others, node); });
  return nodes;
}

double Loads::at(NodeId node) const {
  auto found = weights_.find(node);
  return found == weights_.end() ? 0 : found->second;
}

double Loads::sum(const Nodes& nodes) const {
  double total = 0;
  for (NodeId node : nodes) {
    total += at(node);
  }
  return total;
}

void Loads::add(const Nodes& nodes, double weight) {
  for (NodeId node : nodes) {
    weights_[node] += weight;
  }
}

Draft::Draft(const Layout& layout, const Survey& survey, std::span<const Action> running,
             const BalanceSettings& settings)
    : layout_(layout), survey_(survey), settings_(settings) {
  add_pools();
  widest_ = widest_spread(layout, [&](const NodeInfo& node) { return is_usable(node.id); });
  std::map<RangeId, const Action*> by_range;
  for (const Action& action : running) {
    count(action);
    by_range[action.range.id] = &action;
    if (action.merge_with) by_range[action.merge_with->id] = &action;
  }
  for (const auto& [id, info] : layout.tables()) {
    add_table(info, by_range);
  }
  if (!usable_.empty()) mean_load_ = loads_.mean(usable_);
  most_moves_ = most_moves(survey, usable_.size());
  for (const NodeId node : usable_) {
    most_actions_ += settings.copies_per_node + condition(node).backlog;
  }
  most_actions_ = std::clamp(most_actions_, kLeastActions, kMostActions);
}

// Nodes that are only silent count, so that a restart regroups nothing.
void Draft::add_pools() {
  for (const auto& [id, node] : layout_.nodes()) {
    if (is_usable(id)) usable_.push_back(id);
  }
  const auto is_staying = [&](const NodeInfo& node) {
    const NodeCondition& known = condition(node.id);
    return known.health < Health::kLost && !known.disk_failing && node.takes_data();
  };
  for (const Pool& pool : form_pools(layout_, is_staying)) {
    Nodes nodes = pool.nodes;
    std::erase_if(nodes, [&](NodeId node) { return !is_usable(node); });
    if (nodes.size() < layout_.copies()) continue;
    for (NodeId node : nodes) {
      pool_index_[node] = pools_.size();
    }
    const double up = static_cast<double>(nodes.size()) / static_cast<double>(pool.nodes.size());
    const bool calm = nodes.size() == pool.nodes.size();
    pools_.push_back({std::move(nodes), pool.capacity * up, calm});
  }
}

void Draft::add_table(const TableInfo& info, const std::map<RangeId, const Action*>& running) {
  DraftTable& table = tables_.emplace_back(&info);
  double known = 0;
  for (const Range* range : layout_.ranges_in(info.id)) {
    const RangeCondition& condition = survey_.ranges.at(range->id);
    DraftRange& drafted = table.ranges.emplace_back(range, &condition, sorted(range->nodes()));
    drafted.busy = condition.resting;
    if (auto action = running.find(range->id); action != running.end()) {
      drafted.busy = true;
      // An action may outlast the node that it copies to, and is then bound to fail.
      Nodes after = holders_after(drafted.holders, *action->second);
      const auto is_member = [&](NodeId node) { return layout_.node(node) != nullptr; };
      if (action->second->range.id == range->id && std::ranges::all_of(after, is_member)) {
        drafted.holders = std::move(after);
      }
    }
    table.bytes += static_cast<double>(condition.bytes.value_or(0));
    table.growth += condition.growth;
    known += condition.bytes ? 1 : 0;
  }
  // A range that is too new to have been reported is taken for an average one.
  const double average = known > 0 ? table.bytes / known : 0;
  table.bytes = average * static_cast<double>(table.ranges.size());
  weigh_reading(table, usable_.size());
  for (DraftRange& range : table.ranges) {
    const std::optional<uint64_t> bytes = range.condition->bytes;
    const double coming = std::min(range.condition->growth * kGrowthSeconds, average);
    range.weight = (bytes ? static_cast<double>(*bytes) : average) + coming + range.reading;
    table.loads.add(range.holders, range.weight);
    loads_.add(range.holders, range.weight);
    const DraftPool* pool = bytes || range.condition->settled ? nullptr : pool_of(range.holders);
    if (pool != nullptr) table.unsure.insert(pool);
  }
}

bool Draft::is_usable(NodeId node) const {
  return condition(node).health == Health::kUp && !condition(node).disk_failing &&
         layout_.node(node)->takes_data();
}

DraftPool* Draft::pool_of(const Nodes& nodes) {
  DraftPool* pool = nullptr;
  for (NodeId node : nodes) {
    auto index = pool_index_.find(node);
    if (index == pool_index_.end()) return nullptr;
    if (pool != nullptr && pool != &pools_[index->second]) return nullptr;
    pool = &pools_[index->second];
  }
  return pool;
}

const std::vector<Nodes>& Draft::sets(DraftPool& pool) const {
  if (!pool.sets.empty()) return pool.sets;
  for (Nodes& set : holder_sets(layout_, pool.nodes, layout_.copies())) {
    std::ranges::sort(set);
    if (std::ranges::count(pool.sets, set) == 0) pool.sets.push_back(std::move(set));
  }
  return pool.sets;
}

const Nodes& Draft::lightest_set(DraftPool& pool, const DraftTable& table,
                                 const DraftRange& range) const {
  return *std::ranges::min_element(sets(pool), {}, [&](const Nodes& set) {
    const auto copies = static_cast<double>(without(set, range.holders).size());
    return table.loads.sum(set) + copies * range.weight;
  });
}

bool Draft::is_free(const DraftRange& range) const {
  return !range.busy && !range.queued && range.condition->bytes &&
         range.holders.size() == layout_.copies() &&
         range.condition->whole.size() == range.holders.size();
}

std::vector<Swap> Draft::swaps(const DraftRange& range, const Nodes& target) const {
  Nodes leaving = without(range.holders, target);
  Nodes coming = without(target, range.holders);
  std::ranges::sort(
      leaving, {}, [&](NodeId node) { return std::pair(has(range.condition->whole, node), node); });
  std::vector<Swap> steps;
  Nodes holders = range.holders;
  for (NodeId node : leaving) {
    Swap& step = steps.emplace_back(node);
    if (coming.empty()) continue;
    // Like for like, so that no step leaves two copies together.
    auto added = std::ranges::min_element(coming, {}, [&](NodeId each) {
      Nodes others = holders;
      std::ranges::replace(others, node, each);
      return spread_of(others).lack();
    });
    step.added = *added;
    std::ranges::replace(holders, node, *added);
    coming.erase(added);
  }
  for (NodeId node : coming) {
    steps.push_back({.added = node});
  }
  return steps;
}

void Draft::count(const Action& action) {
  ++action_count_;
  for (const Swap& swap : action.swaps) {
    if (swap.added) ++incoming_[swap.added];
  }
}

bool Draft::is_full() const {
  return action_count_ >= most_actions_;
}

// Being absent from `whole` proves nothing: reports lag, and a new leader begins with none.
bool Draft::has_lost_a_copy(const DraftRange& range) const {
  return range.holders.size() < layout_.copies() || !range.condition->broken.empty() ||
         std::ranges::any_of(
             range.holders,
             [&](NodeId node) {
               return condition(node).health >= Health::kLost || condition(node).disk_failing;
             });
}

bool Draft::add(DraftTable& table, DraftRange& range, Action action) {
  const auto is_out = [&](NodeId node) { return layout_.in_maintenance().contains(node); };
  const auto drops_a_sound_copy = [&](const Swap& swap) {
    return has(range.condition->whole, swap.removed) && !condition(swap.removed).disk_failing;
  };
  action.repairs = has_lost_a_copy(range);
  // Nodes in maintenance may all stop at any moment, so only a repair may count on a second.
  const bool risks_majority =
      (!action.repairs || range.condition->whole.size() == range.holders.size() ||
       std::ranges::any_of(action.swaps, drops_a_sound_copy)) &&
      std::ranges::count_if(holders_after(range.holders, {.swaps = action.swaps}), is_out) > 1;
  auto is_blocked = [&](const Swap& swap) {
    return swap.added &&
           (condition(swap.added).shunned || (risks_majority && is_out(swap.added)) ||
            incoming_[swap.added] >= settings_.copies_per_node + condition(swap.added).backlog);
  };
  if (is_full() || std::ranges::any_of(action.swaps, is_blocked)) {
    return false;
  }
  action.range = {range.range->id, range.range->version};
  const Nodes target = holders_after(range.holders, action);
  for (Loads* loads : {&table.loads, &loads_}) {
    loads->add(range.holders, -range.weight);
    loads->add(target, range.weight);
  }
  range.holders = target;
  range.busy = true;
  count(action);
  actions_.push_back(std::move(action));
  return true;
}

bool Draft::move(DraftTable& table, DraftRange& range, const Nodes& target) {
  const auto is_nearly_empty = [&](NodeId node) { return loads_.at(node) < mean_load_ / 2; };
  if (action_count_ >= most_moves_ &&
      std::ranges::none_of(without(target, range.holders), is_nearly_empty)) {
    return false;
  }
  return add(table, range, {.swaps = swaps(range, target)});
}

std::vector<Action> plan(const Layout& layout, const Survey& survey,
                         std::span<const Action> running, const BalanceSettings& settings) {
  Draft draft(layout, survey, running, settings);
  plan_repairs(draft);
  if (!draft.is_full()) plan_splits_and_merges(draft);
  if (!draft.is_full()) plan_moves(draft);
  return draft.take_actions();
}

}  // namespace chunkwise::balance
