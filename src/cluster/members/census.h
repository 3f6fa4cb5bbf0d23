// What the log's leader has heard from the cells: who is alive, how big ranges are and what has
// been synced. None of it is in the log, and a new leader starts afresh. For the node's thread
// only.
#pragma once

#include <memory>
#include <optional>

#include "cluster/layout.h"
#include "io/clock.h"

namespace chunkwise {

// Only for a replica that is whole, and follows the log or is held back only by its disk.
struct ReplicaReport {
  RangeId range;
  uint64_t bytes = 0;
  double read_seconds = 0;  // That jobs have spent on it, since the node started or was given it.

  CW_FIELDS(range, bytes, read_seconds)
};

// A node has synced every chunk that named it as a holder, of those that committed in these epochs.
struct Vouched {
  Epoch after;
  Epoch through;
  uint64_t losses = 0;  // How often it has found a copy damaged, which voids its earlier word.

  CW_FIELDS(after, through, losses)
};

struct NodeReport {
  NodeId node;
  Incarnation incarnation;
  Epoch epoch;  // Of the node's view.
  // All that the view gives it, and all that it is copying, is durable this far.
  Epoch synced;
  bool disk_failing = false;            // Its disk is full or failing: give it nothing new.
  std::vector<ReplicaReport> replicas;  // By rising range.
  // Ranges that `synced` leaves out, with their own epochs: they are missing, parked, cannot be
  // synced, or wait for a chunk that no holder supplies.
  std::map<RangeId, Epoch> behind;
  Vouched chunks;
  bool has_all = false;  // Every range that the view gives it is in `replicas`.
  bool may_leave =
      false;  // It is drained, has no jobs or results that anybody wants, and takes none.
  bool awaits_trim = false;  // Its part in a purge does, or a change that it was asked for.
  bool cut_off = false;      // See Reach.
  // On its way to the leader, `replicas` may have only what has changed since version `since`.
  uint64_t version = 0;
  uint64_t since = 0;
  std::vector<RangeId> gone;

  CW_FIELDS(node, incarnation, epoch, synced, disk_failing, replicas, behind, chunks, has_all,
            may_leave, awaits_trim, cut_off, version, since, gone)
};

class Census {
 public:
  // Forgets everything. Every node counts as heard from now.
  void restart(Time now);
  // Gives the version of the node's replicas that it then has, or 0.
  uint64_t record(NodeReport report, Time heard);
  // Starts the clock for nodes that joined and have not reported, and forgets removed ones.
  void follow(const Layout& layout, Time now);

  // Since any relay last heard from the node.
  Duration silence(NodeId node, Time now) const;
  // The same, to judge whether it is gone. For a node that has yet to report, it starts again
  // whenever another first does, as they do for a long while after a large cluster's power cut.
  Duration absence(NodeId node, Time now) const;
  // Null unless this incarnation of the node has reported.
  const NodeReport* report(const NodeInfo& node) const;
  // Whether it last said that its disk is full, hung or broken.
  bool is_failing(const NodeInfo& node) const;
  // Null unless the node has reported a whole copy of the range.
  const ReplicaReport* find(const NodeInfo& node, RangeId range) const;
  // Whether the node has reported a whole copy of the range.
  bool holds(const NodeInfo& node, RangeId range) const;
  // The same, but a report that is older than the range counts if the node then lacked nothing:
  // splits and merges keep copies whole, and a move follows its copying.
  bool is_presumed_to_hold(const NodeInfo& node, const Range& range) const;
  // The largest size that a holder has reported since the table's last load. None if none has.
  std::optional<uint64_t> bytes(const Layout& layout, const Range& range) const;

 private:
  struct Entry {
    Time heard;
    std::shared_ptr<const NodeReport> report;  // So a census is cheap to copy.
  };

  Time started_;
  Time last_arrival_;
  std::map<NodeId, Entry> entries_;
};

}  // namespace chunkwise
