// Hashes fall evenly, apart from those of hot keys, and each run names a few of its own. So a table
// with a hashed key can be placed without asking any node. Pure.
#pragma once

#include "base/scratch.h"
#include "rows/deal.h"

namespace chunkwise::exchange {

// What a sample of the rows would be, for dividing them among `owners`. Empty if a true one is
// needed: the key is not hashed, the runs say too little, or a cut should fall inside a hot key.
rows::Sample foresee_hashes(const GatherRequest& request, size_t owners);

}  // namespace chunkwise::exchange
