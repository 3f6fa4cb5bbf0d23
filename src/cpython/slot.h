// A register of the interpreter. An int or a float that has only been computed with is kept without
// an object. It gets one, for good, when anything else first reads it, so identity is as in
// CPython. It owns its reference but has no destructor: its frame clears it. The thread must hold
// the GIL.
#pragma once

#include <Python.h>

#include <bit>
#include <cstdint>
#include <utility>

namespace chunkwise {

// The operators that have a short way for ints and floats.
enum class Arithmetic : uint8_t {
  kNone,
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kFloorDivide,
  kRemainder,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kEqual,
  kNotEqual,
};

class Slot {
 public:
  void clear() { replace(kUnset); }
  void take(PyObject* owned) { replace(reinterpret_cast<uintptr_t>(owned)); }
  void share(PyObject* borrowed) { take(Py_XNewRef(borrowed)); }

  void set_integer(int64_t value) {
    word_ = value;
    replace(kInteger);
  }
  void set_real(double value) {
    word_ = std::bit_cast<int64_t>(value);
    replace(kReal);
  }

  // A borrowed reference. Null, with an exception set, if it is unset or memory has run out.
  PyObject* object() { return state_ > kReal ? pointer(state_) : box(); }

  // Sets this to `left` and `right` combined. False, with nothing changed, if CPython must do it.
  bool compute(Arithmetic arithmetic, const Slot& left, const Slot& right) {
    int64_t i = 0;
    int64_t j = 0;
    if (left.read(i) && right.read(j)) return compute(arithmetic, i, j);
    double x = 0;
    double y = 0;
    return left.read(x) && right.read(y) && compute(arithmetic, x, y);
  }

 private:
  static constexpr uintptr_t kUnset = 0;
  static constexpr uintptr_t kInteger = 1;
  static constexpr uintptr_t kReal = 2;
  static constexpr int64_t kExactInFloat = int64_t{1} << 53;

  static PyObject* pointer(uintptr_t state) { return std::bit_cast<PyObject*>(state); }
  static bool is_exact(int64_t value) { return value >= -kExactInFloat && value <= kExactInFloat; }

  void replace(uintptr_t state) {
    if (const uintptr_t old = std::exchange(state_, state); old > kReal) Py_DECREF(pointer(old));
  }

  PyObject* box() {
    if (state_ == kUnset) {
      PyErr_SetString(PyExc_UnboundLocalError, "a variable is read before it has a value");
      return nullptr;
    }
    PyObject* made = state_ == kInteger ? PyLong_FromLongLong(word_)
                                        : PyFloat_FromDouble(std::bit_cast<double>(word_));
    take(made);
    return made;
  }

  bool read(int64_t& value) const {
    if (state_ <= kReal) {
      value = word_;
      return state_ == kInteger;
    }
    if (!PyLong_CheckExact(pointer(state_))) return false;
    const digit* digits = reinterpret_cast<PyLongObject*>(pointer(state_))->ob_digit;
    const Py_ssize_t size = Py_SIZE(pointer(state_));
    if (size < -2 || size > 2) return false;
    value = size % 2 != 0 ? size * digits[0]
            : size == 0   ? 0
                          : size / 2 * (digits[0] + (int64_t{digits[1]} << PyLong_SHIFT));
    return true;
  }

  bool read(double& value) const {
    if (state_ == kReal) {
      value = std::bit_cast<double>(word_);
    } else if (state_ > kReal && PyFloat_CheckExact(pointer(state_))) {
      value = PyFloat_AS_DOUBLE(pointer(state_));
    } else if (int64_t whole = 0; read(whole) && is_exact(whole)) {
      value = static_cast<double>(whole);
    } else {
      return false;
    }
    return true;
  }

  bool compute(Arithmetic arithmetic, int64_t i, int64_t j) {
    int64_t result = 0;
    switch (arithmetic) {
      case Arithmetic::kAdd:
        if (__builtin_add_overflow(i, j, &result)) return false;
        break;
      case Arithmetic::kSubtract:
        if (__builtin_sub_overflow(i, j, &result)) return false;
        break;
      case Arithmetic::kMultiply:
        if (__builtin_mul_overflow(i, j, &result)) return false;
        break;
      case Arithmetic::kDivide:
        return is_exact(i) && is_exact(j) &&
               compute(arithmetic, static_cast<double>(i), static_cast<double>(j));
      case Arithmetic::kFloorDivide:
      case Arithmetic::kRemainder:
        if (i < 0 || j <= 0) return false;
        result = arithmetic == Arithmetic::kRemainder ? i % j : i / j;
        break;
      default:
        return compare(arithmetic, i, j);
    }
    set_integer(result);
    return true;
  }

  bool compute(Arithmetic arithmetic, double x, double y) {
    if (arithmetic >= Arithmetic::kLess) return compare(arithmetic, x, y);
    if (arithmetic > Arithmetic::kDivide || (arithmetic == Arithmetic::kDivide && y == 0))
      return false;
    set_real(arithmetic == Arithmetic::kAdd        ? x + y
             : arithmetic == Arithmetic::kSubtract ? x - y
             : arithmetic == Arithmetic::kMultiply ? x * y
                                                   : x / y);
    return true;
  }

  template <class Number>
  bool compare(Arithmetic arithmetic, Number a, Number b) {
    const bool holds = arithmetic == Arithmetic::kLess          ? a < b
                       : arithmetic == Arithmetic::kLessOrEqual ? a <= b
                       : arithmetic == Arithmetic::kGreater     ? a > b
                       : arithmetic == Arithmetic::kGreaterOrEqual
                           ? a >= b
                           : (a == b) == (arithmetic == Arithmetic::kEqual);
    share(holds ? Py_True : Py_False);
    return true;
  }

  uintptr_t state_;  // One of the three above, or an object's address. Its frame sets it to zero.
  int64_t word_;
};

}  // namespace chunkwise
