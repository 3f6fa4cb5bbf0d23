// Python objects without parts, to Values and back.
#pragma once

#include <pybind11/pybind11.h>

#include "program/value.h"

namespace chunkwise {

namespace py = pybind11;

// Unbound unless the object's exact type is one of the kinds from kNone to kTimedelta.
Value scalar_to_value(py::handle object);

// Null unless the value is of one of those kinds.
py::object scalar_to_python(const Value& value);

}  // namespace chunkwise
