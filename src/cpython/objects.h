// Small helpers over CPython's C API.
#pragma once

#include <pybind11/pybind11.h>

#include <cmath>
#include <string>
#include <string_view>

namespace chunkwise {

namespace py = pybind11;

// Takes a new reference from the C API; null means that it raised.
inline py::object checked(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

inline void checked(int status) {
  if (status < 0) throw py::error_already_set();
}

inline py::object interned(const std::string& name) {
  return checked(PyUnicode_InternFromString(name.c_str()));
}

// The interpreter is never shut down, so what a static holds is never released.
inline py::handle for_ever(py::object object) {
  return object.release();
}

// For making many objects, none of them garbage: each collection would go through all of them
// again.
class CollectorPaused {
 public:
  CollectorPaused() = default;
  CollectorPaused(const CollectorPaused&) = delete;
  ~CollectorPaused() {
    if (was_on_ != 0) PyGC_Enable();
  }

 private:
  int was_on_ = PyGC_Disable();
};

}  // namespace chunkwise
