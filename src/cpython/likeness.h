// Our functions that stand in the library's place show its names, docstrings and signatures.
#pragma once

#include "cpython/objects.h"

namespace chunkwise {

// Makes `ours`, a function in C, look like `real`, and gives it back.
py::object looking_like(py::handle real, py::object ours);

// Whether it is such a function, or a method of one. Its name does not say what it does.
bool is_lookalike(py::handle function);

// Whether it is one, and `type` would give another class for the real one.
bool is_of_another_class(py::handle function);

}  // namespace chunkwise
