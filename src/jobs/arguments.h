// How a round's arguments reach its holders: on its orders, plain or compressed, or as a broadcast.
// For the node's thread only.
#pragma once

#include "exchange/space.h"
#include "jobs/context.h"

namespace chunkwise::jobs {

// On the driver's node, for a round that is to read `keys`.
Task<> pack_arguments(Context& context, exchange::Space& space, Round& round, const KeySet& keys);

// On a holder.
Task<> unpack_arguments(Context& context, const Round& round, RoundCode& code);

}  // namespace chunkwise::jobs
