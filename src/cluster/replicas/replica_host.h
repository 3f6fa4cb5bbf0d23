// This node's replicas, kept in step with the layout. A change only says which ranges to look at.
// For those it compares what the disk has with what the layout gives the node, and splits, merges,
// creates and drops to match. So a fresh, old, empty or damaged disk all take one path. Many ranges
// take several turns of the event loop, and meanwhile their old replicas serve.
//
// Invariants: the replicas in use are sound, disjoint and able to catch up; a replica of keys that
// the node should hold is dropped only once others have all that it had synced, or the keys have
// been emptied since. One of other keys is dropped only if the log took it out of this node's
// service, or once most of their holders have said that they have them. For the node's thread only.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "cluster/cluster_view.h"
#include "cluster/members/census.h"
#include "cluster/replicas/replica_calls.h"
#include "cluster/settings.h"
#include "cluster/table_keys.h"
#include "storage/replica_store.h"

namespace chunkwise {

class ReplicaHost {
 public:
  // Keys, and an epoch through which the node has all of them.
  struct Position {
    TableKeys keys;
    Epoch complete;
  };

  // An emptying, or a write that a delivery only names. Replicas that overlap it stop just short of
  // its epoch.
  struct Gap {
    Epoch epoch;
    TableId table;
    KeyInterval keys;
  };

  // The store must be open, and the node must have joined.
  ReplicaHost(Env& env, ClusterView& view, ReplicaStore& store, const ClusterSettings& settings);

  // Call it after the view has moved. It is cheap when nothing has changed.
  void follow_view();
  // Looks at these keys now, as when the store has gained a replica of them.
  void reconcile(TableId table, const KeyInterval& keys);
  // Wakes after every apply and reconcile.
  WaitList& changed() { return changed_; }
  Signal& damage_found() { return damage_found_; }

  // The replicas in use that overlap `keys`, in key order, and the keys that they leave out.
  std::vector<ReplicaPtr> replicas_in(TableId table, const KeyInterval& keys) const;
  KeySet missing(TableId table, const KeyInterval& keys) const;
  // Ranges of this node that need a copy from a peer.
  const std::set<RangeId>& incomplete() const { return incomplete_; }
  // Nodes that have offered leftovers of a range that is not whole here.
  std::vector<NodeId> offers_of(RangeId range) const;
  OfferLeftovers::Reply take_offer(const OfferLeftovers& offer);
  // The replica in use that has this key, or else the newest sound leftover. Null if there is none.
  ReplicaPtr source_of(TableId table, const Key& key) const;
  // Some ranges have yet to be looked at, so the disk may have copies that are not yet in use.
  bool is_settling() const { return !unsettled_.empty(); }
  // See AskShortfalls. Not while it is settling.
  std::map<RangeId, Shortfall> shortfalls(std::span<const RangeId> ranges) const;

  // The replicas of this node's ranges that have reached the view's epoch, and those that have not
  // and that `include` accepts. One that is below the trim epoch comes alone.
  Position current() const;
  Position lagging(const std::function<bool(const Replica&)>& include) const;

  // `changes` and `gaps`, each in commit order, are all that happened to `keys` in the epochs
  // (after, through]. Replicas that reach outside `keys` or are behind `after` are left as they
  // are.
  void apply(const TableKeys& keys, Epoch after, Epoch through,
             const std::map<TableId, std::vector<Change>>& changes, std::span<const Gap> gaps);

  // None of its holders could supply this chunk. Replicas that stop at it are reported as behind.
  void note_unavailable(const CommittedChunk& chunk);
  // The holders of the chunk of this epoch that was last unavailable; null if none was.
  const std::vector<NodeId>* unavailable_at(Epoch epoch) const;

  // The replicas that have stopped at such a chunk.
  std::vector<ReplicaPtr> blocked() const;

  // Gives the table's replicas any columns that they lack. Call it before applying records with
  // them.
  void widen(const TableInfo& table);

  // Keeps replicas of a range that is not yet this node's, until the range changes, or until
  // `holds_until` has passed and the trim epoch is above `promised`. Till `holds_until` they also
  // hold the trim epoch back.
  void reserve(const Range& range, Time holds_until, Epoch promised);

  // While the result is kept, the node reports that it has synced no more than this. So a copy that
  // is on its way can still catch up when it has arrived.
  [[nodiscard]] std::shared_ptr<void> hold_trim(Epoch epoch);

  // Scrubs the replicas of these keys soon.
  void suspect_damage(TableId table, const KeyInterval& keys);

  // Counts time that a job spent on these keys, for the balancer.
  void note_read(TableId table, const KeyInterval& keys, Duration time);
  // With many ranges it takes several turns, and may also name ranges that are newer than its
  // epoch.
  Task<NodeReport> report() const;

  // The last sync failed, or some operation on the disk hangs.
  bool cannot_sync() const;
  // Does not wait for flush_interval.
  void sync_soon() { sync_wanted_ = true; }
  // Likewise for letting go of remnants.
  void check_files_soon() { check_wanted_.notify(); }

 private:
  struct Reservation {
    Epoch version;
    Epoch since;
    Time holds_until;
    Epoch promised;
  };
  struct Held {
    ReplicaPtr replica;
    bool reserved = false;
    RangeId whole_of;  // A range that has, or had, exactly its keys, if that is known.
  };

  using Start = std::pair<TableId, Key>;
  using InUse = absl::btree_map<Start, Held>;
  using Candidates = std::map<RangeId, std::vector<ReplicaPtr>>;

  void note(const LayoutChange* change);
  void unsettle(const Replica& replica);
  void settle_some();
  void reconcile(std::span<const Range* const> ranges);
  std::vector<ReplicaPtr> stored_in(const TableKeys& keys) const;
  void share_out(ReplicaPtr replica, const KeySet& listed, Candidates& candidates);
  const Range* first_wanted(TableId table, const KeyInterval& keys) const;
  void expire_reservations();
  bool wants(const Range& range) const;
  void follow_tables();
  void settle(const Range& range, std::vector<ReplicaPtr> candidates,
              std::vector<ReplicaPtr>& spare);
  void use_in_gaps(ReplicaPtr replica, const Range& range, std::vector<ReplicaPtr>& spare);
  void drop_if_replaced(const ReplicaPtr& spare);
  void drop_emptied(const Range& range, std::vector<ReplicaPtr>& replicas);
  void create_empty(const Range& range);
  void merge_neighbours(const Range& range);
  void use(ReplicaPtr replica, const Range& range);
  void put_in_use(Held held);
  void take_out_of_use(const Replica& replica);
  std::vector<ReplicaPtr> in_use_in(TableId table, const KeyInterval& keys) const;
  // The first that ends after `key`, or is of a later table.
  InUse::const_iterator first_from(TableId table, const Key& key) const;
  std::vector<ReplicaPtr> touched_by(TableId table, const Change& change) const;
  // The keys of those that overlap `keys` and are not reserved.
  TableKeys serving(const TableKeys& keys) const;
  void set_apart(const ReplicaPtr& replica);
  bool has_all_in_step(const TableKeys& keys) const;
  Epoch synced(const Range& range, Epoch if_missing) const;
  void report_range(RangeId id, NodeReport& report) const;
  // `replicas` make up the range.
  void report_whole(RangeId range, std::span<const ReplicaPtr> replicas, NodeReport& report) const;

  Task<> settle_forever();
  Task<> sync_forever();
  Task<> scrub_forever();
  Task<> check_files_forever();

  bool is_leftover(const Replica& replica) const;
  Task<> drop_leftovers_forever();
  Task<> release_remnants(Epoch joined);
  // The ranges of other nodes in `keys` that are not known to be safe there through that epoch.
  Task<TableKeys> offer(TableKeys keys, Epoch through);

  Env& env_;
  ClusterView& view_;
  ReplicaStore& store_;
  const ClusterSettings& settings_;

  InUse in_use_;
  // Most of them keep step with this epoch. A delivery visits only those that it writes to, and
  // the sound ones that are apart.
  std::shared_ptr<Epoch> pace_ = std::make_shared<Epoch>();
  absl::btree_map<Start, ReplicaPtr> apart_;
  absl::btree_map<RangeId, ReplicaPtr> by_range_;  // Those of them that have a `whole_of`.
  // These two spare each delivery a search of all replicas.
  Epoch all_complete_;                         // Every sound replica in use has reached it.
  mutable std::optional<TableKeys> all_keys_;  // Of those that are not reserved.
  std::map<TableId, uint32_t> widened_;        // To this version of the schema.
  std::map<RangeId, Reservation> reservations_;
  std::vector<std::weak_ptr<Epoch>> trim_holds_;
  std::set<RangeId> incomplete_;
  std::map<RangeId, std::set<NodeId>> offers_;
  std::map<RangeId, double> read_seconds_;
  std::map<Epoch, std::vector<NodeId>> unavailable_;
  absl::btree_set<RangeId> unsettled_;  // To be looked at.
  absl::btree_set<RangeId> awaiting_;   // Likewise, once their replicas may have caught up.
  Signal more_to_settle_;
  size_t merges_left_ = 0;  // To the present reconcile. Unmerged replicas serve as well.
  bool tables_changed_ = false;
  bool tables_removed_ = false;
  bool disk_failing_ = false;
  bool sync_wanted_ = false;
  Epoch followed_trim_;
  WaitList changed_;
  Signal damage_found_;

  std::vector<ReplicaPtr> to_scrub_;
  Signal scrub_wanted_;
  Signal check_wanted_;

  std::shared_ptr<void> listening_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
