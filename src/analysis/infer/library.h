// The standard library's pure functions of scalars, and the kind of each one's result. Those that
// take or make containers are modelled in infer_calls.cpp. Anything else never runs in a piece.
//
// A result is one letter:
//   b bool   i int   I int of any size   f float   s str   y bytes   d Decimal
//   n a number like the arguments        x any scalar      u a Fraction, zone, time or pattern
//   T datetime or date   L timedelta     o a library object   m one of those, or None
//   l a list of str      t a tuple of scalars    k a dict of scalars    j any JSON value
//   h a hash object   g a match's group or groups   G a list of those
#pragma once

#include <optional>
#include <string_view>

namespace chunkwise::analysis {

std::optional<char> pure_function(std::string_view name);

// Of a str, bytes, number, date, pattern, match or hash.
std::optional<char> scalar_method(std::string_view name);
std::optional<char> scalar_attribute(std::string_view name);

}  // namespace chunkwise::analysis
