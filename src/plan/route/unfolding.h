// Each fold of a regrouped log has rows of its own. Where one of them has a row for nearly every
// call anyway, as a sum of floats does, the others only add to those. The loop is then better
// planned without its folds, so that a record makes one row for all. Pure.
#pragma once

#include "analysis/index_set.h"
#include "plan/plan.h"

namespace chunkwise {

// `logs` are the plan's that are to be regrouped by key, and `unshrunk` more of their sinks that
// are to count as having a row for each call. None unless that makes fewer rows.
std::optional<Plan> unfold(const Plan& plan, std::span<const Log* const> logs,
                           const analysis::IndexSet& unshrunk);

}  // namespace chunkwise
