// Passes over items that the driver has: see collections/demands/spread.h. For the driver's thread
// only.
#pragma once

#include "collections/demands/spread.h"
#include "driver/table_stream.h"

namespace chunkwise {

std::unique_ptr<Spreader> make_spreader(const StreamContext& context);

}  // namespace chunkwise
