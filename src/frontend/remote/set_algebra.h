// Sets that are made from held sets and dicts. A pass finds the members. A set's order depends on
// how CPython built it, so if that is ever needed the operands are filled and CPython builds it.
// For the driver's thread only.
#pragma once

#include "frontend/remote/stand_in.h"

namespace chunkwise {

// A real set, or a stand-in for one.
bool is_any_set(py::handle object);

// set(stand_in) for a dict or a set; null if it cannot stay in the cluster.
py::object set_of_keys(py::handle stand_in, const std::string& name);

}  // namespace chunkwise
