// Chooses where a new table will lie: where its runs are, beside another table, or on as few nodes
// as its bytes need. Only a table that is spread in the order of its keys, or has a hot one, needs
// a sample of them. For the node's thread only.
#pragma once

#include "exchange/router.h"

namespace chunkwise::exchange {

struct Neighbour {
  const Placement* placement = nullptr;
  uint64_t bytes = 0;
};

// Where a sample put one of the job's tables, which may since have been dropped. An iteration makes
// tables like it again and again.
struct Precedent {
  Placement placement;
  uint64_t rows = 0;
  std::optional<ScratchId> beside;
};

struct NodeShare {
  uint64_t least_bytes = 0;  // A node is not worth bringing in for less.
  uint64_t most_bytes = 0;   // Nor is it given more, only to save messages.
  // They have been away. Tables that stay where the last one lay would never use them again.
  std::set<NodeId> wanted;
};

struct ChosenPlacement {
  Placement placement;      // No node has been sent any rows yet.
  std::vector<bool> stays;  // By run.
  bool was_sampled = false;
};

// `others` are tables of the job that the new one may lie beside, the best first.
// Throws kScratchLost.
Task<ChosenPlacement> choose_placement(Router& router, const Step& step,
                                       const GatherRequest& request,
                                       std::span<const Neighbour> others,
                                       std::vector<Precedent>& precedents, NodeShare share);

}  // namespace chunkwise::exchange
