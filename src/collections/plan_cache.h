// Keeps the plans of a driver's recent loops, since the analysis is a third of a short job's time.
//
// A plan serves a later loop that is equal in everything that the analysis has looked at. Its
// numbers are given to the analysis as watched values (program/value.h), so that those which it
// only passed on are known, and can be changed wherever their copies have got to.
#pragma once

#include "plan/lazy/results.h"
#include "plan/plan.h"

namespace chunkwise {

// What plan_loop would give. It is valid until the job ends. For the driver's thread only.
std::shared_ptr<const Plan> cached_plan(const LoweredLoop& loop);

// As find_results, which goes by the types of values and not by their numbers. `plan` is the
// loop's.
std::optional<LoopResults> cached_results(const LoweredLoop& loop, const Plan& plan,
                                          const analysis::IndexSet& variables);

// No plan that has been given out is needed any more.
void release_plans();

// For a test that switches optimisations off between jobs.
void forget_plans();

}  // namespace chunkwise
