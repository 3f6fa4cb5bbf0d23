// An operation whose arguments all follow from one day or hour is done once for each. Its result
// is then read from a table (machine/period_tables.h), which the vector loops can do too.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// Says that `count` is the day or hour of the wall clock `wall`, and returns it.
Wire note_period(Flow& f, Wire count, Wire wall, Period period);
// The same for a date that may have come from anywhere.
Wire note_date(Flow& f, Wire day);

// One of the manifest's operations, which only computes. Null if its arguments are not such.
Ref emit_per_period(Flow& f, size_t operation, const Refs& arguments, StaticType result);

}  // namespace chunkwise::codegen
