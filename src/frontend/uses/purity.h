// Whether a function's source shows that it computes its result from its arguments and constants,
// and does nothing else. A cache around such a function may be left out.
#pragma once

#include "frontend/source/syntax.h"

namespace chunkwise {

bool is_pure_function(const Node& function);

}  // namespace chunkwise
