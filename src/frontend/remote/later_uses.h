// Guesses, from the running functions' source, at what the job will do. They only choose between
// ways that are all right. For the driver's thread only.
#pragma once

#include "frontend/remote/remote.h"

namespace chunkwise {

// Whether its loops may be left without an exception.
bool may_end_early(const Nest& nest);

// Whether a stand-in of `entries` has another use than the one that is running. That is by the
// loops of `nest`, if it has any.
bool seems_used_again(const Remote& entries, const Nest& nest);

}  // namespace chunkwise
