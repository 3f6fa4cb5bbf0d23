// How far the copies of ranges are durable, by what the census has heard. There may be hundreds of
// times as many ranges as nodes, so it looks only at nodes, at sets of holders, and at ranges that
// are behind or have changed. It lasts until the state or the census changes.
#pragma once

#include "cluster/members/census.h"
#include "cluster/settings.h"
#include "cluster/state/state.h"

namespace chunkwise {

class SyncedCopies {
 public:
  SyncedCopies(const ClusterState& state, const Census& census, const ClusterSettings& settings,
               Time now)
      : state_(state), layout_(state.layout()), census_(census), settings_(settings), now_(now) {}

  // Null if the node is silent, or has yet to report.
  const NodeReport* live_report(NodeId node) const;
  // For each node that has other copies than those of `apart`, or is up and may be making one: an
  // epoch through which they are all synced.
  std::map<NodeId, Epoch> by_node(const std::set<RangeId>& apart) const;
  // Through which all its copies are synced. Those of `laggards` count only if they are needed.
  Epoch of_range(const Range& range, const std::set<NodeId>& laggards) const;
  // The ranges that need some copy of `laggards`.
  std::vector<const Range*> resting_on(const std::set<NodeId>& laggards) const;

 private:
  Epoch of_copy(const Range& range, const Holder& holder) const;
  Epoch least_of_gone(const NodeReport& report) const;
  bool are_enough(std::span<const NodeId> counted, std::span<const NodeId> holders) const;

  const ClusterState& state_;
  const Layout& layout_;
  const Census& census_;
  const ClusterSettings& settings_;
  Time now_;
  mutable std::map<NodeId, Epoch> gone_by_node_;
};

}  // namespace chunkwise
