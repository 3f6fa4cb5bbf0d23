// Finite Decimals of up to 38 digits, with the decimal module's arithmetic. An operation gives none
// where that would raise, or the numbers are longer.
#pragma once

#include <compare>
#include <optional>

#include "machine/decimal_context.h"
#include "machine/heap.h"

namespace chunkwise::codegen {

struct WideDecimal {
  unsigned __int128 size = 0;
  int exponent = 0;
  bool negative = false;

  // Of a Decimal, an int or a bool.
  static std::optional<WideDecimal> of(Cell number);
  Cell to_cell(Heap& heap) const;
  WideDecimal operator-() const { return {size, exponent, !negative}; }
};

using WideResult = std::optional<WideDecimal>;

// The context must be quiet.
WideResult rounded(WideDecimal number, const DecimalContext& context);
WideResult add(WideDecimal left, WideDecimal right, const DecimalContext& context);
WideResult multiply(WideDecimal left, WideDecimal right, const DecimalContext& context);
WideResult divide(WideDecimal left, WideDecimal right, const DecimalContext& context);
// `//` or `%`.
WideResult divide_whole(WideDecimal left, WideDecimal right, bool remainder, int precision);

WideResult rescale(WideDecimal number, int exponent, Rounding rounding, int precision);
std::optional<std::strong_ordering> compare(WideDecimal left, WideDecimal right);

}  // namespace chunkwise::codegen
