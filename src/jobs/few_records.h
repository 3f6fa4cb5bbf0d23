// A plan counts whole blocks. With a dear program, a lookup of one record would then queue like a
// scan, so such a share's records are counted. For the node's thread only.
#pragma once

#include "io/env.h"
#include "jobs/pieces.h"

namespace chunkwise::jobs {

// If `pieces` seem to be no lookup, but have few enough records to be one, it makes
// those their costs and returns true.
Task<bool> recount_if_few(Env& env, std::span<PlannedPiece> pieces, double seconds_per_record);

}  // namespace chunkwise::jobs
