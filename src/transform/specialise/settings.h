// An entry often keeps its settings beside its state, as a histogram keeps its edges beside its
// counts. Reading them would tie each update to the entry, so that it could not be a fold.
#pragma once

#include <optional>

#include "analysis/loop.h"

namespace chunkwise::analysis {

// The same loop, but it finds the attributes and literal keys that never change without their
// entries: by the code that every entry got them from, or in a copy of the state at loop entry.
// None if it reads none.
std::optional<Loop> with_settings_apart(const Loop& loop);

}  // namespace chunkwise::analysis
