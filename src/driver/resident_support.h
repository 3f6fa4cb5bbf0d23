// The built-in copy of the support module (base/built_in_support.h). It is run once, before any
// fork, and each job that names it is lent that same module. For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

namespace py = pybind11;

py::handle resident_support();

// Gives its globals, and the dicts among them, their first values again. A change to one of its
// classes or functions stays, and is a trace like one in the standard library (guard/traces.h).
void restore_resident_support();

}  // namespace chunkwise
