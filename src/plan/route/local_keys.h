// State at a *local* key: one that, in the data, comes with only one value of the leading key, as a
// card does with its account. Nothing in the code shows that, so a pass checks it. The state can
// then be kept for one leading key at a time, and only its distinct keys are regrouped.
//
// In a large table a few keys are *shared* all the same. Their leading keys are then told what the
// earlier ones have left there (pass/shared_keys.h). Pure.
#pragma once

#include <functional>

#include "analysis/loop.h"
#include "plan/plan.h"
#include "runtime/outputs.h"

namespace chunkwise {

namespace analysis {

using SharedByVariable = std::map<VariableIndex, SharedEntries>;
// Plans a loop again, with VariableFacts::keys_are_local for these variables.
using InPlacePlanner = std::function<Plan(const IndexSet&, const SharedByVariable&)>;

// What a plan that regroups its records would be made from, were its keys local.
struct Regrouped {
  Loop loop;  // Normalised.
  InPlacePlanner plan_in_place;
};

}  // namespace analysis

struct LocalKeys {
  static constexpr SinkIndex kPairs = 0;  // Each key that the loop may use, with its leading key.
  static constexpr SinkIndex kUses = 1;   // Counts their uses.

  static constexpr VariableIndex kShared = 1;

  analysis::IndexSet variables;
  Plan finder;   // It has those sinks.
  Output pairs;  // Makes their rows.
  // For a shared key, puts (its group, its first leading key, another) in its dict kShared.
  Plan checker;
  Plan in_place;  // Right if neither of those stops, and no key is shared.
};

// The loop cut down to the changes of the containers at local keys.
struct CellFinder {
  Plan plan;
  // By container. A call has a leading key, and that key's cell after its last record.
  std::map<VariableIndex, SinkIndex> sinks;
};

// The columns from which the keys of the plan's regrouped state are computed.
std::vector<ColumnIndex> columns_of_regrouped_keys(const Plan& plan);

// For the state whose keys are computed from any of the columns `likely`. None unless the plan
// would then regroup no record.
std::optional<LocalKeys> plan_local_keys(const Plan& plan, const analysis::IndexSet& likely);

// None unless those containers depend on nothing but the records of one leading key, and `shared`.
std::optional<CellFinder> plan_cell_finder(const Plan& plan, const analysis::IndexSet& local,
                                           const analysis::SharedByVariable& shared);

// As LocalKeys::in_place. With anything `shared`, it is right only for a pass that does not stop.
std::optional<Plan> plan_with_shared(const Plan& plan, const analysis::IndexSet& local,
                                     const analysis::SharedByVariable& shared);

}  // namespace chunkwise
