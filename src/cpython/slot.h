// A register of the interpreter. An int or a float that has only been computed with is kept without
// an object. It gets one, for good, when anything else first reads it, so identity is as in
// CPython. It owns its reference but has no destructor: its routine clears it. The thread must hold
// the GIL.
#pragma once

#include <Python.h>

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <utility>

#include "cpython/internals.h"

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
  void take(PyObject* owned) { replace(std::bit_cast<uintptr_t>(owned)); }
  void share(PyObject* borrowed) { take(Py_XNewRef(borrowed)); }

  // For an object that will be computed with often.
  void share_unpacked(PyObject* borrowed) {
    share(borrowed);
    if (int64_t whole = 0; read(whole)) {
      word_ = whole;
      state_ |= kInteger;
    } else if (borrowed != nullptr && PyFloat_CheckExact(borrowed)) {
      word_ = std::bit_cast<int64_t>(PyFloat_AS_DOUBLE(borrowed));
      state_ |= kReal;
    }
  }

  void set_integer(int64_t value) {
    word_ = value;
    replace(kInteger);
  }
  void set_real(double value) {
    word_ = std::bit_cast<int64_t>(value);
    replace(kReal);
  }
  void set_truth(bool truth) { share(truth ? Py_True : Py_False); }

  // Unless `keeps_identity`, a number other than NaN may come to have two objects. False, with an
  // exception set, as for object().
  bool copy(Slot& other, bool keeps_identity) {
    if (other.pointer() == nullptr) {
      const bool is_plain =
          other.state_ == kInteger || (other.state_ == kReal && !std::isnan(other.real()));
      if ((keeps_identity || !is_plain) && other.box() == nullptr) return false;
    }
    Py_XINCREF(other.pointer());
    word_ = other.word_;
    replace(other.state_);
    return true;
  }

  // A borrowed reference. Null, with an exception set, if it is unset or memory has run out.
  PyObject* object() { return pointer() ?: box(); }
  // Null unless it has an object.
  PyObject* pointer() const { return std::bit_cast<PyObject*>(state_ & ~kTags); }

  // False unless it is a small int.
  [[gnu::always_inline]] bool read(int64_t& value) const {
    if ((state_ & kTags) != 0 || state_ == kUnset) [[likely]] {
      value = word_;
      return (state_ & kInteger) != 0;
    }
    if (!PyLong_CheckExact(pointer())) return false;
    const auto [digits, size] = digits_of_int(pointer());
    if (size < -2 || size > 2) return false;
    value = size % 2 != 0 ? size * digits[0]
            : size == 0   ? 0
                          : size / 2 * (digits[0] + (int64_t{digits[1]} << PyLong_SHIFT));
    return true;
  }

  // Sets this to `left` and `right` combined. False, with nothing changed, if CPython must do it.
  [[gnu::always_inline]] bool compute(Arithmetic arithmetic, const Slot& left, const Slot& right) {
    return with_numbers(left, right, [&](auto a, auto b) __attribute__((always_inline)) {
      return compute(arithmetic, a, b);
    });
  }

  // Likewise.
  [[gnu::always_inline]] static bool compare(Arithmetic arithmetic, const Slot& left,
                                             const Slot& right, bool& holds) {
    return with_numbers(left, right, [&](auto a, auto b) __attribute__((always_inline)) {
      // By less, equal, greater and unordered, from the lowest bit.
      static constexpr std::array<uint8_t, 6> kOutcomes = {1, 3, 4, 6, 2, 13};
      const int outcome = 3 - 3 * int{a < b} - 2 * int{a == b} - int{a > b};
      const int relation = static_cast<int>(arithmetic) - static_cast<int>(Arithmetic::kLess);
      holds = (kOutcomes[relation] >> outcome & 1) != 0;
      return true;
    });
  }

 private:
  static constexpr uintptr_t kUnset = 0;
  static constexpr uintptr_t kInteger = 1;
  static constexpr uintptr_t kReal = 2;
  static constexpr uintptr_t kTags = kInteger | kReal;
  static constexpr int64_t kExactInFloat = int64_t{1} << 53;

  static bool is_exact(int64_t value) { return value >= -kExactInFloat && value <= kExactInFloat; }

  double real() const { return std::bit_cast<double>(word_); }

  [[gnu::always_inline]] void replace(uintptr_t state) {
    PyObject* const old = pointer();
    state_ = state;
    Py_XDECREF(old);
  }

  [[gnu::noinline]] PyObject* box() {
    if (state_ == kUnset) {
      PyErr_SetString(PyExc_UnboundLocalError, "a variable is read before it has a value");
      return nullptr;
    }
    PyObject* made = state_ == kInteger ? PyLong_FromLongLong(word_) : PyFloat_FromDouble(real());
    state_ |= std::bit_cast<uintptr_t>(made);
    return made;
  }

  [[gnu::always_inline]] bool read(double& value) const {
    if ((state_ & kReal) != 0) {
      value = real();
    } else if (state_ > kTags && PyFloat_CheckExact(pointer())) {
      value = PyFloat_AS_DOUBLE(pointer());
    } else if (int64_t whole = 0; read(whole) && is_exact(whole)) {
      value = static_cast<double>(whole);
    } else {
      return false;
    }
    return true;
  }

  template <class Use>
  [[gnu::always_inline]] static bool with_numbers(const Slot& left, const Slot& right, Use use) {
    int64_t i = 0;
    int64_t j = 0;
    if (left.read(i) && right.read(j)) return use(i, j);
    double x = 0;
    double y = 0;
    return left.read(x) && right.read(y) && use(x, y);
  }

  [[gnu::always_inline]] bool compute(Arithmetic arithmetic, int64_t i, int64_t j) {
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
        return false;
    }
    set_integer(result);
    return true;
  }

  [[gnu::always_inline]] bool compute(Arithmetic arithmetic, double x, double y) {
    if (arithmetic > Arithmetic::kDivide || (arithmetic == Arithmetic::kDivide && y == 0))
      return false;
    set_real(arithmetic == Arithmetic::kAdd        ? x + y
             : arithmetic == Arithmetic::kSubtract ? x - y
             : arithmetic == Arithmetic::kMultiply ? x * y
                                                   : x / y);
    return true;
  }

  // An object's address or zero, plus a tag if `word_` has its number.
  uintptr_t state_ = kUnset;
  int64_t word_ = 0;
};

}  // namespace chunkwise
