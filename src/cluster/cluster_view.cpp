#include "cluster/cluster_view.h"

#include <fmt/ranges.h>

#include "base/probe.h"

namespace chunkwise {

size_t ClusterView::cell_size() const {
  const auto nodes = layout_.cells().find(cell_);
  return nodes == layout_.cells().end() ? 0 : nodes->second.size();
}

Task<> ClusterView::reach(Epoch epoch) {
  want(epoch);
  return epoch_.reach(epoch);
}

std::shared_ptr<void> ClusterView::listen(Listener listener) {
  auto kept = std::make_shared<Listener>(std::move(listener));
  listeners_.push_back(kept);
  return kept;
}

const Address& ClusterView::address_of(NodeId node) const {
  const NodeInfo* info = layout_.node(node);
  if (info == nullptr) throw Error(ErrorCode::kUnreachable, "node {} is not in the cluster", node);
  return info->address;
}

NodeId ClusterView::monitor_of(CellId cell, const std::map<NodeId, Time>& shunned) const {
  // From the newest node, because the oldest ones tend to be the log's members.
  const std::vector<NodeId>& nodes = layout_.cells().at(cell);
  auto usable = std::find_if(nodes.rbegin(), nodes.rend(), [&](NodeId node) {
    return !shunned.contains(node) && !relieved_.contains(node) && !is_suspect(node) &&
           !layout_.node(node)->dedicated;
  });
  return usable == nodes.rend() ? NodeId{} : *usable;
}

bool ClusterView::is_spared(const NodeInfo& node) const {
  constexpr size_t kLargeCell = 16;
  return node.dedicated ||
         (layout_.cells().at(node.cell).size() >= kLargeCell && monitor_of(node.cell) == node.id);
}

Task<> ClusterView::require_majority(TableId table, KeySet keys, Time deadline) {
  while (true) {
    const auto& lacking = ranges_without_majority();
    auto needed = std::ranges::find_if(lacking, [&](const Range* range) {
      return range->table == table && keys.overlaps(range->keys);
    });
    if (needed == lacking.end()) co_return;
    if (env_.now() >= deadline) throw no_majority_error(**needed);
    co_await env_.sleep_until(std::min(deadline, env_.now() + 100ms));
  }
}

const std::vector<const Range*>& ClusterView::ranges_without_majority() const {
  if (without_majority_) return *without_majority_;
  without_majority_.emplace();
  for (NodeId suspect : suspects_) {
    for (const Range* range : layout_.ranges_on(suspect)) {
      std::vector<NodeId> down = range->nodes();
      std::erase_if(down, [&](NodeId node) { return !is_suspect(node); });
      const size_t up = range->holders.size() - down.size();
      if (down.front() == suspect && up < majority_of(range->holders.size())) {
        without_majority_->push_back(range);
      }
    }
  }
  return *without_majority_;
}

Error ClusterView::no_majority_error(const Range& range) const {
  CW_PROBE("cluster.no_majority");
  std::vector<Address> down;
  for (NodeId node : range.nodes()) {
    if (is_suspect(node)) down.push_back(address_of(node));
  }
  return {ErrorCode::kUnavailable,
          "{} has no reachable majority of its {} copies: no word from {}. Bring those nodes back, "
          "or add nodes so that it can be repaired",
          layout_.describe(range), range.holders.size(), fmt::join(down, " and ")};
}

void ClusterView::reset(const LayoutChange& whole, const Horizon& horizon) {
  if (horizon.epoch <= epoch()) return;
  without_majority_.reset();
  layout_ = {};
  layout_.apply(whole);
  finish(horizon);
  announce(nullptr);
}

void ClusterView::advance(const std::vector<LayoutChange>& changes, const Horizon& horizon) {
  if (horizon.epoch <= epoch()) return;
  for (const LayoutChange& change : changes) {
    if (change.epoch <= epoch()) continue;
    without_majority_.reset();
    layout_.apply(change);
    announce(&change);
  }
  finish(horizon);
}

std::optional<CellId> ClusterView::late_cell() const {
  constexpr Duration kBelievedFor = 3s;
  return env_.now() - health_heard_ < kBelievedFor ? late_cell_ : std::nullopt;
}

void ClusterView::set_health(Health health) {
  late_cell_ = health.late_cell;
  relieved_ = std::move(health.relieved);
  health_heard_ = env_.now();
  if (health.suspects == suspects_) return;
  suspects_ = std::move(health.suspects);
  without_majority_.reset();
}

void ClusterView::finish(const Horizon& horizon) {
  const NodeInfo* node = layout_.node_at(env_.address());
  self_ = node != nullptr && node->incarnation == incarnation_ ? node->id : NodeId{};
  if (self_) cell_ = node->cell;
  trim_ = std::max(trim_, horizon.trim);
  retention_ = std::max(retention_, horizon.retention);
  horizon_ = horizon;
  epoch_.advance(horizon.epoch);
}

void ClusterView::announce(const LayoutChange* change) {
  std::erase_if(listeners_, [](const auto& listener) { return listener.expired(); });
  for (const auto& weak : std::vector(listeners_)) {
    if (auto listener = weak.lock()) (*listener)(change);
  }
}

}  // namespace chunkwise
