// A finite Decimal with up to 16 digits is held in its cell's word, which is then odd; any other is
// an Atom. The operations here are exact, or decline.
#pragma once

#include <compare>
#include <optional>
#include <string>

#include "base/decimal_word.h"
#include "machine/objects.h"

namespace chunkwise::codegen {

struct SmallDecimal {
  int64_t coefficient = 0;
  int exponent = 0;
};

// Of a Decimal in a word, an int or a bool.
inline std::optional<SmallDecimal> small_decimal(Cell number) {
  if (is(number, kIntegers)) return SmallDecimal{number.word, 0};
  if (number.tag != Tag::kDecimal || is_object(number)) return std::nullopt;
  return SmallDecimal{coefficient_of(number.word), exponent_of(number.word)};
}

// Unbound if it does not fit a word. A negative zero does not.
Cell pack_decimal(SmallDecimal number);
Cell pack_decimal(std::string_view text);

std::optional<double> decimal_to_float(Cell number);
std::optional<SmallDecimal> add_decimals(SmallDecimal left, SmallDecimal right);
std::optional<std::strong_ordering> compare_decimals(Cell left, Cell right);
// Gives both the lower of their exponents. False if one overflows.
bool align(SmallDecimal& left, SmallDecimal& right);

// As str() writes it.
std::string to_string(SmallDecimal number);

}  // namespace chunkwise::codegen
