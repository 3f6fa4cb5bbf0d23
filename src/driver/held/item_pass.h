// Passes over items that the driver has: see frontend/remote/spread.h. For the driver's thread
// only.
#pragma once

#include "driver/table_stream.h"
#include "frontend/remote/spread.h"

namespace chunkwise {

std::unique_ptr<Spreader> make_spreader(const StreamContext& context);

}  // namespace chunkwise
