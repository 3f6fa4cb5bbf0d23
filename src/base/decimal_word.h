// A short decimal as one word: its coefficient times 256, plus a low byte that holds twice its
// exponent plus one. Storage and native code share the form. A word is odd, so zero is none.
#pragma once

#include <cstdint>
#include <string_view>

namespace chunkwise {

inline constexpr int64_t kMaxCoefficient = 9'999'999'999'999'999;
inline constexpr int kMaxDecimalExponent = 40;
inline constexpr int kDecimalScaleBits = 8;

// Zero if it is too long.
constexpr int64_t decimal_word(int64_t coefficient, int exponent) {
  if (coefficient > kMaxCoefficient || coefficient < -kMaxCoefficient ||
      exponent > kMaxDecimalExponent || exponent < -kMaxDecimalExponent) {
    return 0;
  }
  return coefficient * 256 + static_cast<uint8_t>(2 * exponent + 1);
}

constexpr int64_t coefficient_of(int64_t word) {
  return word >> kDecimalScaleBits;
}
constexpr int exponent_of(int64_t word) {
  return static_cast<int8_t>(word) >> 1;
}

// The word of a text such as "-12.50", from which write_plain_decimal gives that very text back.
// Zero for any other: one with an exponent, a plus sign or extra zeros in front, or a negative
// zero.
int64_t parse_plain_decimal(std::string_view text);

inline constexpr size_t kMaxPlainDecimalBytes = kMaxDecimalExponent + 3;
// Returns the end of the text. The exponent must not be above zero.
char* write_plain_decimal(int64_t word, char* out);

}  // namespace chunkwise
