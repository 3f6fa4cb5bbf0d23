// Bounds on the work that a piece does for one record. A piece may run past a `break`, or from a
// wrong guess, and so meet work that CPython never would. It leaves such a record to the driver.
#pragma once

#include <pybind11/pybind11.h>

#include <span>

#include "program/ir.h"

namespace chunkwise {

// How an instruction's work can outgrow the size of its arguments.
enum class Growth : uint8_t {
  kNone,
  kPower,  // This and the next three have two arguments.
  kPowerOperator,
  kShift,
  kProduct,
  kByNumber,  // With the value of an int, as in math.factorial or str.zfill.
  kByRange,   // With the length of a range.
  kNanSign,   // It cannot, but its record is left to the driver likewise if shows_nan.
};

// These show the sign of a NaN that is not their first argument, and pieces may have changed it.
inline constexpr std::string_view kCopySign = "math.copysign";
inline constexpr std::string_view kPack = "struct.pack";
bool shows_nan(std::span<PyObject* const> arguments);

Growth growth_of(const Instruction& instruction);

bool is_too_much_work(Growth growth, std::span<PyObject* const> arguments);

// The analysis takes `**` on ints and floats to give one of those. So where it would give a complex
// number the program stops, wherever it runs.
bool turns_complex(Growth growth, std::span<PyObject* const> arguments);

}  // namespace chunkwise
