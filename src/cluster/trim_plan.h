// How far the log may be trimmed, by what the census has heard. A pure function.
#pragma once

#include "cluster/census.h"
#include "cluster/settings.h"
#include "cluster/state.h"

namespace chunkwise {

// None if there is nothing to gain. A range counts as stuck only when it has lost a copy and is
// about to stop all writes; the caller must then fill in what is kept for it.
std::optional<Trim> plan_trim(const ClusterState& state, const Census& census,
                              const ClusterSettings& settings, Time now);

}  // namespace chunkwise
