// How a loop reads held collections: as its source, or as *sides*, whose entry for the row's
// leading key arrives in further columns of the row.
#pragma once

#include "analysis/edit.h"
#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

// Reads a packed value from the row. Its boxes are like `model`, but for their types.
Register read_packed(Loop& loop, const Packing& packing, const Box& model, Builder& out);

Box box_of(const HeldShape& held);

// Makes the loop read its source's own columns: see LoweredLoop::source.
void read_source(Loop& loop, const HeldShape& source);

// One of normalize's rewrites. The size of a held variable that does not change is a constant, and
// a lookup in it at the leading key reads a side.
bool read_held(Loop& loop, const Inference& inference);

// Turns the lookups at the registers `keys` into reads of a side, if the variable does not change.
// The source's leading column has their groups; with `has_strays`, a key that equals no value of
// that column's type may be in any group. Says whether there were any.
bool use_side(Loop& loop, const Inference& inference, VariableIndex variable, const IndexSet& keys,
              bool has_strays);

// Writes a subscript of a defaultdict so that it leaves the record to the driver if it would
// insert.
void look_up_or_stop(const Instruction& subscript, Builder& out);

// Makes the loop read a copy of the held variable, if it does not change it and `sending` is at
// least `least`. Says whether it did.
bool send_copy(Loop& loop, VariableIndex variable, Sending least);

// The same for each variable that is better sent than joined.
bool send_copies(Loop& loop);

Type type_of_whole(const HeldShape& held);

bool is_of_side(const Loop& loop, ColumnIndex column);

IndexSet held_among(const Loop& loop, const IndexSet& variables);

// The held variables that are used other than one entry at a time.
IndexSet held_as_wholes(const Loop& loop, const Inference& inference);

}  // namespace chunkwise::analysis
