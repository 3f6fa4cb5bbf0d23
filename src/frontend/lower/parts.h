// What an object refers to, as the collector sees it. No code of the object's runs.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

namespace chunkwise {

// Calls `visit` on each, for as long as it returns true.
template <class Visitor>
bool all_parts(pybind11::handle object, Visitor visit) {
  if (PyObject_IS_GC(object.ptr()) == 0) return true;
  const visitproc step = [](PyObject* part, void* visitor) {
    return (*static_cast<Visitor*>(visitor))(part) ? 0 : 1;
  };
  return Py_TYPE(object.ptr())->tp_traverse(object.ptr(), step, &visit) == 0;
}

inline std::vector<pybind11::handle> parts_of(pybind11::handle object) {
  std::vector<pybind11::handle> parts;
  all_parts(object, [&](PyObject* part) { return parts.emplace_back(part), true; });
  return parts;
}

}  // namespace chunkwise
