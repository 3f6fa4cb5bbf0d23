// Tells from the nodes' reports whether delivery to some cell is falling behind the log. It looks
// only for what fewer writes would cure: most of a cell moving on, but late. The log's leader keeps
// it. For the node's thread only.
#pragma once

#include <deque>
#include <set>

#include "cluster/census.h"
#include "cluster/settings.h"

namespace chunkwise {

class LagWatch {
 public:
  LagWatch(const ClusterSettings& settings, Duration tolerated)
      : settings_(settings), tolerated_(tolerated) {}

  // How far the log has got. Call it a few times a second.
  void sample(Epoch epoch, Time now);
  void record(const NodeReport& report, Time heard);
  // The cells in which most live nodes, and at least two, are late.
  std::vector<CellId> late_cells(const Layout& layout, const std::set<NodeId>& suspects, Time now);

 private:
  struct Progress {
    Epoch epoch;
    Time late_until;
  };

  const ClusterSettings& settings_;
  Duration tolerated_;
  std::deque<std::pair<Time, Epoch>> samples_;
  std::map<NodeId, Progress> progress_;
};

}  // namespace chunkwise
