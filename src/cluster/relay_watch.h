// On the log's leader: what to do about cells whose delivery falls behind. If only a few do, their
// relays are slow, and other nodes take over. Otherwise, or if that has not helped, writes are too
// fast. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "cluster/lag_watch.h"

namespace chunkwise {

class RelayWatch {
 public:
  RelayWatch(const ClusterView& view, const ClusterSettings& settings);

  // For a new leader, which keeps the relays that its predecessor chose.
  void restart(Time now);
  void sample(Epoch epoch, Time now);
  void record(const NodeReport& report, Time heard);
  void judge(const Layout& layout, const Census& census, const std::set<NodeId>& suspects,
             Time now);

  // See Health.
  std::optional<CellId> late_cell() const { return late_cell_; }
  const std::set<NodeId>& relieved() const { return relieved_; }

 private:
  void keep_out(const NodeInfo& node, const Layout& layout);
  bool has_relieved_many(const std::vector<NodeId>& nodes) const;
  void relieve(CellId cell, const std::vector<NodeId>& nodes, const Census& census, Time now);

  const ClusterView& view_;
  const ClusterSettings& settings_;
  LagWatch slow_;
  LagWatch late_;
  Time started_;
  std::map<CellId, Time> last_relief_;
  std::set<NodeId> relieved_;
  std::optional<CellId> late_cell_;
};

}  // namespace chunkwise
