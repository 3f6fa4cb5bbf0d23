// A call that a fold drops must not have been able to raise, or to insert, unnoticed.
#pragma once

#include "plan/prove/update.h"

namespace chunkwise::analysis {

// Whether the updates' handlers evaluate every risky term on the state whenever the region would.
// A slot that is read under a condition on the record alone gets an update of its own if need be.
// `ignored` is a tree: the cases that some handler runs in full.
bool account_for_risks(Terms& terms, const Outcomes& outcomes, std::vector<Update>& updates,
                       const Term* ignored = nullptr);

// The risky terms on the record, which a piece evaluates whatever the state.
std::vector<Check> checks_of(Terms& terms, const Outcomes& outcomes, const Term* ignored = nullptr);

}  // namespace chunkwise::analysis
