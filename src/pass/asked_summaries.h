// How a pass treats the sinks that fold lists into summaries. For the driver's thread only.
#pragma once

#include <span>

#include "plan/plan.h"
#include "runtime/collector.h"

namespace chunkwise {

// Such a log never leaves the pieces as rows.
bool is_summarised(const Program& program, const Log& log);

// Gives those sinks the running job's request, and a limit on their size.
void ask_for_summaries(const Program& program, std::span<SinkOptions> options);

}  // namespace chunkwise
