// Whether a load's staged parts are still as safe as a plain write must be. They may have waited
// for long, while holders lost their disks or the cluster grew. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "cluster/state/state.h"

namespace chunkwise {

struct PartCheck {
  enum class Verdict : uint8_t {
    kSafe,
    kShort,  // Some part has too few copies in reach, for now.
    kLost,   // Every holder of some part has said that it lacks it.
  };

  Verdict verdict = Verdict::kSafe;
  Witnesses witnesses;          // The holders that answered.
  std::vector<NodeId> lacking;  // Those that a short part is waiting for.
};

// Asks every holder, and waits for no more of them than it needs.
Task<PartCheck> check_parts(Env& env, const ClusterView& view, PartsByHolders parts, Time deadline);

}  // namespace chunkwise
