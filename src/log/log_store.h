// Reads and writes a member's file and mark. For the node's thread only.
#pragma once

#include "io/env.h"
#include "log/recovery.h"

namespace chunkwise::raft {

// Throws kInvalidInput for a file of another cluster or format version.
Task<Start> load(Env& env);

// Syncs `write`, then stores `mark`. Throws kDiskFailure.
Task<> store(Env& env, Write write, Mark mark);

}  // namespace chunkwise::raft
