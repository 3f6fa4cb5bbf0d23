// State that pieces both read and write: whether it can be carried, whether a guess of it is likely
// to come right, and how the driver gets it back.
#pragma once

#include "plan/classify/keyed.h"
#include "plan/classify/sharing.h"

namespace chunkwise::analysis {

// Whether the variable stays small however many records there are. `follows_carry` says that other
// carried state, such as a window, may be what takes its items out.
bool is_bounded(const Loop& loop, const Inference& inference, VariableIndex variable,
                bool follows_carry);

// The same for a cell, over the records of one key.
bool is_bounded_cell(const Loop& loop, const Inference& inference, VariableIndex cell);

// Whether the variable is only ever added to, so that a wrong start stays wrong. With
// `counts_feedback`, an addend that depends on the variable itself may correct it.
bool never_forgets(const Loop& loop, const Inference& inference, VariableIndex variable,
                   bool counts_feedback);

// Why a copy of the variable's value, put back afterwards, would not be as good as the value; empty
// if it would. `carry` are all the variables that pieces change, and `facts` are the analyst's
// variable's.
std::string why_not_carried(const Loop& loop, const Inference& inference, const IndexSet& carry,
                            VariableIndex variable, const VariableFacts& facts);

// Plan::restore, for a program whose roles are set.
FunctionIndex add_restore(Loop& loop, const IndexSet& rebound, const std::vector<Cell>& cells);

}  // namespace chunkwise::analysis
