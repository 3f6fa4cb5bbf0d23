// Merges neighbouring results on their way back. For the node's thread only.
#pragma once

#include "jobs/context.h"

namespace chunkwise::jobs {

// Joins the `tiles` (in key order) that have none of the round's keys between them, if it asks.
Task<std::vector<catalog::Tile>> merge_neighbours(Context& context, const Order& order,
                                                  std::vector<catalog::Tile> tiles);

}  // namespace chunkwise::jobs
