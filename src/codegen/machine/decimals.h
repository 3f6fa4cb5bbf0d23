// Finite Decimals whose coefficient fits a word. The operations here are exact, or decline.
#pragma once

#include <compare>
#include <optional>
#include <string>

#include "codegen/machine/objects.h"

namespace chunkwise::codegen {

// Of a Decimal, an int or a bool. None for others, and for a negative zero.
std::optional<SmallDecimal> small_decimal(Cell number);

std::optional<double> decimal_to_float(Cell number);
std::optional<SmallDecimal> add_decimals(SmallDecimal left, SmallDecimal right);
std::optional<std::strong_ordering> compare_decimals(Cell left, Cell right);

// As str() writes it.
std::string to_string(SmallDecimal number);

}  // namespace chunkwise::codegen
