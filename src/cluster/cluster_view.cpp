#include "cluster/cluster_view.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/probe.h"
#include "cluster/layout_pool.h"
#include "cluster/spread.h"
#include "cluster/state/state.h"

namespace chunkwise {

absl::InlinedVector<NodeId, 2> choose_relays(const Layout& layout, std::span<const NodeId> cell,
                                             const std::set<NodeId>& suspects,
                                             const std::set<NodeId>& passed_over) {
  std::vector<NodeId> able;
  std::vector<NodeId> slow;
  // From the newest node, because the oldest ones tend to be the log's members.
  for (const NodeId id : cell | std::views::reverse) {
    if (suspects.contains(id) || layout.node(id)->dedicated) continue;
    (passed_over.contains(id) ? slow : able).push_back(id);
  }
  if (able.size() < 2) std::ranges::copy(slow, std::back_inserter(able));
  const std::vector<NodeId> chosen = choose_apart(layout, {}, able, 2);
  return {chosen.begin(), chosen.end()};
}

size_t ClusterView::cell_size() const {
  const auto nodes = layout_.cells().find(cell_);
  return nodes == layout_.cells().end() ? 0 : nodes->second.size();
}

bool ClusterView::is_drained() const {
  const NodeInfo* node = layout_.node(self_);
  return node == nullptr || (node->draining && layout_.count_on(self_) == 0);
}

void ClusterView::require_kept(TableId table, Epoch snapshot) const {
  if (snapshot >= std::max(retention_, layout_.last_purge()) || layout_.is_tagged(snapshot, table))
    return;
  const TableInfo* info = layout_.table(table);
  if (info != nullptr && snapshot < info->last_purge.snapshot) throw purged_error(*info, snapshot);
  if (const Epoch oldest = oldest_snapshot(table); snapshot < oldest)
    throw snapshot_expired_error(snapshot, oldest);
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

const std::set<CellId>& ClusterView::dead_cells() const {
  if (dead_cells_) return *dead_cells_;
  dead_cells_.emplace();
  for (const auto& [cell, nodes] : layout_.cells()) {
    if (std::ranges::all_of(nodes, [&](NodeId node) { return is_suspect(node); })) {
      dead_cells_->insert(cell);
    }
  }
  return *dead_cells_;
}

const NodeInfo& ClusterView::home_of(const Range& range) const {
  for (const Holder& holder : range.holders) {
    const NodeInfo& node = *layout_.node(holder.node);
    if (!dead_cells().contains(node.cell)) return node;
  }
  return *layout_.node(range.holders.front().node);
}

absl::InlinedVector<NodeId, 2> ClusterView::relays_of(CellId cell) const {
  const auto nodes = layout_.cells().find(cell);
  if (!has_relays() || nodes == layout_.cells().end()) return {};
  const auto [known, is_new] = relays_.try_emplace(cell);
  if (is_new) known->second = choose_relays(layout_, nodes->second, suspects_, passed_over_);
  return known->second;
}

bool ClusterView::is_relay(NodeId node) const {
  const NodeInfo* info = layout_.node(node);
  return info != nullptr && std::ranges::count(relays_of(info->cell), node) > 0;
}

bool ClusterView::is_spared(const NodeInfo& node) const {
  constexpr size_t kLargeCell = 16;
  return node.dedicated || (layout_.cells().at(node.cell).size() >= kLargeCell &&
                            (is_relay(node.id) || passed_over_.contains(node.id)));
}

std::optional<Error> ClusterView::obstacle(
    TableId table, absl::FunctionRef<bool(const KeyInterval&)> is_needed) const {
  for (const Range* range : lost_ranges()) {
    if (range->table == table && is_needed(range->keys)) return lost_error(*range);
  }
  for (const Range* range : ranges_without_majority()) {
    if (range->table == table && is_needed(range->keys)) return no_majority_error(*range);
  }
  if (!unchecked_ranges_) unchecked_ranges_ = ranges_without_majority(unchecked_);
  for (const Range* range : *unchecked_ranges_) {
    if (range->table != table || !is_needed(range->keys)) continue;
    return Error(ErrorCode::kUnavailable,
                 "{} has no reachable majority of copies until its nodes have said what they hold",
                 layout_.describe(*range));
  }
  if (!health_epoch_) {
    return Error(ErrorCode::kUnavailable, "{} has yet to hear which nodes are up", env_.address());
  }
  return std::nullopt;
}

Task<> ClusterView::require_available(TableId table, KeyInterval keys, Time deadline) {
  const auto is_needed = [&](const KeyInterval& other) { return keys.overlaps(other); };
  while (const std::optional<Error> error = obstacle(table, is_needed)) {
    if (env_.now() >= deadline) throw Error(*error);
    co_await env_.sleep_until(std::min(deadline, env_.now() + 100ms));
  }
}

const std::vector<const Range*>& ClusterView::lost_ranges() const {
  if (lost_) return *lost_;
  lost_.emplace();
  for (const auto& [id, version] : reported_lost_) {
    const Range* range = layout_.range(id);
    if (range != nullptr && range->version <= version) lost_->push_back(range);
  }
  return *lost_;
}

Error ClusterView::lost_error(const Range& range) const {
  CW_PROBE("cluster.range_lost");
  const std::vector<Address> down = suspects_of(range);
  return {ErrorCode::kUnavailable,
          "{} is lost: no node in reach has a whole copy{}{}. Bring back a node or a disk that has "
          "one. Or, to go on without its records, see `chunkwise give-up-ranges {}`",
          layout_.describe(range),
          down.empty() ? "" : ", and there is no word from ",
          fmt::join(down, " and "),
          layout_.table(range.table)->name};
}

const std::vector<const Range*>& ClusterView::ranges_without_majority() const {
  if (!without_majority_) without_majority_ = ranges_without_majority(suspects_);
  return *without_majority_;
}

std::vector<const Range*> ClusterView::ranges_without_majority(const std::set<NodeId>& down) const {
  if (down.empty()) return {};
  return layout_.ranges_held_by([&](std::span<const NodeId> holders) {
    const auto up =
        std::ranges::count_if(holders, [&](NodeId node) { return !down.contains(node); });
    return std::cmp_less(up, majority_of(holders.size()));
  });
}

std::vector<Address> ClusterView::suspects_of(const Range& range) const {
  std::vector<Address> down;
  for (NodeId node : range.nodes()) {
    if (is_suspect(node)) down.push_back(address_of(node));
  }
  return down;
}

Error ClusterView::no_majority_error(const Range& range) const {
  CW_PROBE("cluster.no_majority");
  const std::vector<Address> down = suspects_of(range);
  return {ErrorCode::kUnavailable,
          "{} has no reachable majority of its {} copies: no word from {}. Bring those nodes back, "
          "or {}",
          layout_.describe(range),
          range.holders.size(),
          fmt::join(down, " and "),
          down.size() < range.holders.size()
              ? "add nodes so that it can be repaired"
              : fmt::format("if they are gone for good, see `chunkwise give-up-ranges {}`",
                            layout_.table(range.table)->name)};
}

void ClusterView::reset(const Layout& layout, const Horizon& horizon) {
  if (horizon.epoch <= epoch()) return;
  forget_derived();
  layout_ = layout;
  finish(horizon);
  announce(nullptr);
}

void ClusterView::advance(const std::vector<LayoutChange>& changes, const Horizon& horizon) {
  if (horizon.epoch <= epoch()) return;
  const std::span unseen(std::ranges::upper_bound(changes, epoch(), {}, &LayoutChange::epoch),
                         changes.end());
  LayoutPool* pool = unseen.empty() ? nullptr : settings_.layout_pool;
  if (pool != nullptr) advance_in(*pool, unseen);
  for (const LayoutChange& change : unseen) {
    forget_derived();
    note_former_bounds(change);
    if (pool == nullptr) layout_.apply(change);
    untrimmed_.add(change, layout_);
    announce(pool != nullptr && change.empty() ? nullptr : &change);
  }
  finish(horizon);
}

void ClusterView::note_former_bounds(const LayoutChange& change) {
  constexpr size_t kMostKept = 4096;
  for (const RangeId id : change.removed_ranges) {
    const Range* range = layout_.range(id);
    if (range == nullptr || !layout_.table(range->table)->last_purge.epoch) continue;
    former_bounds_.emplace_back(change.epoch, range->table, range->keys.begin);
    if (former_bounds_.size() > kMostKept) former_bounds_.pop_front();
  }
}

std::set<Key> ClusterView::former_bounds(TableId table, Epoch epoch) const {
  std::set<Key> bounds;
  for (const auto& [replaced, owner, bound] : former_bounds_) {
    if (owner == table && replaced > epoch) bounds.insert(bound);
  }
  return bounds;
}

void ClusterView::advance_in(LayoutPool& pool, std::span<const LayoutChange> changes) {
  if (const Layout* known = pool.find(changes.back().epoch, env_.now())) {
    layout_ = *known;
    return;
  }
  Layout next = layout_;
  for (const LayoutChange& change : changes) {
    if (change.empty()) {
      next = pool.require(change.epoch, env_.now());
    } else {
      next.apply(change);
    }
  }
  pool.put(next, env_.now());
  layout_ = next;
}

bool ClusterView::has_room_in_history(const ChangeAccount& account) const {
  return untrimmed_.has_room(account, env_.memory().limit());
}

Task<> ClusterView::await_room_in_history(ChangeAccount account, Time deadline) {
  constexpr Duration kPause = 100ms;
  while (!has_room_in_history(account)) {
    awaited_ = account;
    if (env_.now() + 2 * kPause >= deadline) throw account.refusal();
    co_await env_.sleep(kPause);
  }
}

void ClusterView::set_health(Health health) {
  if (!health.epoch) return;  // From a relay that has just started.
  // So a node that has no reader also notices when its relay falls behind.
  want(health.epoch);
  health_time_ = env_.now();
  failing_ = std::move(health.failing);
  slowest_cell_ = health.slowest_cell;
  to_flush_ = health.to_flush;
  // A slow relay's word comes late, and must not give it its place back.
  if (health.epoch >= health_epoch_ && health.passed_over != passed_over_) {
    passed_over_ = std::move(health.passed_over);
    relays_.clear();
  }
  health_epoch_ = std::max(health_epoch_, health.epoch);
  if (std::tie(health.suspects, health.lost, health.unchecked) ==
      std::tie(suspects_, reported_lost_, unchecked_))
    return;
  unchecked_ = std::move(health.unchecked);
  reported_lost_ = std::move(health.lost);
  suspects_ = std::move(health.suspects);
  forget_derived();
}

void ClusterView::set_software(Software software) {
  software_ = std::move(software);
  has_other_crews_.reset();
  if (on_new_software) on_new_software();
}

const Software& ClusterView::software_of(NodeId node) const {
  const NodeInfo* info = node == self_ ? nullptr : layout_.node(node);
  return info != nullptr ? info->software : software_;
}

bool ClusterView::has_other_crews() const {
  if (!has_other_crews_) {
    has_other_crews_ = std::ranges::any_of(layout_.nodes(), [&](const auto& entry) {
      return entry.second.software.crews != software_.crews;
    });
  }
  return *has_other_crews_;
}

void ClusterView::forget_derived() {
  has_other_crews_.reset();
  lost_.reset();
  without_majority_.reset();
  unchecked_ranges_.reset();
  dead_cells_.reset();
  relays_.clear();
}

void ClusterView::finish(const Horizon& horizon) {
  const NodeInfo* node = layout_.node_at(env_.address());
  self_ = node != nullptr && node->incarnation == incarnation_ ? node->id : NodeId{};
  if (self_) cell_ = node->cell;
  trim_ = std::max(trim_, horizon.trim);
  untrimmed_.trim(trim_);
  if (!awaits_trim()) awaited_.reset();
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
