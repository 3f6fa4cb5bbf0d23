#include "cluster/synced_copies.h"

#include "cluster/spread.h"

namespace chunkwise {
namespace {

HolderSet without(std::span<const NodeId> nodes, const std::set<NodeId>& others) {
  HolderSet rest;
  std::ranges::copy_if(nodes, std::back_inserter(rest),
                       [&](NodeId node) { return !others.contains(node); });
  return rest;
}

}  // namespace

const NodeReport* SyncedCopies::live_report(NodeId node) const {
  if (census_.silence(node, now_) > settings_.suspect_after()) return nullptr;
  return census_.report(*layout_.node(node));
}

std::map<NodeId, Epoch> SyncedCopies::by_node(const std::set<RangeId>& apart) const {
  std::map<NodeId, size_t> apart_on;
  for (const RangeId id : apart) {
    for (const Holder& holder : layout_.range(id)->holders) {
      ++apart_on[holder.node];
    }
  }
  std::map<NodeId, Epoch> synced;
  Epoch oldest_report = kLastEpoch;
  for (const auto& [id, node] : layout_.nodes()) {
    const auto found = apart_on.find(id);
    if (layout_.count_on(id) == (found == apart_on.end() ? 0 : found->second)) {
      if (const NodeReport* report = live_report(id)) synced[id] = report->synced;
      continue;
    }
    Epoch& least = synced[id];
    const NodeReport* report = census_.report(node);
    if (report == nullptr) continue;
    least = report->synced;
    if (least >= state_.horizon().trim) oldest_report = std::min(oldest_report, report->epoch);
    for (auto next = report->behind.begin(); least && next != report->behind.end(); ++next) {
      const Range* range = layout_.range(next->first);
      if (range == nullptr || (range->holder(id) != nullptr && !apart.contains(range->id))) {
        least = std::min(least, next->second);
      }
    }
  }
  for (const Range* range : state_.ranges_changed_after(oldest_report)) {
    if (apart.contains(range->id)) continue;
    for (const Holder& holder : range->holders) {
      Epoch& least = synced.at(holder.node);
      if (least) least = std::min(least, of_copy(*range, holder));
    }
  }
  return synced;
}

Epoch SyncedCopies::of_range(const Range& range, const std::set<NodeId>& laggards) const {
  const std::vector<NodeId> holders = range.nodes();
  HolderSet counted = without(holders, laggards);
  std::vector<std::pair<Epoch, NodeId>> others;
  Epoch least = kLastEpoch;
  for (const Holder& holder : range.holders) {
    if (laggards.contains(holder.node)) {
      others.emplace_back(of_copy(range, holder), holder.node);
    } else {
      least = std::min(least, of_copy(range, holder));
    }
  }
  for (std::ranges::sort(others); !are_enough(counted, holders); others.pop_back()) {
    least = std::min(least, others.back().first);
    counted.push_back(others.back().second);
  }
  return least;
}

std::vector<const Range*> SyncedCopies::resting_on(const std::set<NodeId>& laggards) const {
  if (laggards.empty()) return {};
  return layout_.ranges_held_by([&](std::span<const NodeId> holders) {
    return !are_enough(without(holders, laggards), holders);
  });
}

Epoch SyncedCopies::of_copy(const Range& range, const Holder& holder) const {
  const NodeReport* report = census_.report(*layout_.node(holder.node));
  if (report == nullptr) return {};
  // A range that the layout no longer has may have become this one.
  Epoch least = std::min(report->synced, least_of_gone(*report));
  if (holder.joined > report->epoch) least = std::min(least, holder.synced);
  const auto behind = report->behind.find(range.id);
  return behind == report->behind.end() ? least : std::min(least, behind->second);
}

Epoch SyncedCopies::least_of_gone(const NodeReport& report) const {
  const auto [known, is_new] = gone_by_node_.try_emplace(report.node, kLastEpoch);
  if (!is_new) return known->second;
  for (const auto& [id, epoch] : report.behind) {
    if (layout_.range(id) == nullptr) known->second = std::min(known->second, epoch);
  }
  return known->second;
}

// As for an acknowledgement: a majority, on two machines and in two domains if two are up.
bool SyncedCopies::are_enough(std::span<const NodeId> counted,
                              std::span<const NodeId> holders) const {
  if (counted.size() == holders.size()) return true;
  if (counted.size() < majority_of(holders.size())) return false;
  const Spread spread = spread_of(layout_, counted);
  if (spread.machines > 1 && spread.domains > 1) return true;
  HolderSet able;
  std::ranges::copy_if(holders, std::back_inserter(able), [&](NodeId node) {
    return census_.silence(node, now_) < settings_.rehome_after &&
           !census_.is_failing(*layout_.node(node));
  });
  const Spread possible = spread_of(layout_, able);
  return (spread.machines > 1 || possible.machines <= 1) &&
         (spread.domains > 1 || possible.domains <= 1);
}

}  // namespace chunkwise
