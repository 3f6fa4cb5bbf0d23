// The tree down which one slice of a broadcast comes. Its root is in the driver's cell, its trunk
// has one node in each cell, all in one seat, and the rest of each cell hangs from that node. Each
// slice has other inner nodes, its *mirrors*. For the node's thread only.
#pragma once

#include "exchange/router.h"

namespace chunkwise::exchange {

// On the driver's node. Keeps the trees to the cells and seats of these nodes.
void fit_to_readers(Broadcast& broadcast, const Router& router, const std::set<NodeId>& readers);

// The mirrors through which this node gets the slice, from the root down. It may be among them.
std::vector<NodeId> mirrors_above(const Router& router, const Inventory& job,
                                  const Broadcast& broadcast, uint64_t slice);

}  // namespace chunkwise::exchange
