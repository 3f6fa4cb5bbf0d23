// Which variables reach the same mutable object.
#pragma once

#include <span>
#include <vector>

#include "frontend/lower/lower.h"

namespace chunkwise {

// Fills in `shares_with`. `mutables` lists, by variable, its mutable objects once for each path.
// A table of plain values that the loop only looks into, such as one list of bin edges that many
// histograms hold, does not count.
void find_sharing(LiveLoop& loop, std::span<const std::vector<const void*>> mutables);

bool attribute_is_only_looked_at(const Program& program, const std::string& name);

// Whether anything mutable in `root`, which is expected to have `holders`, has a holder besides its
// parent. `mutables` are as to_value lists them.
bool has_other_holders(PyObject* root, Py_ssize_t holders,
                       const std::vector<const void*>& mutables);

}  // namespace chunkwise
