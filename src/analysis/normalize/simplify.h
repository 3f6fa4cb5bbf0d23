// Clean-up of a loop's body. It keeps the meaning of every record that does not end in a kStop.
#pragma once

#include <functional>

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

// Keeps the instructions that `is_root` accepts, and what they depend on. `inference` is spent.
void slice(Loop& loop, const Inference& inference,
           const std::function<bool(const Instruction&, bool in_try)>& is_root);

// Makes branches plainer, without regard to types. Says whether anything changed.
bool straighten(Function& function);

}  // namespace chunkwise::analysis
