// Int sums of which the job will only take the few greatest, as with `most_common(k)`. The other
// groups are dropped as early as possible, and never replayed. Pure.
//
// A stretch cannot know that a group is small everywhere, unless it is keyed by the table's leading
// key. So it guesses, and says how much it may have hidden. If that could change the leaders, the
// round is run again without guesses.
#pragma once

#include "runtime/calls.h"
#include "runtime/collector.h"

namespace chunkwise {

// For a stretch of a pass.
void drop_stragglers(std::span<const SinkOptions> options, std::span<CallTable> calls);

// Whether groups with these totals are too much alike for any guess to drop half of them.
bool are_flat(const Leaders& leaders, std::span<const int64_t> totals);

// For a whole pass: leaves only the leaders. False if too much is hidden to tell which they are.
bool keep_leaders(const Leaders& leaders, CallTable& table);

// Adds what `table` hides to what `sum` does. `sum` has taken in its rows, at `groups`.
void add_hidden(CallTable& sum, const CallTable& table, std::span<const uint32_t> groups);

}  // namespace chunkwise
