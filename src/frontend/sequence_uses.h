// Whether a list is only ever read as a sequence, so that something else may stand in for it.
#pragma once

#include "frontend/syntax.h"

namespace chunkwise {

// Whether every use of the expression's value is a loop, an index, its length or truth, or an
// argument that reaches <call>. It is followed through locals and into the unit's own functions.
bool is_only_read_as_sequence(const Node& expression, const Names& modelled);

// Whether rewrite() sends this call through <call>.
bool is_hooked_call(const Node& call, const Names& modelled);

// False for what is plainly not the table, which then costs no hook.
bool may_be_table(const Node& expression);

}  // namespace chunkwise
