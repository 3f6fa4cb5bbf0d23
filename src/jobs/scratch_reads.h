// How a holder reads scratch tables, as a round's source or as its sides. All of these throw
// kScratchLost for what is gone. For the node's thread only.
#pragma once

#include "jobs/context.h"
#include "jobs/pieces.h"

namespace chunkwise::jobs {

// The order's keys of its scratch table, in key order.
std::vector<LocalPart> open_scratch(Context& context, const Order& order);

// A block stores a repeated text once, but each row that is written has its own.
uint64_t row_bytes_of(const Block& block);

// Of such parts. A loop over a scratch table mostly writes its rows again.
double mean_record_bytes(std::span<const LocalPart> parts);

// What the records in `keys` join.
Task<std::vector<SideViews>> open_sides(Context& context, const Order& order, const KeySet& keys);

// Moves or removes each cut between `pieces` that the round's scratch table forbids.
void join_uncuttable(const Round& round, const Share& share, std::vector<PlannedPiece>& pieces);

}  // namespace chunkwise::jobs
