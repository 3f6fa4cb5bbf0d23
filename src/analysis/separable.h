// Whether a loop may be run later, and for a few leading keys at a time.
#pragma once

#include <vector>

#include "analysis/plan.h"

namespace chunkwise {

// The dicts and sets that the loop builds, if that is all it does; else none. They are empty at
// entry, each entry depends only on the records with its leading key, and the loop cannot raise.
std::vector<VariableIndex> find_separable(const LoweredLoop& loop);

}  // namespace chunkwise
