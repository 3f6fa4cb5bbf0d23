#include "runtime/totals.h"

#include <fmt/format.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <cstdlib>

#include "program/compare.h"
#include "program/decimal.h"
#include "runtime/group_index.h"

namespace chunkwise {
namespace {

using boost::multiprecision::cpp_int;

struct Scaled {
  cpp_int coefficient;
  int exponent = 0;

  cpp_int at_exponent(int lower) const { return coefficient * pow(cpp_int(10), exponent - lower); }
};

std::optional<Scaled> scaled(const Value& number) {
  if (is_small_integer(number)) return Scaled{number.number()};
  if (number.kind() != Kind::kBigInt && number.kind() != Kind::kDecimal) return std::nullopt;
  const auto parts = split_decimal(number.text());
  // Whether a zero sum is negative would depend on every addend.
  if (!parts || (parts->negative && parts->digits.empty())) return std::nullopt;
  const cpp_int size = parts->digits.empty() ? cpp_int(0) : cpp_int(parts->digits);
  return Scaled{parts->negative ? cpp_int(-size) : size, parts->exponent};
}

}  // namespace

std::optional<double> magnitude_of(const Value& addend) {
  if (is_small_integer(addend) || addend.kind() == Kind::kTimedelta) {
    return std::abs(static_cast<double>(addend.number()));
  }
  if (!scaled(addend)) return std::nullopt;
  return std::abs(std::strtod(std::string(addend.text()).c_str(), nullptr));
}

Value add_exactly(const Value& left, const Value& right) {
  const __int128 near = __int128{left.number()} + right.number();
  if (is_small_integer(left) && is_small_integer(right)) return Value::wide_integer(near);
  if (left.kind() == Kind::kTimedelta && right.kind() == Kind::kTimedelta &&
      near == static_cast<int64_t>(near)) {
    return Value::of_number(Kind::kTimedelta, static_cast<int64_t>(near));
  }
  const auto a = scaled(left);
  const auto b = scaled(right);
  if (!a || !b) throw CannotFold("its addends are of several types");
  const int exponent = std::min(a->exponent, b->exponent);
  const cpp_int sum = a->at_exponent(exponent) + b->at_exponent(exponent);
  if (left.kind() == Kind::kDecimal || right.kind() == Kind::kDecimal) {
    return Value::of_text(Kind::kDecimal, decimal_text(sum.str(), exponent));
  }
  if (sum >= INT64_MIN && sum <= INT64_MAX) return Value::integer(sum.convert_to<int64_t>());
  return Value::of_text(Kind::kBigInt, sum.str());
}

}  // namespace chunkwise
