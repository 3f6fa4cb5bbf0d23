// Lowers the loops of a piece of source without a table, for tests of the later stages.
#pragma once

#include <string>
#include <vector>

#include "plan/plan.h"

namespace chunkwise {

// Calls `function(table, **parameters)` on an empty table, and returns each loop that it reaches,
// in order, up to its first exception. `parameters` is a Python expression for a dict. Throws
// kInvalidInput if the source does not run, and kRefused if a loop cannot be lowered.
std::vector<LoweredLoop> lower_source(const std::string& source, const std::string& function,
                                      const std::string& parameters, const Schema& schema);

}  // namespace chunkwise
