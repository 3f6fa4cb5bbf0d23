// A piece drops the displaced calls of a kBest sink while its own keys are plain. In the real run
// those calls also met other pieces' keys and the state at loop entry, which only the driver sees.
#pragma once

#include <span>

#include "cpython/convert.h"
#include "runtime/calls.h"

namespace chunkwise {

// As SinkOptions::is_stable.
bool is_stably_sorted(const Program& program, const Sink& sink);

// Whether a dropped call could have tied with another tuple and then failed to compare. `kept` is
// the whole pass's table, and `variables` are as they were at loop entry.
bool displaced_may_matter(const Program& program, const Sink& sink, const CallTable& kept,
                          std::span<const py::object> variables, Definitions& definitions);

}  // namespace chunkwise
