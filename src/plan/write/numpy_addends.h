// Sums of NumPy's float64, int64 and bool, which folds know nothing of.
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

// Each such addend is logged as the plain number that it holds. A second sink keeps the first of
// each group, and gives the sum NumPy's type. `loop` has its sinks.
void separate_numpy_addends(Loop& loop);

}  // namespace chunkwise::analysis
