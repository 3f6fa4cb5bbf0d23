// That only the groups of an int sum with the greatest totals matter. runtime/leaders.h drops the
// others.
#pragma once

#include <cstdint>

#include "base/fields.h"

namespace chunkwise {

struct Leaders {
  uint64_t count = 0;                // Zero if all groups matter.
  bool keeps_ties = false;           // Or else the earlier of two equal ones is better.
  bool by_leading_key = false;       // So each group's calls follow one another.
  uint64_t guess_from = UINT64_MAX;  // A stretch with this many groups may hide some.

  bool operator==(const Leaders&) const = default;
  CW_FIELDS(count, keeps_ties, by_leading_key, guess_from)
};

}  // namespace chunkwise
