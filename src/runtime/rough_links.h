// The step between the two rounds of a float sum (float_sum.h): from links' rough sums to a guess
// of where each link's sums start. A head takes this step for its own cell. It sends on one rough
// link in place of many, withholds those, and later divides that link's seed among them. Pure.
#pragma once

#include <functional>

#include "runtime/link.h"

namespace chunkwise {

// A group's sum before all of the links. Groups are numbered in the order of their first calls.
using SumBefore = std::function<double(SinkIndex, size_t group, std::span<const Value> keys)>;

// The sinks whose listed addends are to become rough sums or, in the second round, runs. One sum
// that needs that round takes the others along.
std::vector<SinkIndex> sums_to_summarise(const RoundArguments& arguments, const Link& link,
                                         bool is_second_round);

// A rough link is run again, so it need only have what guess_starts() reads.
void keep_only_rough_sums(Link& link);

// Then it is worth running the other links again too, so that the results can merge on the way
// back.
bool is_mostly_rough(std::span<const Link> links);

// Seed::starts for each of a chain of links.
std::vector<std::vector<std::vector<double>>> guess_starts(const Program& program,
                                                           std::span<const Link> chain,
                                                           const SumBefore& before);

// Roughly, a group's sum at some point of a pass.
using SumSoFar = std::function<double(SinkIndex, std::span<const Value> keys)>;

// That after a chain of links. The program must outlive it. Both throw CannotFold.
SumSoFar sums_after(const Program& program, std::span<const Link> chain, SumSoFar before);

// One rough link for a chain. It has only what guess_starts() needs. Throws CannotFold.
Link condense(const Program& program, std::span<const Link> chain);

}  // namespace chunkwise
