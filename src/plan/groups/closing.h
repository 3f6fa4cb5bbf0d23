// A loop over groups of records, in which pieces finish each group themselves.
//
// The body *opens* a group at its first item and *closes* it, by running the analyst's code for it,
// when an item has another label. The same code becomes Program::closing, which a piece runs where
// no group can go on. So most pieces start and end with none open, and the driver never sees one.
#pragma once

#include "analysis/edit.h"
#include "analysis/loop.h"

namespace chunkwise::analysis {

// Gives the loop its `group`, with variables for the label and for the mark of closing code.
void add_group(Loop& loop);
VariableIndex add_group_state(Loop& loop, std::string name);

// Writes the code for one item with this label. `close` comes under the mark.
void write_item(const Loop& loop, Builder& out, Register label, const Builder::Fill& close,
                const Builder::Fill& open);

// Rewrites the model of groupby, as it was lowered, in that way. False if the model's code is not
// all there, or is there twice.
bool gather_groups(Loop& loop, const Grouper& grouper);

// Makes each leading key a group, which opens as late as it can before any of the `users` runs.
// False if the record's field does not tell its keys apart.
using GroupAction = std::function<void(Builder&)>;
bool group_by_leading_key(Loop& loop, std::span<const Instruction* const> users,
                          const GroupAction& close, const GroupAction& open);

// Adds code to where a group opens.
void after_opening(Loop& loop, const std::function<void(Builder&, Register label)>& action);

// Null unless there is exactly one.
const Instruction* find_branch_on(const Loop& loop, VariableIndex mark);
// That with the closing code.
const Instruction* find_marked(const Loop& loop);

// Ends that code by forgetting the group, once it is complete and simplified. False if it is lost.
bool add_closing(Loop& loop);

// Copies it out of a finished piece program, as Program::closing, and drops the mark. False if the
// code has come to depend on the record.
bool extract_closing(Loop& loop, bool at_keys);

}  // namespace chunkwise::analysis
