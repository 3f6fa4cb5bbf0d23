// Whether the nodes that this one gives work to answer, through PeerHealth. For the node's thread
// only.
#pragma once

#include "cluster/members/peer_health.h"

namespace chunkwise::jobs {

class Peers {
 public:
  Peers(Env& env, const ClusterView& view, PeerHealth& health, Duration silence_limit)
      : env_(env), view_(view), health_(health), silence_limit_(silence_limit) {}

  // How often a round that is waiting should call `check`.
  Duration check_interval() const { return silence_limit_ / 8; }
  // Pings `node` unless it was heard from, or was first asked, a moment ago.
  void check(NodeId node, Time asked);

  void heard(NodeId node);
  // Counts `node` as silent until it answers a ping.
  void lost(NodeId node);
  // It answers, but its replicas lag. Others are preferred for a while.
  void shun(NodeId node) { health_.shun(node); }

  bool is_silent(NodeId node) const { return health_.is_silent(node); }
  bool is_down(NodeId node) const { return health_.state(node) >= PeerState::kSilent; }
  bool is_shunned(NodeId node) const { return health_.state(node) == PeerState::kShunned; }
  std::vector<NodeId> silent() const { return health_.silent(); }

  // Hedges against nodes that are only slow are limited to a small part of all requests.
  void earn_hedge();
  bool spend_hedge();

 private:
  Env& env_;
  const ClusterView& view_;
  PeerHealth& health_;
  Duration silence_limit_;
  double hedges_ = 1;
};

}  // namespace chunkwise::jobs
