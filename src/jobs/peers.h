// What this node has lately seen of the nodes that it gives work to. A slow answer proves nothing,
// since under load all answers are slow; so a node is given up on only when it also leaves a ping
// unanswered. All rounds share the pings. For the node's thread only.
#pragma once

#include <map>

#include "cluster/cluster_view.h"

namespace chunkwise::jobs {

class Peers {
 public:
  Peers(Env& env, const ClusterView& view, Duration silence_limit);

  // How often a round that is waiting should call `check`.
  Duration check_interval() const { return silence_limit_ / 8; }
  // Pings `node` unless it was heard from, or was first asked, a moment ago.
  void check(NodeId node, Time asked);

  void heard(NodeId node, double backlog_seconds);
  // Counts `node` as silent until it answers a ping.
  void lost(NodeId node);
  // It answers, but its replicas lag. Others are preferred for a while.
  void shun(NodeId node);

  bool is_silent(NodeId node) const;
  bool is_down(NodeId node) const;
  bool is_shunned(NodeId node) const;
  std::vector<NodeId> silent() const;
  // Seconds of work, for the nodes that are thought to have any.
  std::map<NodeId, double> backlogs() const;

  // Hedges against nodes that are only slow are limited to a small part of all requests.
  void earn_hedge();
  bool spend_hedge();

 private:
  struct Peer {
    Time heard;
    Time shunned_until;
    Time reported;
    double backlog_seconds = 0;
    bool silent = false;
    bool pinging = false;
  };

  void start_pinging(NodeId node);
  Task<> ping_until_heard(NodeId node);

  Env& env_;
  const ClusterView& view_;
  Duration silence_limit_;
  std::map<NodeId, Peer> peers_;
  double hedges_ = 1;
  TaskGroup tasks_{Priority::kUrgent};
  Service service_{env_.rpc(), Priority::kUrgent};
};

}  // namespace chunkwise::jobs
