#include "cpython/likeness.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"

namespace chunkwise {
namespace {

// The real function is kept where another has its module's name.
PyObject*& module_of(PyObject* function) {
  return reinterpret_cast<PyCFunctionObject*>(function)->m_module;
}

// Null if it is no lookalike.
PyObject* real_of(PyObject* function) {
  PyObject* const kept = PyCFunction_Check(function) ? module_of(function) : nullptr;
  return kept != nullptr && PyCallable_Check(kept) != 0 ? kept : nullptr;
}

// None of these gives a way to call the real one.
bool describes(PyObject* name) {
  constexpr std::array kNames{
      "__annotations__", "__code__", "__defaults__", "__doc__",  "__kwdefaults__",
      "__module__",      "__name__", "__qualname__", "__self__", "__text_signature__"};
  return PyUnicode_Check(name) && std::ranges::any_of(kNames, [&](const char* each) {
           return PyUnicode_CompareWithASCIIString(name, each) == 0;
         });
}

void show_real_functions() {
  static const getattrofunc plain_attribute = PyCFunction_Type.tp_getattro;
  static const reprfunc plain_text = PyCFunction_Type.tp_repr;
  PyCFunction_Type.tp_getattro = [](PyObject* function, PyObject* name) {
    PyObject* const real = real_of(function);
    if (real == nullptr || !describes(name)) return plain_attribute(function, name);
    return PyCFunction_Check(real) ? plain_attribute(real, name) : PyObject_GetAttr(real, name);
  };
  PyCFunction_Type.tp_repr = [](PyObject* function) {
    PyObject* const real = real_of(function);
    return real != nullptr ? PyObject_Repr(real) : plain_text(function);
  };
}

}  // namespace

py::object looking_like(py::handle real, py::object ours) {
  CW_CHECK(PyCFunction_Check(ours.ptr()));
  show_real_functions();
  Py_XDECREF(std::exchange(module_of(ours.ptr()), Py_NewRef(real_of(real.ptr()) ?: real.ptr())));
  return ours;
}

bool is_of_another_class(py::handle function) {
  PyObject* const raw = function.ptr();
  const bool is_bound = PyMethod_Check(raw);
  PyObject* const real = real_of(is_bound ? PyMethod_GET_FUNCTION(raw) : raw);
  return real != nullptr && !(is_bound ? PyFunction_Check(real) : PyCFunction_Check(real));
}

bool is_lookalike(py::handle function) {
  PyObject* const raw = function.ptr();
  return real_of(PyMethod_Check(raw) ? PyMethod_GET_FUNCTION(raw) : raw) != nullptr;
}

}  // namespace chunkwise
