// Replays an effect log on real objects, by running each call's handler in the log's order.
#pragma once

#include "cpython/interpreter.h"
#include "runtime/link.h"

namespace chunkwise {

// `interpreter` runs `program` with `definitions`. Throws PassFailed, and what a handler throws.
void replay(const Program& program, std::span<const CallTable> calls, Interpreter& interpreter,
            Definitions& definitions);

// What a replay of `calls` costs, in calls of a handler.
uint64_t replay_work(std::span<const CallTable> calls);

}  // namespace chunkwise
