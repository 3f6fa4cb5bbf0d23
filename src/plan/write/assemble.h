// The last steps from a loop that has been split to its plan.
#pragma once

#include "analysis/edit.h"
#include "plan/route/logs.h"
#include "plan/write/narrow.h"

namespace chunkwise::analysis {

// Simplifies a piece program, and gives each variable its role and type. `carry` lists the
// variables that are carried whether or not the body still uses them.
Arguments settle(Loop& loop, const IndexSet& carry, const IndexSet& per_key);

// Reads a variable in the driver, where a part of another is kept in that other.
Register load_from_home(const Loop& loop, VariableIndex variable, Builder& out);

// Gives the plan its program, values, conditions and remarks.
void assemble(Loop loop, std::vector<Bound> bounds, Plan& plan);

}  // namespace chunkwise::analysis
