// Reads and writes a member's file and mark. For the node's thread only.
#pragma once

#include "io/env.h"
#include "log/recovery.h"

namespace chunkwise::raft {

// Throws kInvalidInput for a file of another cluster or format version.
Task<Start> load(Env& env);

// Syncs `write`, then stores `mark`. It sets `file_size` at once. Throws kDiskFailure.
Task<> store(Env& env, Write write, Mark mark, uint64_t& file_size);

// Whether the file ends there, after all the writes that have been begun.
Task<bool> has_size(Env& env, uint64_t file_size);

}  // namespace chunkwise::raft
