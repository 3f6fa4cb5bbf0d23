// One gather, on the driver's node: it chooses where a new table will lie, and has its rows sent
// there. That takes up to three steps, each of which ends everywhere before the next begins: sample
// the runs, and the two hops (hops.h). Runs that lie where they belong take none. For the node's
// thread only.
#pragma once

#include <set>

#include "exchange/hops.h"

namespace chunkwise::exchange {

class Gathering {
 public:
  // `others` are tables of the job that the new one may lie beside, the best first. Each node that
  // is given anything is added to `involved`. A node is not worth bringing in for less than
  // `least_bytes`.
  Gathering(Env& env, const ClusterView& view, Courier& courier, Step step, GatherRequest request,
            std::vector<const Placement*> others, std::set<NodeId>& involved, uint64_t least_bytes);

  // No node has sorted its rows yet. Throws kScratchLost if a node that it needs is lost.
  Task<Placement> run();

 private:
  std::vector<NodeId> choose_nodes(uint64_t least_bytes) const;
  Task<> choose_placement();
  Task<rows::Sample> sample_and_collect();
  bool lie_beside(const Placement& other, const rows::Sample& sample);
  Task<> move_rows();
  Task<Dealt> deal(std::vector<Letter<Deal>> letters);

  Env& env_;
  const ClusterView& view_;
  Courier& courier_;
  const Step step_;
  GatherRequest request_;
  const std::vector<const Placement*> others_;
  std::set<NodeId>& involved_;
  Hops hops_{view_, courier_, step_.inventory};
  Placement placement_;
  std::map<NodeId, Input> inputs_;  // What may have to move.
};

}  // namespace chunkwise::exchange
