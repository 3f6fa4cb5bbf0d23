// Datetimes, dates and timedeltas. Each function gives null for what is not done inline.
#pragma once

#include <string_view>

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// times.cpp
Ref emit_time_binary(Flow& f, const Name& name, Ref left, Ref right);
Ref emit_time_attribute(Flow& f, const Name& name, Ref value);
Ref emit_time_method(Flow& f, const Instruction& call, const Refs& arguments);
// A moment that `pattern` formats the same: without its zone, and the start of its day or hour.
Ref coarsened_for(Flow& f, Ref moment, Ref pattern);

// Of a datetime in any zone or none, and for the first two also of a date.
bool is_moment(Ref value);
Wire day_of(Flow& f, Ref moment);
Wire wall_of(Ref moment);
Wire fold_of(Flow& f, Ref moment);
Ref zone_of(Flow& f, Ref moment);

// time_makers.cpp: the constructors, and the method `replace`.
Ref emit_time_call(Flow& f, const Instruction& call, const Refs& arguments);
Ref emit_time_replace(Flow& f, const Instruction& call, const Refs& arguments);

}  // namespace chunkwise::codegen
