// What the zygote's children do. Single-threaded.
#pragma once

#include <functional>

#include "worker/messages.h"
#include "worker/pipe.h"

namespace chunkwise::worker {

// Enters the sandbox, so a child calls it before it takes anything that a user has sent. In a
// shared child it returns again after each reset.
using Confine = std::function<void()>;

// Runs jobs, until the node hangs up or one must start again elsewhere.
void serve_as_driver(Pipe& node, const Fork& order, const Confine& confine);

// Runs pieces until the node hangs up.
void serve_as_worker(Pipe& node, const Fork& order, const Confine& confine);

}  // namespace chunkwise::worker
