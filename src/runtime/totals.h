// Sums whose order does not matter: of ints, of Decimals and of timedeltas.
#pragma once

#include <optional>

#include "program/value.h"

namespace chunkwise {

// A magnitude is a bound, so its own rounding must not lower it.
inline constexpr double kRoundingAllowance = 1 + 1e-6;

// The absolute value of an addend that add_exactly() takes, or None.
std::optional<double> magnitude_of(const Value& addend);

// The sum without any rounding. Throws CannotFold if the two do not add, or it is too large.
Value add_exactly(const Value& left, const Value& right);

}  // namespace chunkwise
