// Whether a function's source shows that it computes its result from its arguments and constants,
// and does nothing else. A cache around such a function may be left out.
#pragma once

#include "frontend/source/syntax.h"

namespace chunkwise {

bool is_pure_function(const Node& function);

// Whether the function does the same for all equal values of the parameter, such as 1 and 1.0.
bool only_compares(const Node& function, const std::string& parameter);

}  // namespace chunkwise
