// Finds a placement that leaves most of a table's runs where they were written. There is one if
// their keys hardly overlap, as when each comes from its own stretch of a table with the
// same leading key. Pure.
#pragma once

#include "exchange/placement.h"

namespace chunkwise::exchange {

struct InPlace {
  std::vector<NodeId> nodes;  // As in a Placement.
  std::vector<Key> cuts;
  std::vector<bool> stays;  // By run: all its rows belong to its own node.
};

// `wanted` is the number of nodes that the table would otherwise be spread over. None if the table
// would be much more uneven, or much more scattered, than it would be then. Where it can, it cuts
// where one of `others` does, so that joining them moves nothing.
std::optional<InPlace> find_in_place(const GatherRequest& request, size_t wanted,
                                     std::span<const Placement* const> others = {});

// A key of one of the request's runs, once `distance` is added to its position.
Key moved(const GatherRequest& request, Key key, int64_t distance);

}  // namespace chunkwise::exchange
