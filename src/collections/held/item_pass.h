// Passes over items that the driver has: see frontend/demands/spread.h. For the driver's thread
// only.
#pragma once

#include "frontend/demands/spread.h"
#include "pass/stream_context.h"

namespace chunkwise {

std::unique_ptr<Spreader> make_spreader(const StreamContext& context);

}  // namespace chunkwise
