// Joins this node to the cluster under a new incarnation, and gives its view a first layout. For
// the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/member_link.h"
#include "cluster/settings.h"

namespace chunkwise {

class Membership {
 public:
  Membership(Env& env, LogClient& log, MemberLink& members, ClusterClient& client,
             ClusterView& view, const ClusterSettings& settings)
      : env_(env),
        log_(log),
        members_(members),
        client_(client),
        view_(view),
        settings_(settings) {}

  // These try until they succeed.
  Task<> join();
  // Replaces the view's layout with a newer one, for a node that is behind the trim epoch.
  Task<> reload_layout(Epoch at_least);

  // Joins again whenever the node finds that it was given up for dead, unless it was drained.
  Task<> stay_joined();

 private:
  Task<Epoch> try_join();

  Env& env_;
  LogClient& log_;
  MemberLink& members_;
  ClusterClient& client_;
  ClusterView& view_;
  const ClusterSettings& settings_;
};

}  // namespace chunkwise
