// Operations on stand-ins that need no entry to come to the driver. Each gives null where it cannot
// help; the caller then fills the collection and lets CPython do it. For the driver's thread only.
#pragma once

#include <span>
#include <string_view>

#include "frontend/remote/operators.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {

// A list's slice, or the IndexError for an index past its end.
py::object item_in_cluster(py::handle stand_in, py::handle index);

// tuple(zip(*rows)), if that has `width` items.
py::object columns_in_cluster(py::handle rows, size_t width);

// function(*values), for a set's `union` and the values of a dict.
py::object union_of_all(py::handle function, py::handle values);

py::object method_in_cluster(py::handle stand_in, std::string_view name, const py::list& arguments,
                             const py::dict& keywords);

// `name` is the library's for `function`, and the first argument draws on the table. The result may
// be a stand-in, which messages call `result`.
py::object call_in_cluster(const std::string& name, py::handle function, const py::list& arguments,
                           const py::dict& keywords, const std::string& result);

// What the model of `name` is to be given for the stand-in that is its argument `index`.
py::object argument_for_model(const std::string& name, size_t index, py::handle stand_in,
                              bool has_key_function);

// `operation` is a class name in `ast`, such as "BitAnd" or "Eq". Either side may be real.
py::object operation_in_cluster(std::string_view operation, py::handle left, py::handle right);

// The same for `left op= right`, where `left` is a variable that may hold the result.
py::object update_in_cluster(const Operator& operation, py::handle left, py::handle right);

// Calls a model that gathers and returns a collection, which may be left in the cluster as `name`.
// `is_ranked` is as in a HoldingCall.
py::object gather_held(const char* model, const std::string& name, const py::tuple& arguments,
                       bool is_ranked = false);

}  // namespace chunkwise
