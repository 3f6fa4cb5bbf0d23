// Clean-up of a loop's body. It keeps the meaning of every record that does not end in a kStop.
#pragma once

#include <functional>
#include <unordered_set>

#include "analysis/infer/inference.h"
#include "analysis/loop.h"

namespace chunkwise::analysis {

// Propagates copies and constants, computes equal values once (so that equal keys are one
// register), turns `and` and `or` into nested branches, and drops dead code. What a piece cannot
// run becomes a kStop that gives the reason.
//
// Given the `driver_variables`, what has been read from any other changing variable is not read
// again until it changes. For those, that would tie together updates that are better seen apart.
void simplify(Loop& loop, const std::optional<IndexSet>& driver_variables = std::nullopt);

using IsRoot = std::function<bool(const Instruction&, bool in_try)>;
using Instructions = std::unordered_set<const Instruction*>;

// The instructions that `is_root` accepts, and what they depend on.
Instructions slice_of(const Loop& loop, const Inference& inference, const IsRoot& is_root);
// Keeps only those. `inference` is spent.
void slice(Loop& loop, const Inference& inference, const IsRoot& is_root);

// The driver runs a stop's whole record again, so a piece need not run what leads only to the stop.
// But the driver must then find all that this code depends on, which counts as used after the loop.
void drop_before_stops(Loop& loop, const Inference& inference);
// Only notes that, for stops without a reason. It comes before any rewrite that drops idle reads.
void keep_for_exits(Loop& loop);

// Makes branches plainer, without regard to types. Says whether anything changed.
bool straighten(Function& function);

}  // namespace chunkwise::analysis
