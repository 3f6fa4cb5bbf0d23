// Decides whether a pass whose logs have proved large had better do without their folds
// (plan/route/unfolding.h). For the driver's thread only.
#pragma once

#include "pass/outlets.h"

namespace chunkwise {

// None unless that pays for planning again, on a table of so many `records`.
std::optional<Plan> plan_with_fewer_rows(const Plan& plan, std::span<const LargeLog> logs,
                                         uint64_t records, const Holding& holding);

}  // namespace chunkwise
