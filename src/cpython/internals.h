// The parts of CPython that are laid out otherwise in each of the versions that have a runner
// (docs/guide/environments.md). Frames are in frontend/place.cpp. Use these, and not the fields.
#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>

#if PY_MINOR_VERSION >= 13
extern "C" PyObject* _PySet_Dummy;
#endif

namespace chunkwise {

// Borrowed. From 3.12, `tp_dict` is null in the built-in classes.
inline PyObject* members_of_type(PyTypeObject* type) {
#if PY_MINOR_VERSION >= 12
  PyObject* const members = PyType_GetDict(type);
  Py_XDECREF(members);
  return members;
#else
  return type->tp_dict;
#endif
}

struct IntDigits {
  const digit* digits;
  Py_ssize_t signed_count;
};

[[gnu::always_inline]] inline IntDigits digits_of_int(PyObject* number) {
  const auto* const raw = reinterpret_cast<PyLongObject*>(number);
#if PY_MINOR_VERSION >= 12
  const auto tag = static_cast<Py_ssize_t>(raw->long_value.lv_tag);
  return {raw->long_value.ob_digit,
          (1 - (tag & _PyLong_SIGN_MASK)) * (tag >> _PyLong_NON_SIZE_BITS)};
#else
  return {raw->ob_digit, Py_SIZE(number)};
#endif
}

// Borrowed.
inline PyObject* dict_of_view(PyObject* view) {
  struct DictView {
    PyObject head;
    PyObject* dict;
  };
  return reinterpret_cast<DictView*>(view)->dict;
}

// Every change to any dict gives it a number that no dict has had. It is never 0.
inline uint64_t version_of_dict(pybind11::handle dict) {
  const auto* const raw = reinterpret_cast<PyDictObject*>(dict.ptr());
  // From 3.13 a change of an attribute does not show in an object's dict, so one is always assumed.
  static uint64_t made_up = uint64_t{1} << 63;
  return PY_MINOR_VERSION >= 13 && raw->ma_values != nullptr ? ++made_up : raw->ma_version_tag;
}

// Runs `call`, which does not throw, for a wrapper that has cost a level of the recursion limit
// which plain Python would not have used. From 3.12, calls of C have a limit of their own.
template <class Call>
PyObject* call_for_wrapper(Call call) {
#if PY_MINOR_VERSION >= 12
  int& remaining = PyThreadState_Get()->c_recursion_remaining;
#else
  int& remaining = PyThreadState_Get()->recursion_remaining;
#endif
  ++remaining;
  PyObject* const result = call();
  --remaining;
  return result;
}

}  // namespace chunkwise
