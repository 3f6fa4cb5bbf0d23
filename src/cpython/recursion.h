#pragma once

#include <Python.h>

namespace chunkwise {

// Runs `call`, which does not throw, for a wrapper that has cost a level of the recursion limit
// which plain Python would not have used.
template <class Call>
PyObject* call_for_wrapper(Call call) {
  PyThreadState* const thread = PyThreadState_Get();
  ++thread->recursion_remaining;
  PyObject* const result = call();
  --thread->recursion_remaining;
  return result;
}

}  // namespace chunkwise
