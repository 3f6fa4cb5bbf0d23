// How a pass treats the sinks that fold lists into summaries. For the driver's thread only.
#pragma once

#include <span>

#include "plan/plan.h"
#include "runtime/collector.h"

namespace chunkwise {

// Gives them the running job's request, and a limit on their size.
void ask_for_summaries(const Program& program, std::span<SinkOptions> options);

}  // namespace chunkwise
