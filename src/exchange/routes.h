// The way that a table's rows take from their runs to their owners, all in one step. They go
// straight there if that is cheaper. Otherwise each sender has one *forwarder* for the owners in
// each seat, or for those in each cell, which pools the rows of many senders and deals them out as
// they come. For the node's thread only.
#pragma once

#include "exchange/router.h"

namespace chunkwise::exchange {

// A message and its reply cost about as much as this many more bytes of rows in it.
inline constexpr uint64_t kMessageCostBytes = 48 << 10;

// One call for each sender or forwarder. Throws kScratchLost.
std::vector<Routed<Shuffle>> plan_shuffle(const Router& router, const Step& step,
                                          const Placement& table, std::map<NodeId, Input> inputs);

}  // namespace chunkwise::exchange
