// How a member asks other nodes what they know of the log; see testimony.h. For the node's thread
// only.
#pragma once

#include "io/env.h"
#include "log/raft.h"

namespace chunkwise::raft {

// Whether any of those that answer has heard of a log.
Task<bool> is_known_to_any(Env& env, std::vector<Address> nodes, const LogSettings& settings);

// Until the member is no longer in doubt. `work` is notified after each answer.
Task<> call_witnesses(Env& env, Raft& raft, const LogSettings& settings, Signal& work);

}  // namespace chunkwise::raft
