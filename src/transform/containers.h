// What the rewrites of a loop's dicts and sets share.
#pragma once

#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {

// Whether equal values of the leading key are identical, as floats and decimals need not be.
bool has_plain_leading_key(const Loop& loop);

// The registers that always hold the record's leading key.
IndexSet leading_key_registers(const Loop& loop);

bool is_set(const Value& container);
// Without a defaultdict's factory.
std::span<const Value> entries_of(const Value& container);
Value emptied(const Value& container);
bool holds_mutable(const Value& value);

// Calls a defaultdict's factory, which the variable `holder` has.
Register make_default(const Value& factory, VariableIndex holder, Builder& out);
void raise_key_error(Register key, Builder& out);

}  // namespace chunkwise::analysis
