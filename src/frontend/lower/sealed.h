// Finds the sets and lists that no code can change while a nest runs: one variable holds each, and
// is only searched. A ChangeWatch need not look inside them.
#pragma once

#include "analysis/index_set.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

analysis::IndexSet find_sealed(const Nest& nest, const LiveLoop& loop,
                               const analysis::IndexSet& variables);

}  // namespace chunkwise
