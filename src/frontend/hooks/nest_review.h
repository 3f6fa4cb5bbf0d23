// Gives up the models that take items or sort keys ahead of their turn, unless the lowering shows
// that nothing could tell. For the driver's thread only.
#pragma once

#include "frontend/lower/lower.h"
#include "plan/plan.h"

namespace chunkwise {

// To be told of each nest before it is run or read; `loop` and `plan` are null if it was not
// lowered.
void review_nest(const Nest& nest, const LiveLoop* loop, const Plan* plan);

// Whether, since the last call, the model `to_numbers` has read `data`, and that changed nothing.
bool was_read_quietly(py::handle data);

}  // namespace chunkwise
