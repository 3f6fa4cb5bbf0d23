// Finds out whether a plan's state is at local keys (plan/route/local_keys.h). A sample of
// the table says whether that is likely and would pay; a pass over all of them proves it.
#pragma once

#include "pass/outlets.h"

namespace chunkwise {

struct InPlace {
  Plan plan;
  bool may_stop = true;  // If not, a pass that stops is of no use.
};

// A plan that is right for the records in `keys` of the job's table, and regroups none of them.
// `variables` are the job's objects, which it does not change.
std::optional<InPlace> plan_in_place(const Plan& plan, const KeySet& keys,
                                     std::vector<py::object> variables, PassContext& context);

}  // namespace chunkwise
