// State that is keyed by the leading key at its second level, as in `last[t.country][t.account]`.
// Its cell is a dict like the original, whose inner containers have only the current key's entry.
#pragma once

#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {

// None unless the variable starts empty, gets its inner containers only by making the missing ones
// in one way, and they are used only at the registers `keys`.
std::optional<Cell> find_nested_cell(const Loop& loop, const Inference& inference,
                                     VariableIndex variable, const IndexSet& keys);

// Writes the driver's code that adds the cell `value`, of the leading key `key`, to `container`.
void put_back_nested(Loop& loop, Builder& out, Register container, Register key, Register value);

// One of normalize's rewrites. Where the inner containers are used at the leading key,
// `if k not in d: d[k] = {}` and the lookups that follow it become `setdefault`.
bool create_by_setdefault(Loop& loop, const Inference& inference);

}  // namespace chunkwise::analysis
