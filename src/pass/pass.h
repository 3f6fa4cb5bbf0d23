// Carries out a plan: rounds until the carries chain and the sums are exact, then the replay.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>
#include <string>
#include <vector>

#include "base/job.h"
#include "collections/held/held_collection.h"
#include "cpython/convert.h"
#include "pass/strategy.h"
#include "plan/plan.h"

namespace chunkwise {

struct PassOutcome {
  // The state is as it was just before this record, which the driver must now run itself.
  std::optional<Key> stop;
};

// Tries `plan` once over the records in `keys`. `variables` are the job's objects by index, null
// where unbound; they are changed in place and rebound. Adds to `receipt`, and sets its mode,
// engine and reason. For a loop over a held collection, `table` is that collection's. Throws
// PassFailed, and the link's errors.
PassOutcome run_pass(const Plan& plan, const Strategy& strategy, const KeySet& keys,
                     TableLink& table, Definitions& definitions, std::vector<py::object>& variables,
                     Holding& holding, PassReceipt& receipt);

}  // namespace chunkwise
