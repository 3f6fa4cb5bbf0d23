// A sum of floats or Decimals is regrouped with a row for each addend, so a *heavy hitter*, a key
// with a large share of them, is all one piece's work. Its sums can instead be folded as if they
// were the driver's, and enter the rows as one addend each. Pure.
#pragma once

#include "plan/plan.h"

namespace chunkwise {

struct HeavySums {
  // It calls only the sums, and only at the heavy keys. They are `limited`.
  Plan totals;
  // It makes all other calls. In the place of those, it makes the entry, and its next stage stops
  // unless the sum starts from zero. A later call must add each total, which must not be zero.
  Plan rest;
  // For each of the sums, the sink of `rest` that makes those entries.
  std::map<SinkIndex, SinkIndex> makers;
};

// The sinks of the log that can be parted by their first keys.
std::vector<SinkIndex> partable_sums(const Plan& plan, const Log& log);

// `keys` is a set. None if the addends depend on the carry.
std::optional<HeavySums> part_sums(const Plan& plan, std::span<const SinkIndex> sums,
                                   const Value& keys);

}  // namespace chunkwise
