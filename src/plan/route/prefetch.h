// Lookups in a held collection that no one key of the row accounts for, as in
// `sum(rank[other] for other in payers)`. An earlier pass finds the keys that each row will look
// up, joins them with the collection, and gathers what it finds in a small dict for that row. The
// loop then reads that dict, as a side, in the collection's place.
#pragma once

#include "plan/plan.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {

// Cuts the body down to what does not depend on the loop's state, and has it emit to sink 0 each
// key at which these of its `uses` may be. False if that depends on the state.
bool probe_keys(Loop& loop, const std::vector<Use>& uses);

// Rewrites `loop`, whose source has one row for each leading key. None, and no change, unless the
// keys follow from the row alone, and neither the variable nor its values can change.
std::optional<Prefetch> prefetch(Loop& loop, VariableIndex variable);

// Turns the constants with more than `most_sent` entries into sides, where the loop looks into them
// only at the leading key.
std::vector<Prefetch> upload_constants(Loop& loop, uint64_t most_sent);

}  // namespace chunkwise::analysis
