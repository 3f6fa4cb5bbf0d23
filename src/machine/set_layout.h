// CPython's order of a set's members, in a program that goes through sets. A set's entries are in
// the order that they came, which with its `first_slots` gives CPython's table. Operations that
// copy a table or size it ahead rearrange the entries so that this stays true.
#pragma once

#include <vector>

#include "machine/machine.h"

namespace chunkwise::codegen {

bool has_known_order(const Machine& machine, Cell set);

// In CPython's order if that is known, and else as they came.
std::vector<Cell> members_in_order(Machine& machine, Cell set);

// `set.update(iterable)`.
void merge_into(Machine& machine, Cell set, Cell iterable);

}  // namespace chunkwise::codegen
