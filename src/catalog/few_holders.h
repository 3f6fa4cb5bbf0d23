// Chooses a few holders that between them hold everything, for a round that would wait anyway. Each
// that is left out saves two messages, a piece and a result. Pure.
#pragma once

#include "catalog/quotas.h"

namespace chunkwise::catalog {

// What the middle holder has waiting.
double usual_backlog(std::span<const Quotas::Load> loads);

// Leaves each of the `groups` one holder. It does nothing, and says so, if any holder could be
// given over `most`, or much more than the usual backlog, unless that is under the `entry_cost` of
// each. Asking `nearest` takes no message.
bool give_to_few(std::span<Quotas::Demand> groups, std::span<const Quotas::Load> loads,
                 std::optional<size_t> nearest, double most, double entry_cost);

// Leaves a group one holder if all of its own are busy, as they may be while most others are idle.
// None gets over `most` in that way.
void give_each_busy_group_to_one(std::span<Quotas::Demand> groups,
                                 std::span<const Quotas::Load> loads, double most);

}  // namespace chunkwise::catalog
