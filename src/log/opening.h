// Reads a member's file as it starts. One that cannot be read now may be the only copy, and sound
// once the cause is mended. So it is given up only where the log can do without it, or on the
// operator's word. For the node's thread only.
#pragma once

#include "log/client.h"
#include "log/log_store.h"

namespace chunkwise::raft {

struct Opened {
  Start start;
  bool is_trusted = false;  // The operator has given up the file.
};

// While it waits, `trouble` says why. `client`, which may be set later, finds the other members.
Task<Opened> open_own_log(Env& env, const LogSettings& settings, LogClient* const& client,
                          std::string& trouble);

}  // namespace chunkwise::raft
