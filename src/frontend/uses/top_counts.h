// Finds a dict of which later code takes only the entries with the greatest values:
//
//   d.most_common(k)     sorted(d.items(), key=lambda kv: (-kv[1], kv[0]))[:k]     max(d,
//   key=d.get)
//
// If a pass sums ints into it, the other entries need never be made.
#pragma once

#include <optional>

#include "frontend/uses/order_uses.h"

namespace chunkwise {

struct TopCounts {
  // Of each use: a constant, a local that is not assigned again, or null for 1.
  std::vector<const Node*> limits;
  bool keeps_ties = false;     // Keys decide between equal values.
  bool needs_counter = false;  // It must have Counter's own most_common.
};

// `name` is a local of the function that runs `statement`, and nothing else holds its dict.
std::optional<TopCounts> find_top_counts(const Node& statement, const std::string& name,
                                         const Resolver& resolve);

// For the new dict that `call` returns.
std::optional<TopCounts> find_top_counts(const Node& call, const Resolver& resolve);

}  // namespace chunkwise
