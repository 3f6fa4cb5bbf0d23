#include "cpython/effort.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <string_view>

#include "program/operations.h"
#include "program/program.h"

namespace chunkwise {
namespace {

constexpr double kMaxBits = 1 << 20;
constexpr double kMaxNumber = 1 << 16;

// 0 unless it is an int; infinite if it is past 64 bits.
double magnitude(PyObject* object) {
  if (!PyLong_Check(object)) return 0;
  int overflow = 0;
  const auto value = static_cast<double>(PyLong_AsLongLongAndOverflow(object, &overflow));
  return overflow != 0 ? HUGE_VAL : std::abs(value);
}

double bits(PyObject* object) {
  return PyLong_Check(object) ? static_cast<double>(_PyLong_NumBits(object)) : 0;
}

// 0 unless it is a sequence.
double length(PyObject* object) {
  if (PySequence_Check(object) == 0) return 0;
  const Py_ssize_t size = PySequence_Size(object);
  if (size >= 0) return static_cast<double>(size);
  PyErr_Clear();
  return HUGE_VAL;
}

bool is_long_range(PyObject* object) {
  return PyRange_Check(object) && length(object) > kMaxWorkPerRecord;
}

bool is_long_repeat(PyObject* sequence, PyObject* times) {
  const bool built_in = PyList_Check(sequence) || PyTuple_Check(sequence) ||
                        (Py_TYPE(sequence)->tp_flags & Py_TPFLAGS_HEAPTYPE) == 0;
  return PyLong_Check(times) && built_in && length(sequence) * magnitude(times) > kMaxWorkPerRecord;
}

}  // namespace

bool shows_nan(std::span<PyObject* const> arguments) {
  return !arguments.empty() && std::ranges::any_of(arguments.subspan(1), [](PyObject* each) {
    return PyFloat_Check(each) && std::isnan(PyFloat_AS_DOUBLE(each));
  });
}

Growth growth_of(const Instruction& instruction) {
  const std::optional<Instruction> plain = operator_for(instruction.name, 2);
  const Name& name = plain ? plain->name : instruction.name;
  const bool call = instruction.op == Op::kCallLibrary || instruction.op == Op::kCallMethod;
  if (!call && instruction.op != Op::kBinary && instruction.op != Op::kInPlace) {
    const bool iterates = instruction.op == Op::kUnpack || instruction.op == Op::kCall;
    return iterates ? Growth::kByRange : Growth::kNone;
  }
  if (instruction.name == Operation::kPower) return Growth::kPowerOperator;
  if (name == Operation::kPow || name == Operation::kPower) return Growth::kPower;
  if (name == Operation::kShiftLeft) return Growth::kShift;
  if (name == Operation::kTimes) return Growth::kProduct;
  if (name == kCopySign || name == kPack) return Growth::kNanSign;
  if (name.has(kSizedByNumber)) return Growth::kByNumber;
  const bool iterates = call ? name != Operation::kLen : instruction.op == Op::kInPlace;
  return iterates ? Growth::kByRange : Growth::kNone;
}

bool turns_complex(Growth growth, std::span<PyObject* const> arguments) {
  if (growth != Growth::kPowerOperator || !PyFloat_Check(arguments[1])) return false;
  PyObject* const base = arguments[0];
  const double exponent = PyFloat_AS_DOUBLE(arguments[1]);
  const bool is_negative = PyFloat_Check(base) ? PyFloat_AS_DOUBLE(base) < 0
                                               : PyLong_Check(base) && _PyLong_Sign(base) < 0;
  return is_negative && std::isfinite(exponent) && exponent != std::floor(exponent);
}

bool is_too_much_work(Growth growth, std::span<PyObject* const> arguments) {
  // With a modulus, pow is quick.
  if (growth <= Growth::kProduct && arguments.size() != 2) return false;
  switch (growth) {
    case Growth::kNone:
      break;
    case Growth::kPower:
    case Growth::kPowerOperator:
      return bits(arguments[0]) > 1 && bits(arguments[0]) * magnitude(arguments[1]) > kMaxBits;
    case Growth::kShift:
      return magnitude(arguments[1]) > kMaxBits;
    case Growth::kProduct:
      return bits(arguments[0]) + bits(arguments[1]) > kMaxBits ||
             is_long_repeat(arguments[0], arguments[1]) ||
             is_long_repeat(arguments[1], arguments[0]);
    case Growth::kByNumber:
      return std::ranges::any_of(arguments, [](PyObject* argument) {
        return magnitude(argument) > kMaxNumber || is_long_range(argument);
      });
    case Growth::kByRange:
      return std::ranges::any_of(arguments, is_long_range);
    case Growth::kNanSign:
      return shows_nan(arguments);
  }
  return false;
}

}  // namespace chunkwise
