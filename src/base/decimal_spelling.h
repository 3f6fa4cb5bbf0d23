// The one reader of a decimal's text. A column keeps that text as it was written, so it may have a
// plus sign, zeros in front or a small "e", none of which Python's str() writes. Thread-safe.
#pragma once

#include "base/text.h"

namespace chunkwise {

// The parts of the text, which they point into.
struct DecimalSpelling {
  enum class Kind : uint8_t { kFinite, kInfinity, kNan };

  Kind kind = Kind::kFinite;
  bool negative = false;
  std::string_view whole;  // The digits before the point.
  std::string_view fraction;
  int64_t power = 0;  // The number after the "E".
  size_t power_digits = 0;

  // The power of ten of the last digit.
  int64_t exponent() const { return power - static_cast<int64_t>(fraction.size()); }
  // Without zeros in front; empty for zero.
  std::string coefficient() const;
};

// None for anything else, such as a NaN that signals or has a payload.
std::optional<DecimalSpelling> read_decimal(std::string_view text);

}  // namespace chunkwise
