// The guards of a loop that the driver must run itself, as a program that picks its records.
#pragma once

#include "analysis/index_set.h"
#include "plan/plan.h"

namespace chunkwise {

struct PickingPlan {
  // Its one sink is called with the `columns` of each record that is picked. The turn for any other
  // does nothing, for as long as the variables that are `read` stay as they are.
  Plan plan;
  analysis::IndexSet read;
};

// It does not rely on the variables that are known to be `changing`. None if it would pick every
// record.
std::optional<PickingPlan> plan_picking(const LoweredLoop& loop, analysis::IndexSet changing,
                                        std::span<const ColumnIndex> columns);

}  // namespace chunkwise
