// The step between the two rounds of a float sum (float_sum.h): from links' rough sums to a guess
// of where each link's sums start. A head takes this step for its own cell. It sends on one rough
// link in place of many, withholds those, and later divides that link's seed among them. Pure.
#pragma once

#include <functional>

#include "runtime/link.h"

namespace chunkwise {

// A group's sum before all of the links. Groups are numbered in the order of their first calls.
using SumBefore = std::function<double(SinkIndex, size_t group, std::span<const Value> keys)>;

// Then it is worth running the other links again too, so that the results can merge on the way
// back.
bool is_mostly_rough(std::span<const Link> links);

// Seed::starts for each of a chain of links.
std::vector<std::vector<std::vector<double>>> guess_starts(const Program& program,
                                                           std::span<const Link> chain,
                                                           const SumBefore& before);

// One rough link for a chain. It has only what guess_starts() needs. Throws CannotFold.
Link condense(const Program& program, std::span<const Link> chain);

}  // namespace chunkwise
