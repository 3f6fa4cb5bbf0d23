// State at a *local* key: one that, in the data, comes with only one value of the leading key, as a
// card does with its account. Nothing in the code shows that, so a pass checks it. The state can
// then be kept for one leading key at a time, and only its distinct keys are regrouped. Pure.
#pragma once

#include <functional>

#include "analysis/loop.h"
#include "runtime/outputs.h"

namespace chunkwise {

namespace analysis {

// What a plan that regroups its records would be made from, were its keys local.
struct Regrouped {
  Loop loop;  // Normalised.
  // Plans it again, with VariableFacts::keys_are_local for these variables.
  std::function<Plan(const IndexSet&)> plan_in_place;
};

}  // namespace analysis

struct LocalKeys {
  static constexpr SinkIndex kPairs = 0;  // Each key that the loop may use, with its leading key.
  static constexpr SinkIndex kUses = 1;   // Counts their uses.

  Plan finder;    // It has those sinks.
  Output pairs;   // Makes their rows.
  Plan checker;   // Stops at such a row if its key has had another leading key.
  Plan in_place;  // Right if neither of those stops.
};

// The columns from which the keys of the plan's regrouped state are computed.
std::vector<ColumnIndex> columns_of_regrouped_keys(const Plan& plan);

// For the state whose keys are computed from any of the columns `likely`. None unless the plan
// would then regroup no record.
std::optional<LocalKeys> plan_local_keys(const Plan& plan, const analysis::IndexSet& likely);

}  // namespace chunkwise
