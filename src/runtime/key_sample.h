// A sample of the keys of a sum's addends, by which the driver finds heavy hitters. Pure.
#pragma once

#include "runtime/calls.h"

namespace chunkwise {

inline constexpr size_t kSampledKeys = 16;

// The first keys of `count` evenly spaced addends. Where the fold has kept only sums, their sizes
// stand for their numbers of addends. Empty unless it is a sum of floats or Decimals.
std::vector<Value> sample_keys(const CallTable& sum, size_t count = kSampledKeys);

}  // namespace chunkwise
