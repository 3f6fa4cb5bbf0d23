// What `trust-disks` does: it picks the log to go on from, has that log's members elect by plain
// majority, and waits until they serve. For the node's thread only.
#pragma once

#include "log/survey.h"

namespace chunkwise::raft {

// See LogClient::trust_disks.
Task<TrustedLog> trust_disks(Env& env, const LogSettings& settings,
                             std::function<Task<Survey>()> take_survey, std::vector<Address> gone,
                             Time deadline);

}  // namespace chunkwise::raft
