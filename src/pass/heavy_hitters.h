// Totals the sums of heavy hitters beforehand (plan/route/heavy_sums.h). For the driver's thread
// only.
#pragma once

#include "pass/outlets.h"

namespace chunkwise {

// Gives the plan for the rest of the pass, and leaves its `totals` in the context. None if they
// cannot stand for their addends. Throws as a stage does.
std::optional<Plan> total_heavy_hitters(const Plan& plan, const HeavyHitters& heavy,
                                        TableLink& table, const KeySet& keys,
                                        std::vector<py::object> variables, PassContext& context);

}  // namespace chunkwise
