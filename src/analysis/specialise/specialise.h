// Partial evaluation of a loop's body on the structure of what the loop never changes, and on that
// of the containers which each record makes for itself. See docs/specialising.md.
#pragma once

#include <optional>

#include "analysis/loop.h"

namespace chunkwise::analysis {

struct Specialised {
  Loop loop;       // It means the same, for these values at loop entry.
  IndexSet fixed;  // The variables that it was specialised on, and may no longer load.
};

// None if nothing would be gained.
std::optional<Specialised> specialise(const Loop& loop);

// Each kFieldByName becomes a choice among the columns that the loop or its values spell out. Any
// other name leaves the record to the driver.
void spell_out_field_names(Loop& loop);

// That, and the rewrites that give the order of a set to pieces.
void make_runnable(Loop& loop);

// Inference stops at a step that pieces cannot run, though a plan may find a way to. This is the
// loop in which it sees all that a plan could run.
Loop as_runnable(Loop loop);

}  // namespace chunkwise::analysis
