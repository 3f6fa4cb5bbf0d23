// Loops over a held collection that may take its entries in any order.
#pragma once

#include <optional>

#include "analysis/index_set.h"
#include "analysis/plan.h"

namespace chunkwise {

// None unless, if no entry stops it, the loop leaves the same values whatever their order. Else the
// dicts and sets whose own order would differ, and may be seen. They start empty.
std::optional<analysis::IndexSet> disordered_by(const LoweredLoop& lowered);

}  // namespace chunkwise
