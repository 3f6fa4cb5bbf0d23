// Lists that passes have filled with summaries in place of their items (Fold::kSummary).
// For the driver's thread only.
#pragma once

#include "cpython/convert.h"
#include "runtime/selection.h"

namespace chunkwise {

// Items that no piece has folded get one of their own, with this `name`.
Selection::Parts summaries_in(py::handle list, Bytes name, const SummaryRequest& request);

// The sum and the sum of squares, as Fractions. For one that `is_summed`.
py::tuple exact_sums(const Summary& summary);

// The same for the models, of a list of finite floats.
py::tuple exact_sums_in(py::handle list);

}  // namespace chunkwise
