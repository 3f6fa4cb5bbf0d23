// Copies of small runs ride on a round's answers, to the head or on to the driver's node. Their
// table is then gathered from those few nodes, and costs the writers no message. A writer keeps its
// own, which count if the copy's node is gone. For the node's thread only.
#pragma once

#include "jobs/context.h"

namespace chunkwise::jobs {

// All the runs of these pieces, or none if they are too large.
std::vector<SmallRuns> copy_small_runs(Context& context, const Round& round,
                                       const std::map<Key, catalog::CopiedRuns>& pieces);

bool are_small(const std::vector<SmallRuns>& all);

// Keeps the answer's runs on this node, and names them among its copies instead.
Task<> keep_small_runs(Context& context, const Round& round, Answer& answer);

}  // namespace chunkwise::jobs
