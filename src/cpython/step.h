// Instructions with their names, constants and operators resolved, ready to interpret.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

#include "cpython/convert.h"
#include "cpython/effort.h"
#include "cpython/slot.h"
#include "program/ir.h"

namespace chunkwise {

struct Step {
  Op op = Op::kMove;
  std::vector<Register> arguments;
  uint32_t index = 0;

  // The constant, the attribute's or method's name, the callee, or for an item the Counter type.
  py::object object;
  py::object keywords;          // A tuple of names; null if there are none.
  unaryfunc unary = nullptr;    // Also the conversion of a kFormat.
  binaryfunc binary = nullptr;  // Also a comparison.
  Arithmetic arithmetic = Arithmetic::kNone;
  Growth growth = Growth::kNone;
  bool needs_machine = false;  // Or else `apply` can run it.
};

Step resolve(const Instruction& instruction, Definitions& definitions);

// Runs a step that needs nothing but its arguments. Returns a new reference, or null if it raised.
PyObject* apply(const Step& step, PyObject* const* arguments, const Definitions& definitions);

}  // namespace chunkwise
