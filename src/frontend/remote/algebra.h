// Operations on stand-ins that need no entry to come to the driver. Each gives null where it cannot
// help; the caller then fills the collection and lets CPython do it. For the driver's thread only.
#pragma once

#include <span>
#include <string_view>

#include "frontend/remote/stand_in.h"

namespace chunkwise {

// A list's slice, or the IndexError for an index past its end.
py::object item_in_cluster(py::handle stand_in, py::handle index);

// `arguments` and `names` are as for a vector call.
py::object method_in_cluster(py::handle stand_in, std::string_view name,
                             std::span<PyObject* const> arguments, PyObject* names);

// Whether the model of the function `name` may be given this stand-in as its argument `index`.
bool model_reads(const std::string& name, size_t index, py::handle stand_in);

// `operation` is a class name in `ast`, such as "BitAnd" or "Eq". Either side may be real.
py::object operation_in_cluster(std::string_view operation, py::handle left, py::handle right);

}  // namespace chunkwise
