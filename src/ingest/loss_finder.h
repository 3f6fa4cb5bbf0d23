// On the log's leader: finds keys that have no copy in reach. The census only suggests where to
// look. Keys count as lost on a holder's own word, which is that it lacks them, or that its replica
// waits for a chunk which that chunk's holders lack. A node that does not answer may have a copy.
// For the node's thread only.
#pragma once

#include "cluster/members/overseer.h"

namespace chunkwise {

struct RangeLoss {
  RangeId range;
  Epoch version;
  KeySet keys;                  // No node that answered has them.
  Witnesses witnesses;          // All the nodes that should have them, or a chunk that they need,
  std::set<NodeId> silent;      // and those of them that did not answer.
  std::set<NodeId> remains_on;  // See Shortfall.
  Epoch older;  // If any, a node has their records as of this epoch, and lacks only later writes.
  bool is_confirmed = false;  // Some node has said that its copy is gone.
  std::set<NodeId> parts_on;  // They have chunks for it which none of those chunks' holders has.

  CW_FIELDS(range, version, keys, witnesses, silent, remains_on, older, is_confirmed, parts_on)
};

// To the leader, which asks all the table's holders. Anyone else throws kUnreachable.
struct FindLosses {
  static constexpr std::string_view kMethod = "ingest.find_losses";
  static constexpr Duration kLongest = 8s;
  using Reply = std::vector<RangeLoss>;  // In key order.

  TableId table;

  CW_FIELDS(table)
};

// Gives up the losses, whose silent nodes must be among `gone`.
GiveUpRanges plan_giving_up(const ClusterView& view, TableId table,
                            std::span<const RangeLoss> losses, const std::set<NodeId>& gone);

class LossFinder {
 public:
  // It keeps `overseer` told of the lost ranges.
  LossFinder(Env& env, const LogMember& member, const ClusterState& state, const ClusterView& view,
             Overseer& overseer, const ClusterSettings& settings);

 private:
  Task<> watch_forever();
  std::vector<Range> doubtful_ranges() const;
  Task<std::vector<RangeLoss>> on_find(TableId table);

  Env& env_;
  const LogMember& member_;
  const ClusterState& state_;
  const ClusterView& view_;
  Overseer& overseer_;
  const ClusterSettings& settings_;
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
