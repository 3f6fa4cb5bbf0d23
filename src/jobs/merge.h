// Merges neighbouring results on their way back. For the node's thread only.
#pragma once

#include "jobs/withheld.h"

namespace chunkwise::jobs {

// Joins the `tiles` (in key order) that have none of the round's keys between them, if it asks.
// What the next round alone needs may be left with `keeper`.
Task<std::vector<catalog::Tile>> merge_neighbours(Context& context, const Order& order,
                                                  std::vector<catalog::Tile> tiles,
                                                  WithheldResults* keeper = nullptr);

}  // namespace chunkwise::jobs
