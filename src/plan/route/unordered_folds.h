// Folds for a stage whose rows are out of the loop's order. A fold's calls that matter can often be
// picked by their positions, in any order, so that the log need not be sorted first.
#pragma once

#include "plan/write/sinks.h"

namespace chunkwise::analysis {

// As split_off, but code is logged unless `reorder` can stand in for its folds.
Split split_unordered(const Loop& loop, const Inference& inference, const IndexSet& state);

// Replaces each folded sink from `first` on, whose calls end in their positions, by sinks that keep
// the same calls in whatever order they come. Returns those.
std::vector<SinkIndex> reorder(Loop& loop, SinkIndex first);

}  // namespace chunkwise::analysis
