// Finite Decimals as a coefficient and a power of ten, for exact comparisons and sums.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace chunkwise {

struct DecimalParts {
  bool negative = false;
  std::string digits;  // No leading zeros; empty for zero.
  int exponent = 0;
};

// None for NaN, the infinities, and exponents too large to work with.
std::optional<DecimalParts> split_decimal(std::string_view text);

// As str() writes the Decimal with this signed coefficient.
std::string decimal_text(std::string text, int exponent);

}  // namespace chunkwise
