// What a job holds in place of a lazy model: a real `map`, `enumerate` or the like, so that nothing
// that looks at its type can tell. Hooks take the model out of it. Any other code that advances or
// copies it makes the job start again without the model.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

namespace py = pybind11;

// An instance of `type`, one of the library's iterators, that stands for the Stage `stage`.
py::object make_shell(py::handle type, py::object stage);

// The stage that `object` stands for, or else `object` itself.
PyObject* without_shell(PyObject* object);

}  // namespace chunkwise
