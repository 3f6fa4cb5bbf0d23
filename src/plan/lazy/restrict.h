// Loops that do a part of another loop's work. Its variables keep their indexes. Each result is
// none unless the part is shown to stand by itself.
#pragma once

#include "plan/lazy/results.h"

namespace chunkwise {

// In these three, `lazy` are variables for which find_results holds.

// Leaves those variables empty. It does all else, and raises wherever the loop would.
std::optional<LoweredLoop> without_results(const LoweredLoop& loop, const analysis::IndexSet& lazy);

// Only fills those variables, for a loop that is known not to raise.
LoweredLoop only_results(const LoweredLoop& loop, const analysis::IndexSet& lazy);

// Gives those dicts and sets only their entries at the members of a set, which is to be the value
// of its last variable. It raises wherever the loop would, and perhaps elsewhere.
std::optional<LoweredLoop> at_keys(const LoweredLoop& loop, const analysis::IndexSet& lazy);

// For a loop that only looks into the held variables `searched`. It gathers at least the keys that
// are looked up, as the keys of a dict in its last variable.
std::optional<LoweredLoop> keys_looked_up(const LoweredLoop& loop,
                                          const analysis::IndexSet& searched);

}  // namespace chunkwise
