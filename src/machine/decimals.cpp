#include "machine/decimals.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "machine/wide_decimal.h"
#include "program/decimal.h"

namespace chunkwise::codegen {

Cell pack_decimal(SmallDecimal number) {
  const int64_t word = decimal_word(number.coefficient, number.exponent);
  return word != 0 ? Cell{Tag::kDecimal, word} : Cell();
}

Cell pack_decimal(std::string_view text) {
  if (const int64_t word = parse_plain_decimal(text)) return {Tag::kDecimal, word};
  // A sign, "0.00000" and the digits; or a sign, the digits, a point and an exponent.
  constexpr size_t kLongestShort = 24;
  if (text.size() > kLongestShort) return {};
  const std::optional<DecimalParts> parts = split_decimal(text);
  if (!parts || parts->digits.size() > 18 || (parts->negative && parts->digits.empty())) return {};
  int64_t size = 0;
  for (const char digit : parts->digits)
    size = 10 * size + (digit - '0');
  return pack_decimal({parts->negative ? -size : size, parts->exponent});
}

bool align(SmallDecimal& left, SmallDecimal& right) {
  SmallDecimal& coarser = left.exponent > right.exponent ? left : right;
  for (const int finer = std::min(left.exponent, right.exponent); coarser.exponent > finer;
       --coarser.exponent) {
    if (__builtin_mul_overflow(coarser.coefficient, 10, &coarser.coefficient)) return false;
  }
  return true;
}

std::optional<double> decimal_to_float(Cell number) {
  const std::optional<SmallDecimal> small = small_decimal(number);
  if (!small || number.tag != Tag::kDecimal) return std::nullopt;
  SmallDecimal one{1, 0};
  SmallDecimal same = *small;
  // The quotient of two exact doubles is correctly rounded.
  if (align(same, one) && std::abs(same.coefficient) <= kExactInFloat) {
    return static_cast<double>(same.coefficient) / static_cast<double>(one.coefficient);
  }
  const std::string text = to_string(*small);
  double value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

std::optional<SmallDecimal> add_decimals(SmallDecimal left, SmallDecimal right) {
  if (!align(left, right) ||
      __builtin_add_overflow(left.coefficient, right.coefficient, &left.coefficient)) {
    return std::nullopt;
  }
  return left;
}

std::optional<std::strong_ordering> compare_decimals(Cell left, Cell right) {
  std::optional<SmallDecimal> a = small_decimal(left);
  std::optional<SmallDecimal> b = small_decimal(right);
  if (a && b && align(*a, *b)) return a->coefficient <=> b->coefficient;
  const WideResult wide_left = WideDecimal::of(left);
  const WideResult wide_right = WideDecimal::of(right);
  return wide_left && wide_right ? compare(*wide_left, *wide_right) : std::nullopt;
}

std::string to_string(SmallDecimal number) {
  return decimal_text(fmt::format_int(number.coefficient).str(), number.exponent);
}

}  // namespace chunkwise::codegen
