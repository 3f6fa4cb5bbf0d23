// The job's decimal context, as far as native code follows it.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "program/value.h"

namespace chunkwise::codegen {

// A way of rounding has a bit for each case, set if it goes away from zero. A case's number adds up
// what holds of it: the part that is dropped is above zero, is at least half, and is above half;
inline constexpr int kRoundsOdd = 4;       // the part that is kept is odd;
inline constexpr int kRoundsNegative = 8;  // the number is negative.
using Rounding = uint16_t;

inline constexpr Rounding kRoundDown = 0;
inline constexpr Rounding kRoundHalfEven = 0xc8c8;
inline constexpr Rounding kRoundFloor = 0xee00;
inline constexpr Rounding kRoundCeiling = 0x00ee;

// By decimal's name for it. None for ROUND_05UP.
std::optional<Rounding> rounding_named(std::string_view name);

struct DecimalContext {
  // From current_decimal_context().
  static DecimalContext read(const Value& context);

  int precision = 0;
  Rounding rounding = kRoundHalfEven;
  // It leaves every short Decimal as it is, and cancels to a positive zero.
  bool is_roomy = false;
  // It rounds, and compares with floats, without raising, and no exponent here is near its limits.
  bool is_quiet = false;
};

}  // namespace chunkwise::codegen
