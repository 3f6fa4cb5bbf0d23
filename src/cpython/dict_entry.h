#pragma once

#include <Python.h>

namespace chunkwise {

// Borrowed, or null. Errors from the key are dropped: from 3.13 on, PyDict_GetItem prints them.
inline PyObject* entry_if_any(PyObject* dict, PyObject* key) {
  if (PY_MINOR_VERSION < 13) return PyDict_GetItem(dict, key);
  PyObject* const found = PyDict_GetItemWithError(dict, key);
  if (found == nullptr) PyErr_Clear();
  return found;
}

}  // namespace chunkwise
