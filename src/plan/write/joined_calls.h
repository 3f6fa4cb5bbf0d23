// Statements such as `if k in seen: ...` and then `seen.add(k)` are logged one by one. Where they
// use the same key they become one call, so a record makes one row where it made two.
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

// Only the sinks from `first` on are joined, and only at keys of the `logged` variables. Two of
// those that are `unfolded` count as one.
void join_calls(Loop& loop, SinkIndex first, const IndexSet& logged, const IndexSet& unfolded);

}  // namespace chunkwise::analysis
