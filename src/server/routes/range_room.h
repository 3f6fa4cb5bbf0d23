// Keeps the ranges that clients ask for within the nodes' memory, and within what a node can be
// sent when it starts. For the node's thread only.
#pragma once

#include "server/http/api_call.h"

namespace chunkwise::routes {

// How many ranges the table may have, beside the others' and those that this node has asked for, if
// they begin at keys as long as `cuts`.
uint64_t room_for_ranges(const ApiContext& context, TableId table, std::span<const Key> cuts = {});

// Presplits the table at `cuts`, or at as many of them, evenly spaced, as there is room for.
Task<> cut_within_room(const ApiCall& call, TableId table, std::vector<Key> cuts);

// Presplits it at all of them, or throws kLimitExceeded and leaves it the cuts that it had, as far
// as there is still room for those.
Task<> cut_exactly(const ApiCall& call, const TableInfo& table, std::vector<Key> cuts);

}  // namespace chunkwise::routes
