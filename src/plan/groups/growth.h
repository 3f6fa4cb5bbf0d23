// State that grows for as long as one leading key lasts, such as an account's list of amounts or
// its set of devices. No guess of it can be right, so a piece that begins inside a key skips it.
#pragma once

#include "analysis/infer/inference.h"
#include "plan/plan.h"

namespace chunkwise::analysis {

// Whether the program follows the leading key, so that body_within_key makes sense of it.
bool has_excerpts(const Plan& plan);

// Whether the variable reaches a list, set or dict that gains items and is no window.
bool grows(const Inference& inference, VariableIndex variable);

// Sets Program::keys_grow in a finished plan.
void mark_growing_keys(Plan& plan);

// The body for further records of the leading key `key`, given the variables' `values`. It stops at
// a record that would bind a growing variable afresh.
Function body_within_key(const Program& program, const Value& key, std::span<const Value> values);

}  // namespace chunkwise::analysis
