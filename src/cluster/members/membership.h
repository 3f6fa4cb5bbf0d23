// Joins this node to the cluster under a new incarnation, and gives its view a first layout. For
// the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/log_route.h"
#include "cluster/members/sponsors.h"

namespace chunkwise {

class Membership {
 public:
  struct Neighbours {
    LogClient& log;
    const LogMember& member;
    MemberLink& members;
    LogRoute& route;
    PeerHealth& health;
    ClusterClient& client;
    ClusterView& view;
  };

  Membership(Env& env, Neighbours neighbours, const ClusterSettings& settings)
      : env_(env), node_(neighbours), settings_(settings) {}

  // These try until they succeed. `held` are the stamps of the node's stored data. It halts, before
  // it joins, if the log lacks one.
  Task<> join(std::vector<Stamp> held = {});
  // Replaces the view's layout with a newer one, for a node that is behind the trim epoch.
  Task<> reload_layout(Epoch at_least);

  // Why the log turned its last attempt away, if it did.
  const std::string& refusal() const { return refusal_; }

  // Joins again whenever the node finds that it was given up for dead, unless it was drained.
  // It also tells the log when the node's software changes.
  Task<> stay_joined();

 private:
  Task<Epoch> try_join(std::span<const Stamp> held);
  Task<> describe_software(NodeInfo known);
  Task<> join_by(Address sponsor, std::span<const Stamp> held);
  Task<> require_history(std::span<const Stamp> held, Time deadline);
  Task<> adopt(WholeLayout whole);

  Env& env_;
  Neighbours node_;
  const ClusterSettings& settings_;
  std::string refusal_;
  Sponsors sponsors_{env_, node_.view, node_.log, node_.health, settings_};
};

}  // namespace chunkwise
