// CPython calls `owner.method(...)` through the class's descriptor, and words a complaint about the
// arguments otherwise than the bound method does, which is what a hook is given.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// `callee` may be any callable.
inline pybind11::object call_as_method(pybind11::handle callee, pybind11::handle positional,
                                       pybind11::handle keywords) {
  PyObject* const owner =
      PyCFunction_Check(callee.ptr()) ? PyCFunction_GET_SELF(callee.ptr()) : nullptr;
  if (owner == nullptr) return callee(*positional, **keywords);
  const PyMethodDef* const own = reinterpret_cast<PyCFunctionObject*>(callee.ptr())->m_ml;
  PyObject* const member = _PyType_Lookup(Py_TYPE(owner), pybind11::str(own->ml_name).ptr());
  const bool is_it = member != nullptr && Py_IS_TYPE(member, &PyMethodDescr_Type) &&
                     reinterpret_cast<PyMethodDescrObject*>(member)->d_method == own;
  return is_it ? pybind11::handle(member)(pybind11::handle(owner), *positional, **keywords)
               : callee(*positional, **keywords);
}

}  // namespace chunkwise
