// Sets that are made from held sets and dicts. A pass finds the members. A set's order depends on
// how CPython built it, so if that is ever needed the operands are filled and CPython builds it.
// For the driver's thread only.
#pragma once

#include "frontend/remote/operators.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {

// A real set, or a stand-in for one.
bool is_any_set(py::handle object);

// set(stand_in) for a dict or a set; null if it cannot stay in the cluster.
py::object set_of_keys(py::handle stand_in, const std::string& name);

// These are as operation_in_cluster and update_in_cluster; the second is for a set on the left.
py::object set_operation(std::string_view operation, py::handle left, py::handle right);
py::object update_set(const Operator& operation, py::handle left, py::handle right);

}  // namespace chunkwise
