// Counts the distinct members of sets that are only measured, where each member is a leading key:
//
//   active[t.day].add(t.account)
//
// An account's records come together, so a piece need only know which sets it has joined so far.
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

// Gives each such dict the counts for values, and lists it in the loop's `counted`. The loop is
// normalised, and has no group. False if there is no such dict.
bool count_members(Loop& loop);

}  // namespace chunkwise::analysis
