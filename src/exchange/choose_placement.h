// Chooses where a new table will lie: where its runs are, beside another table, or on as few nodes
// as its bytes need. Only a table that is to be spread needs a sample of its keys. For the node's
// thread only.
#pragma once

#include "exchange/router.h"

namespace chunkwise::exchange {

struct Neighbour {
  const Placement* placement = nullptr;
  uint64_t bytes = 0;
};

struct NodeShare {
  uint64_t least_bytes = 0;  // A node is not worth bringing in for less.
  uint64_t most_bytes = 0;   // Nor is it given more, only to save messages.
};

struct ChosenPlacement {
  Placement placement;      // No node has been sent any rows yet.
  std::vector<bool> stays;  // By run.
};

// `others` are tables of the job that the new one may lie beside, the best first.
// Throws kScratchLost.
Task<ChosenPlacement> choose_placement(Router& router, const Step& step,
                                       const GatherRequest& request,
                                       std::span<const Neighbour> others, NodeShare share);

}  // namespace chunkwise::exchange
