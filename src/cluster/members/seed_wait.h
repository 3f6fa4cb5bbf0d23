// Keeps a new cluster empty until its seeds have had their say. A first machine that was set up
// again looks like a new cluster's founder, and only a seed can know of the real one. The founder's
// machine was set up again as a whole, so its other nodes know no more. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "cluster/members/admission.h"

namespace chunkwise {

class SeedWait {
 public:
  SeedWait(Env& env, const ClusterView& view, const Admission& admission,
           const ClusterSettings& settings);

  // Comes before a client's change. Throws kUnavailable, with what to do.
  Task<> wait(Time deadline);

 private:
  struct AskFounder;

  // All three say why the cluster takes no change yet, and nothing once it does.
  Task<std::string> reason();
  Task<std::string> own_reason();
  std::string judge(const std::vector<Address>& seeds) const;
  Task<> identify(Address seed);

  Env& env_;
  const ClusterView& view_;
  const Admission& admission_;
  const ClusterSettings& settings_;
  std::map<Address, Address> names_;  // What each seed that has answered calls itself.
  Service service_;
};

}  // namespace chunkwise
