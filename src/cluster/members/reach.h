// Whether this node can reach the others. Its heartbeats may get to the leader though it can fetch
// from nobody else. It pings a few peers, and only while it has some reason for doubt. For the
// node's thread only.
#pragma once

#include "cluster/members/peer_health.h"

namespace chunkwise {

class PeerReach {
 public:
  PeerReach(Env& env, const ClusterView& view, PeerHealth& health, const ClusterSettings& settings);

  // As when it lacks a copy.
  void doubt() { has_doubt_ = true; }
  // For rehome_after, most of the peers that the leader hears have not answered it.
  bool is_cut_off() const {
    return failing_since_ && env_.now() - *failing_since_ >= settings_.rehome_after;
  }

 private:
  Task<> watch_forever();
  Task<bool> reaches_enough();

  Env& env_;
  const ClusterView& view_;
  PeerHealth& health_;
  const ClusterSettings& settings_;
  bool has_doubt_ = false;
  std::optional<Time> failing_since_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
