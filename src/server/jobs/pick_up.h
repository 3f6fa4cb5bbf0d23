// Several nodes may have a submitted job's result, and a drained one stays until it has been picked
// up from any of them. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "jobs/checkpoint/manifest.h"
#include "server/jobs/job_calls.h"

namespace chunkwise {

inline constexpr uint64_t kEndOfReply = UINT64_MAX;

// Reads the empty last part of the result on every node that may have it. One that misses this
// hears again when it next exchanges a copy with one that knows, or sends it news of the job.
inline void announce_pick_up(Env& env, const ClusterView& view, JobId job) {
  for (const NodeId node : jobs::nodes_near(job, view.layout(), jobs::kNodesSearched)) {
    env.rpc().notify(view.address_of(node), ReadReply{{.job = job, .admin = true}, kEndOfReply});
  }
}

}  // namespace chunkwise
