// Cuts a holder's share into pieces for its workers, by the true sizes of its own blocks. Pure.
#pragma once

#include <functional>

#include "jobs/calls.h"

namespace chunkwise::jobs {

// The keys of a share that lie in neighbouring ranges and between two seeds, from this node's
// replicas.
struct LocalPart {
  View view;
  bool whole_range = false;
  bool from_intake = false;
  bool begins_piece = false;    // It has a seed, or other keys of the round come just before it.
  std::vector<Key> inner_ends;  // Of its ranges but the last.
};

struct PlannedPiece {
  Piece piece;
  std::vector<View> views;
  double cost = 0;
  std::map<std::string, uint64_t> chunks;
};

// `parts` are in key order, as are the pieces. `count` says how many pieces a total cost is worth.
// The views are moved out of `parts`.
std::vector<PlannedPiece> plan_pieces(const Round& round, const Share& share,
                                      std::span<LocalPart> parts,
                                      const std::function<size_t(double)>& count);

}  // namespace chunkwise::jobs
