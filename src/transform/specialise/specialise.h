// Partial evaluation of a loop's body on the structure of what the loop never changes, and on that
// of the containers which each record makes for itself. See docs/internals/specialising.md.
#pragma once

#include <optional>

#include "analysis/loop.h"

namespace chunkwise::analysis {

struct Specialised {
  Loop loop;       // It means the same, for these values at loop entry.
  IndexSet fixed;  // The variables that it was specialised on, and may no longer load.
};

// Those that each record assigns before it reads them become registers.
void promote_own_variables(Loop& loop);

// None if nothing would be gained.
std::optional<Specialised> specialise(const Loop& loop);

// The columns that a record has, and those that the loop or its values spell out.
std::vector<Value> columns_named(const Loop& loop);

// Each kFieldByName becomes a choice among those. Any other name leaves the record to the driver.
void spell_out_field_names(Loop& loop);

}  // namespace chunkwise::analysis
