// What this node knows of the cluster: the layout as of some epoch, and which nodes seem to be
// down. It is all a hint for routing. For the node's thread only.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>

#include "cluster/feed.h"
#include "cluster/settings.h"
#include "cluster/state/change_accounts.h"
#include "io/env.h"

namespace chunkwise {

// Its relays have little to do, and can afford to answer every node after every round.
inline constexpr size_t kSmallCell = 8;

// Ranges of which no node in reach has a copy, though one that should has answered. Each is given
// with its version, since the word does not hold for a later one.
using LostRanges = std::map<RangeId, Epoch>;

// The leader's word on the cluster, which relays pass on.
struct Health {
  std::set<NodeId> suspects;
  Epoch epoch;               // That the log had reached.
  std::set<NodeId> failing;  // Their disks are full, hung or broken.
  CellId slowest_cell;       // The last whose deliveries held writes back.
  LostRanges lost;
  // The suspects, and nodes that are back and may lack ranges that `lost` does not yet allow for.
  std::set<NodeId> unchecked;
  Epoch to_flush;                // See epoch_to_flush.
  std::set<NodeId> passed_over;  // They lagged as relays, or as followers. See LagWatch.

  CW_FIELDS(suspects, epoch, failing, slowest_cell, lost, unchecked, to_flush, passed_over)
};

// Which writes need credit; nearly always none. It comes with the answers to commands, so that
// those who write hear of it at once.
struct Scarcity {
  bool for_all = false;
  std::set<TableId> paced;

  CW_FIELDS(for_all, paced)
};

// The two newest of a cell's nodes that are fit to be its relays, as far apart as can be. There may
// be fewer.
absl::InlinedVector<NodeId, 2> choose_relays(const Layout& layout, std::span<const NodeId> cell,
                                             const std::set<NodeId>& suspects,
                                             const std::set<NodeId>& passed_over);

class ClusterView {
 public:
  // Called after each change; with null when the whole layout was replaced.
  using Listener = std::function<void(const LayoutChange*)>;

  ClusterView(Env& env, const ClusterSettings& settings)
      : env_(env), settings_(settings), incarnation_{env.random().nonzero()} {}

  // None until the node has joined, and once it has been removed.
  NodeId self() const { return self_; }
  Incarnation incarnation() const { return incarnation_; }
  CellId cell() const { return cell_; }
  size_t cell_size() const;
  // It has left the cluster, or is draining and has no range left.
  bool is_drained() const;

  // This node's own, which the layout has a moment later.
  const Software& software() const { return software_; }
  void set_software(Software software);
  std::function<void()> on_new_software;
  // One that the layout lacks is taken to be like this node.
  const Software& software_of(NodeId node) const;
  bool has_this_build(NodeId node) const { return software_of(node).build == software_.build; }
  // Whether any node is in other crews than this one.
  bool has_other_crews() const;

  // The layout as of epoch().
  const Layout& layout() const { return layout_; }
  Epoch epoch() const { return epoch_.get(); }
  Epoch trim() const { return trim_; }
  Epoch retention() const { return retention_; }
  Epoch oldest_snapshot(TableId table) const { return layout_.oldest_snapshot(table, retention_); }
  // Throws kSnapshotExpired if it knows that the table can no longer be read there.
  void require_kept(TableId table, Epoch snapshot) const;
  const Horizon& horizon() const { return horizon_; }
  Task<> reach(Epoch epoch);
  // The newest epoch that anybody has waited for, and a wait for that to be one not yet reached.
  Epoch wanted() const { return wanted_.get(); }
  void want(Epoch epoch) { wanted_.advance(epoch); }
  Task<> until_wanting() { return wanted_.reach(epoch().next()); }
  // The listener is called for as long as the result is kept.
  [[nodiscard]] std::shared_ptr<void> listen(Listener listener);
  // The keys at which ranges of a purged table began that were replaced after `epoch`. It knows
  // only the last few thousand, and none from before the node started.
  std::set<Key> former_bounds(TableId table, Epoch epoch) const;

  // Throws kUnreachable if the layout has no such node.
  const Address& address_of(NodeId node) const;
  // Nodes that have missed their heartbeats for a few seconds, in any cell.
  const std::set<NodeId>& suspects() const { return suspects_; }
  bool is_suspect(NodeId node) const { return suspects_.contains(node); }
  const std::set<NodeId>& unchecked() const { return unchecked_; }
  // Whether the leader's word on them is recent. Without a leader they stay as they were.
  bool knows_health() const { return env_.now() - health_time_ <= settings_.suspect_after(); }
  const std::set<NodeId>& failing_disks() const { return failing_; }
  const Scarcity& scarcity() const { return scarcity_; }
  CellId slowest_cell() const { return slowest_cell_; }
  // It seems to be up, and to have a disk that works.
  bool can_store(NodeId node) const { return !is_suspect(node) && !failing_.contains(node); }
  // The cells that have only suspects; nearly always none.
  const std::set<CellId>& dead_cells() const;
  // The holder whose cell runs jobs on the range: the first, unless that cell is dead.
  const NodeInfo& home_of(const Range& range) const;
  // False in a cluster so small that each node deals with the log and the holders itself.
  bool has_relays() const { return layout_.nodes().size() > settings_.direct_nodes; }
  const std::set<NodeId>& passed_over() const { return passed_over_; }
  absl::InlinedVector<NodeId, 2> relays_of(CellId cell) const;
  bool is_relay(NodeId node) const;
  // A node that is kept for the log, or is a relay of a large cell, has enough to do. Others are
  // preferred for whatever any node can do.
  bool is_spared(const NodeInfo& node) const;

  // Names a range of the table that `is_needed`, and is lost or has no majority, if there is one.
  // The cost follows the number of such ranges.
  std::optional<Error> obstacle(TableId table,
                                absl::FunctionRef<bool(const KeyInterval&)> is_needed) const;
  // Returns once `keys` have no obstacle, or throws it at `deadline`.
  Task<> require_available(TableId table, KeyInterval keys, Time deadline);
  // The leader's word, and the present ranges for which it holds. Nearly always none.
  const LostRanges& reported_lost() const { return reported_lost_; }
  const std::vector<const Range*>& lost_ranges() const;
  Error lost_error(const Range& range) const;
  // The ranges without a majority of holders that seem to be up; nearly always none.
  const std::vector<const Range*>& ranges_without_majority() const;
  // Those that would if just these nodes were down.
  std::vector<const Range*> ranges_without_majority(const std::set<NodeId>& down) const;

  Epoch to_flush() const { return to_flush_; }
  // Waits while the account's untrimmed changes take too much. Throws kUnavailable.
  Task<> await_room_in_history(ChangeAccount account, Time deadline);
  bool has_room_in_history(const ChangeAccount& account) const;
  // Whether the last that had to wait still has no room.
  bool awaits_trim() const { return awaited_ && !has_room_in_history(*awaited_); }

  // For those who feed the view. Anything older than what it has is ignored.
  void reset(const Layout& layout, const Horizon& horizon);
  void advance(const std::vector<LayoutChange>& changes, const Horizon& horizon);
  void set_health(Health health);
  void set_scarcity(Scarcity scarcity) { scarcity_ = std::move(scarcity); }

 private:
  std::vector<Address> suspects_of(const Range& range) const;
  Error no_majority_error(const Range& range) const;
  void advance_in(LayoutPool& pool, std::span<const LayoutChange> changes);
  void note_former_bounds(const LayoutChange& change);
  void forget_derived();
  void finish(const Horizon& horizon);
  void announce(const LayoutChange* change);

  Env& env_;
  const ClusterSettings& settings_;
  Incarnation incarnation_;
  Software software_;
  NodeId self_;
  CellId cell_;
  Layout layout_;
  Watch<Epoch> epoch_;
  Watch<Epoch> wanted_;
  Epoch trim_;
  Epoch retention_;
  Horizon horizon_;
  ChangeAccounts untrimmed_;
  std::deque<std::tuple<Epoch, TableId, Key>> former_bounds_;
  std::optional<ChangeAccount> awaited_;
  std::set<NodeId> suspects_;
  std::set<NodeId> unchecked_;
  std::set<NodeId> passed_over_;
  Epoch health_epoch_;  // The newest.
  std::set<NodeId> failing_;
  Scarcity scarcity_;
  CellId slowest_cell_;
  LostRanges reported_lost_;
  Epoch to_flush_;
  Time health_time_;
  mutable std::optional<std::vector<const Range*>> lost_;
  mutable std::optional<std::set<CellId>> dead_cells_;
  mutable std::optional<bool> has_other_crews_;
  mutable std::optional<std::vector<const Range*>> without_majority_;
  mutable std::optional<std::vector<const Range*>> unchecked_ranges_;
  mutable std::map<CellId, absl::InlinedVector<NodeId, 2>> relays_;
  std::vector<std::weak_ptr<Listener>> listeners_;
};

}  // namespace chunkwise
