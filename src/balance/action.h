// One thing that the balancer does to one range, in the order of the fields. Plain values.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"

namespace chunkwise::balance {

// One copy is made and committed before the next is begun. Either node may be none.
struct Swap {
  NodeId removed;
  NodeId added;

  bool operator==(const Swap&) const = default;
};

struct RangeVersion {
  RangeId id;
  Epoch version;
};

struct Split {
  NodeId advisor;  // The holder that chooses the cuts.
  uint32_t parts = 2;
  bool tail = false;  // Also cut off a sliver at the end, which the swaps then move.
};

struct Action {
  RangeVersion range;
  std::optional<Split> split;
  std::vector<Swap> swaps;
  std::optional<RangeVersion> merge_with;  // A neighbour.
  bool repairs = false;                    // The range is known to have lost a copy.
};

}  // namespace chunkwise::balance
