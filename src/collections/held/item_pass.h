// Passes over items that the driver has: see collections/demands/spread.h. For the driver's thread
// only.
#pragma once

#include "collections/demands/spread.h"
#include "pass/stream_context.h"

namespace chunkwise {

std::unique_ptr<Spreader> make_spreader(const StreamContext& context);

}  // namespace chunkwise
