// Users who have about as many jobs on a node as each other form a share group. Inside it, jobs are
// ordered as if they were one user's, since equal turns make every large job wait for all the
// others (journal/order-across-users.md). A group gets a share for each of its users, so one who
// sends many more jobs than the others delays them no more than any one user does. Pure.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>

namespace chunkwise::jobs {

inline constexpr size_t kShareGroups = 6;

// The groups have 1 to 3 jobs, 4 to 15, 16 to 63, and so on.
inline size_t share_group(size_t jobs) {
  return std::min<size_t>((std::bit_width(jobs | 1) - 1) / 2, kShareGroups - 1);
}

}  // namespace chunkwise::jobs
