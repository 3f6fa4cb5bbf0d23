// Carries out a plan: rounds until the carries chain and the sums are exact, then the replay.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>
#include <string>
#include <vector>

#include "base/job.h"
#include "cpython/convert.h"
#include "pass/result.h"
#include "plan/plan.h"

namespace chunkwise {

// Tries `plan` once over the records in `keys`. `variables` are the job's objects by index, null
// where unbound; they are changed in place. Adds to `receipt`, and sets its mode, engine and
// reason. For a loop over a held collection, `table` is that collection's. Throws the link's
// errors.
Tried<PassResult> run_pass(const Plan& plan, const Strategy& strategy, const KeySet& keys,
                           TableLink& table, Definitions& definitions,
                           std::vector<py::object> variables, Holding holding,
                           PassReceipt& receipt);

}  // namespace chunkwise
