// How far a driver or worker may grow until its node has looked at it again. At each tick of its
// own processor time, a process that is past its allowance waits for the next. So a node that is
// late, or whose order to kill is, costs time and no memory. It relies on the process's good will:
// the kernel's limit (sandbox.h) is for one that has been taken over.
//
// The allowance is passed as the process's RLIMIT_RSS, which Linux keeps, hands down to children
// and otherwise ignores. That takes no descriptor or mapping, and the sandbox lets no job set it.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "worker/messages.h"

namespace chunkwise::worker {

// For the node. It replaces the process's last allowance if `look` is another.
void allow_growth(pid_t pid, uint64_t bytes, uint64_t look);

// Before the process enters its sandbox.
void keep_to_allowance(Role role);
// After each reset.
void count_growth_from_now(Role role);

}  // namespace chunkwise::worker
