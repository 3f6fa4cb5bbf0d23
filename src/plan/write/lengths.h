// Leaves a held list, set or dict encoded if only its length is wanted.
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

// Where nothing else can be in its register, an int takes its place, which a log can then carry.
// Says whether there was one.
bool take_lengths(Loop& loop);

// A range of the same length takes its place. So this comes after all other analysis.
void measure_boxes(Loop& loop);

}  // namespace chunkwise::analysis
