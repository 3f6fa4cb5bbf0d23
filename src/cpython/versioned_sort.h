// From 3.13 on, list.sort finds its runs in another way. That shows when the keys are not totally
// ordered, as with a NaN or with sets, and to a class that takes note of its comparisons.
#pragma once

#include <cstdint>

namespace chunkwise {

inline constexpr uint32_t kFirstPythonWithLongerRuns = 13;

// Whether list.sort, and so sorted(), makes the comparisons of that Python and later ones.
void sort_with_longer_runs(bool longer);

}  // namespace chunkwise
