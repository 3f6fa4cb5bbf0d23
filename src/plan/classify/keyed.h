// State that is only ever used at the record's leading key. Records come in key order, so a piece
// needs just the current key's entry: it becomes a variable of its own, a *cell*, which is logged
// and loaded afresh whenever the key changes.
#pragma once

#include "transform/containers.h"

namespace chunkwise::analysis {

// None unless the variable is a dict or set that is keyed in this way, by the registers `keys`.
std::optional<Cell> find_cell(const Loop& loop, const Inference& inference, VariableIndex variable,
                              const IndexSet& keys);

// Rewrites the loop to use these cells, whose variables it adds. Sets its current_key and finish.
void use_cells(Loop& loop, std::vector<Cell>& cells);

// Makes the loop `leave` each leading key when its records or a stretch end, and `enter` the next.
// Sets its current_key and finish.
using KeyAction = std::function<void(Builder&, Register key)>;
void follow_leading_key(Loop& loop, const KeyAction& leave, const KeyAction& enter);

// Makes a cell that is not tied to the carry's key, so that other state may share its object. False
// if the variable is not keyed, or is read after the loop.
bool use_plain_cell(Loop& loop, VariableIndex variable);

// Writes the driver's code that puts a cell's state in its container. `present` and `deleted` hold
// bools, or are kNoRegister for true and for false.
void put_back(Loop& loop, const Cell& cell, Builder& out, Register key, Register value,
              Register present, Register deleted);

}  // namespace chunkwise::analysis
