// Runs a loop that cannot be split, and that goes through much of a held collection, as native code
// in the driver: a depth-first search, say. The collection's rows never become Python's objects.
// For the driver's thread only.
#pragma once

#include "frontend/lower/lower.h"
#include "pass/stream_context.h"

namespace chunkwise {

// Runs all the turns that remain, or returns false having changed nothing. About `turns` are
// expected, which must make it worth reading all that the loop uses.
bool run_solo(const StreamContext& context, const Nest& nest, const RestOfLoop& rest,
              uint64_t turns);

}  // namespace chunkwise
