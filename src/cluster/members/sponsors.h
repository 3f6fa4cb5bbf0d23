// Keeps a crowd of starting nodes away from the log. A node first asks any node that it knows for a
// sponsor. The first few get none, and call the log themselves. Each later one is given an earlier
// one, which joins first, and then passes on its calls and gives it the layout.
//
// Invariant: a sponsor's address hashes lower than its guest's, so nobody waits in a circle.
// For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "cluster/members/peer_health.h"
#include "cluster/settings.h"
#include "log/client.h"

namespace chunkwise {

class Sponsors {
 public:
  Sponsors(Env& env, ClusterView& view, const LogClient& log, PeerHealth& health,
           const ClusterSettings& settings);

  // A node that has joined and will help, or none if this one should call the log. Throws if
  // the sponsor does not join in time.
  Task<Address> find_sponsor();
  Task<WholeLayout> read_layout(Address sponsor, Epoch at_least);

 private:
  struct AskForSponsor;
  struct AwaitJoined;
  struct ReadView;
  struct Guest {
    Address address;
    int depth = 0;  // How many sponsors must join before it.
  };

  Task<Address> ask_around();
  Address assign(const Address& guest, const Address& failed);

  Env& env_;
  ClusterView& view_;
  const LogClient& log_;
  PeerHealth& health_;
  size_t few_guests_;  // So many of a crowd get no sponsor from this node.
  Address last_sponsor_;
  std::map<uint64_t, Guest> guests_;  // Of the present crowd, by their hashes.
  Time last_guest_;
  Service service_;
};

}  // namespace chunkwise
