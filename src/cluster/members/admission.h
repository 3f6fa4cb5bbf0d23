// Keeps a cluster from growing where its first node could never learn, after a reboot, that its
// disk is from before the growth. With one or two voters, only its seeds and fellow members can
// tell it that. For the node's thread only.
#pragma once

#include <functional>

#include "cluster/members/census.h"
#include "cluster/settings.h"
#include "log/member.h"

namespace chunkwise {

class Admission {
 public:
  // Gives the seeds that this node's next start will have.
  using Seeds = std::function<std::vector<Address>()>;

  // It refuses the question that every join starts with, and says what to do.
  Admission(Env& env, LogMember& member, const Layout& layout, const Census& census,
            const ClusterSettings& settings, Seeds seeds);

  void take_seeds_from(Seeds seeds) { seeds_ = std::move(seeds); }
  std::vector<Address> seeds() const { return seeds_(); }
  // For a node that has joined. Halts it if it has no seeds and is not alone.
  void require_seeds(const Layout& layout) const;

 private:
  void check(const Address& joiner) const;
  // Itself, and for a machine of several nodes all of its host.
  bool is_own(const Address& node) const;

  Env& env_;
  const LogMember& member_;
  const Layout& layout_;
  const Census& census_;
  const ClusterSettings& settings_;
  Seeds seeds_;
};

}  // namespace chunkwise
