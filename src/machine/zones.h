// The offsets of time zones. All come from CPython, which is asked about the two ends of a slot
// (machine/built_forms.h), and by bisection where they differ. That is right as long as no zone
// leaves an offset and returns to it within a slot. A thread keeps what it has learned.
#pragma once

#include "machine/built_forms.h"
#include "machine/machine.h"

namespace chunkwise::codegen {

bool is_zone(Cell cell);

// The zone's two tables, which zone_entry() fills. All zeros for what is not a zone.
const int64_t* zone_tables(Cell zone);

// Gives up if it is not a zone, or CPython raises.
int64_t zone_entry(Machine& machine, const Value& zone, Reading reading, int64_t micros);

}  // namespace chunkwise::codegen
