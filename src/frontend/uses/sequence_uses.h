// Whether a list is only ever read as a sequence, so that something else may stand in for it.
#pragma once

#include "frontend/uses/callees.h"

namespace chunkwise {

// Whether every use of the expression's value is a loop, an index, its length or truth, or an
// argument that reaches <call>. It is followed through locals and into the job's own functions.
bool is_only_read_as_sequence(const Node& expression, const Names& modelled,
                              const Callees& callees);

// Whether a function of this last name may read a held list by its positions.
bool goes_by_position(std::string_view name);

// Whether rewrite() sends this call through <call>.
bool is_hooked_call(const Node& call, const Names& modelled);

// Whether the modelled function of this last name may loop over its second argument.
bool reads_second_argument(std::string_view name);

// Whether the call is zip(x, x[1:]) or zip(x, islice(x, 1, None)).
enum class Neighbours : uint8_t { kNo, kBySlice, kByIslice };
Neighbours neighbours_zipped(const Node& call);

// False for what is plainly not the table, which then costs no hook.
bool may_be_table(const Node& expression);

// Whether the iterator that an expression gives is sure to be asked for an item as soon as it is
// made.
bool is_started_at_once(const Node& iterator);

}  // namespace chunkwise
