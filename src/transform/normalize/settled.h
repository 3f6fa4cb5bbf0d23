// A dict that only gains entries, as a walk's distances do. What it has at loop entry never
// changes, so lookups of that can read a copy, and need not wait for the entries that the loop
// adds.
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

// Sends the subscripts of such dicts to copies, and says whether there were any. One that misses
// there raises, which leaves its record to the driver.
bool read_settled_entries(Loop& loop);

}  // namespace chunkwise::analysis
