// Small helpers for text, and the rules for the text behind str and decimal fields.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace chunkwise {

constexpr bool is_digit(char c) {
  return c >= '0' && c <= '9';
}

inline bool among(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

// Removes the digits at the front of `text`, and returns them.
inline std::string_view take_digits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, is_digit));
  text.remove_prefix(digits.size());
  return digits;
}

// Strict, as Python decodes: no surrogates and no overlong forms.
bool is_utf8(std::string_view text);

// The value of a decimal. A finite one is 0.`digits` times ten to the `exponent`.
struct DecimalValue {
  enum class Kind : uint8_t { kZero, kFinite, kInfinity, kNan };

  Kind kind = Kind::kZero;
  bool negative = false;
  std::string digits;  // Without leading or trailing zeros.
  int32_t exponent = 0;
};

inline constexpr size_t kMaxDecimalBytes = 1000;

// Reads "-12.50", ".5", "1E+9" (six exponent digits at most), "Infinity" and "NaN".
std::optional<DecimalValue> parse_decimal(std::string_view text);

}  // namespace chunkwise
