// `total += x if c else 0` adds floats and the int 0, and only a sum of floats alone is quick.
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

// Gives such zeros a sink of their own, which keeps the first of each group. Adding 0 can only make
// an entry, an int of a bool or 0.0 of -0.0, and once does that wherever it comes among the floats.
void separate_zero_addends(Loop& loop);

}  // namespace chunkwise::analysis
