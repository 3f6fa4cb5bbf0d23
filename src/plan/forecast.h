// How many groups a table has, judged by a sample of it in four parts. Pure.
#pragma once

#include <array>
#include <cstdint>

namespace chunkwise {

// How many groups were seen in just one of the parts, in two, in three and in all.
using Captures = std::array<uint64_t, 4>;

// For a table of `scale` times the sample's records. It is rough, and more often too low.
double foresee_groups(const Captures& captures, double scale);

}  // namespace chunkwise
