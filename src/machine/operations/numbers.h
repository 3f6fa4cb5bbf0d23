// CPython's float and integer arithmetic, where it is more than one machine instruction.
#pragma once

#include <cstdint>

#include "machine/cell.h"

namespace chunkwise::codegen {

inline double to_float(Cell number) {
  return number.tag == Tag::kFloat ? number.as_float() : static_cast<double>(number.word);
}

// The divisor is not zero.
double float_modulo(double dividend, double divisor) noexcept;
double float_floor_divide(double dividend, double divisor) noexcept;

// round(value, digits), or NaN where that needs CPython's decimal conversion.
double round_to_digits(double value, int64_t digits) noexcept;

// The divisor is positive.
constexpr int64_t floor_divide(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

constexpr int64_t floor_modulo(int64_t dividend, int64_t divisor) {
  return dividend % divisor + (dividend % divisor < 0 ? divisor : 0);
}

}  // namespace chunkwise::codegen
