// Peers that have lately kept this node waiting. It knows sooner than the cluster's suspects do,
// so one slow node costs one wait rather than one for every request. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"

namespace chunkwise {

class SlowNodes {
 public:
  SlowNodes(Env& env, const ClusterView& view) : env_(env), view_(view) {}

  void add(NodeId node) { until_[node] = env_.now() + 3s; }
  void remove(NodeId node) { until_.erase(node); }

  // How long peers have lately taken to store a chunk. When all take long, the cause is here or
  // everywhere, and sending to more of them only adds to it.
  Duration usual_wait() const { return usual_wait_; }
  void note_wait(Duration wait) { usual_wait_ += (wait - usual_wait_) / 8; }

  // 0 for a node in good standing; higher is worse.
  int rank(NodeId node) const {
    if (view_.is_suspect(node)) return 2;
    auto found = until_.find(node);
    return found != until_.end() && env_.now() < found->second ? 1 : 0;
  }

 private:
  Env& env_;
  const ClusterView& view_;
  std::map<NodeId, Time> until_;
  Duration usual_wait_{};
};

}  // namespace chunkwise
