// What the zygote's children do once they are in the sandbox. Single-threaded.
#pragma once

#include "worker/pipe.h"

namespace chunkwise::worker {

// Runs jobs, until one leaves a trace or has used much memory.
void serve_as_driver(Pipe& node);

// Runs pieces until the node hangs up.
void serve_as_worker(Pipe& node, bool is_paged);

}  // namespace chunkwise::worker
