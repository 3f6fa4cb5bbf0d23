// Sorts that leave a long list in the cluster, and the statistics that read a few of its ranks.
// For the driver's thread only.
#pragma once

#include <optional>

#include "frontend/remote/stand_in.h"

namespace chunkwise {

struct SortOptions {
  py::object key = py::none();
  bool reverse = false;
};

// None unless they are plain ones.
std::optional<SortOptions> sort_options(const py::dict& keywords);

// sorted(), whose result may be a stand-in called `name`.
py::object sort_anywhere(py::handle iterable, py::object key, bool reverse,
                         const std::string& name);

// The same, but never lazy. If `paired`, `iterable` is a list of (sort key, item).
py::object sort_eagerly(py::handle iterable, const SortOptions& options, bool paired,
                        const std::string& name);

// Whether the class is a named tuple's with no comparisons of its own.
bool compares_as_tuple(py::handle type);

// list.sort() on a stand-in. False if it has done nothing.
bool sort_in_place(py::handle list, const SortOptions& options);

// For a dict's keys or a set's members that are totally ordered, so that no two tie: a view of them
// that is cheaper to loop over. Else the object itself.
py::object in_any_order_if_sortable(py::handle stand_in);

// Whether the library's function sorts its data, and then only indexes and measures it.
bool takes_ranks(const std::string& name);
py::object statistic_by_rank(py::handle function, py::handle data, const py::dict& keywords);

}  // namespace chunkwise
