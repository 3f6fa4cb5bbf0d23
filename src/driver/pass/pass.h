// Carries out a plan: rounds until the carries chain and the sums are exact, then the replay.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>
#include <string>
#include <vector>

#include "analysis/plan.h"
#include "base/job.h"
#include "cpython/convert.h"
#include "driver/held/held_collection.h"

namespace chunkwise {

// How much of the effect log a pass may compress.
enum class Caution : uint8_t { kNone, kOrderAddends, kListAddends, kSequential };

// The pass cannot be finished as planned. If `spoiled`, the replay had begun to change the job's
// objects: run the job again from the top, which is right because it is deterministic and reads one
// snapshot. Either way, use `next` for this loop.
struct PassFailed {
  Caution next = Caution::kSequential;
  bool spoiled = false;
  std::string reason;
  // If not empty, nothing else is wrong: plan the loop again with these held variables filled.
  std::vector<VariableIndex> fill;
};

// A pass whose pieces close groups has met a record or a group that only the driver can run.
// Nothing has been changed: plan the loop again without that.
struct GroupLeftOpen {};

struct PassOutcome {
  // The state is as it was just before this record, which the driver must now run itself.
  std::optional<Key> stop;
  // For a filter plan: the records before `stop` that the analyst's loop must see.
  std::vector<py::object> picked;
};

// Runs `plan` over the records in `keys`. `variables` are the job's objects by index, null where
// unbound; they are changed in place and rebound. Adds to `receipt`, and sets its mode, engine and
// reason. For a loop over a held collection, `table` is that collection's. Throws PassFailed,
// GroupLeftOpen, and the link's errors.
PassOutcome run_pass(const Plan& plan, Caution caution, const KeySet& keys, TableLink& table,
                     Definitions& definitions, std::vector<py::object>& variables, Holding& holding,
                     PassReceipt& receipt);

}  // namespace chunkwise
