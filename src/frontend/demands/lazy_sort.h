// A sorted list that has not been sorted. Its first or last few items take one pass that keeps only
// those, and a few ranks of numbers are selected (ranks.h). Any other use makes the sort.
// For the driver's thread only.
#pragma once

#include "frontend/demands/sorting.h"

namespace chunkwise {

// The name under which these are banned, like a model.
inline constexpr const char* kLazySorts = "<lazy sorts>";

// Each gives a stand-in called `name`, or null if the sort must be made now.

// `items` is a list that nothing else is going to change, of (sort key, item) if `paired`.
py::object sort_lazily(py::handle items, bool paired, bool reverse, const std::string& name);

// For a held collection or its view. The keys are taken later too, if nothing could tell.
py::object sort_lazily(py::handle held, const SortOptions& options, const std::string& name);

// What bisect_left or, `with_equals`, bisect_right gives. Null unless `list` is lazily sorted, and
// a count can tell.
py::object place_by_counting(py::handle list, py::handle item, bool with_equals);

// The list that a lazily sorted one has the items of, if it `has_summary`; else `list`.
// A sum of floats depends on their order, so no pass is made for it.
py::object in_any_order(py::handle list, bool is_for_sum = false);

}  // namespace chunkwise
