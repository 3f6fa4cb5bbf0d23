// Arithmetic on cells whose types the compiler did not know.
#include "machine/operations/numbers.h"

#include <array>
#include <charconv>
#include <cmath>
#include <numeric>

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/order.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr double kNotANumber = std::numeric_limits<double>::quiet_NaN();

Cell integer_unless(bool overflowed, const int64_t& value) {
  return overflowed ? kDeclined : Cell::integer(value);
}

Cell integer_power(int64_t base, int64_t exponent) {
  if (exponent < 0) return kDeclined;
  int64_t power = 1;
  for (; exponent > 0; exponent /= 2) {
    if (exponent % 2 == 1 && __builtin_mul_overflow(power, base, &power)) return kDeclined;
    if (exponent > 1 && __builtin_mul_overflow(base, base, &base)) return kDeclined;
  }
  return Cell::integer(power);
}

Cell integer_arithmetic(const Name& name, int64_t a, int64_t b) {
  int64_t result = 0;
  if (name == Operation::kPlus)
    return integer_unless(__builtin_add_overflow(a, b, &result), result);
  if (name == Operation::kMinus)
    return integer_unless(__builtin_sub_overflow(a, b, &result), result);
  if (name == Operation::kTimes)
    return integer_unless(__builtin_mul_overflow(a, b, &result), result);
  if (name == Operation::kPower) return integer_power(a, b);
  if (name == Operation::kFloorDivide && b > 0) return Cell::integer(floor_divide(a, b));
  if (name == Operation::kModulo && b > 0) return Cell::integer(floor_modulo(a, b));
  const auto exact = [](int64_t x) { return x >= -kExactInFloat && x <= kExactInFloat; };
  if (name == Operation::kDivide && b != 0 && exact(a) && exact(b)) {
    return Cell::real(static_cast<double>(a) / static_cast<double>(b));
  }
  return kDeclined;
}

Cell float_arithmetic(const Name& name, double a, double b) {
  if (name == Operation::kPlus) return Cell::real(a + b);
  if (name == Operation::kMinus) return Cell::real(a - b);
  if (name == Operation::kTimes) return Cell::real(a * b);
  if (name == Operation::kPower && std::isfinite(std::pow(a, b))) return Cell::real(std::pow(a, b));
  if (b == 0) return kDeclined;
  if (name == Operation::kDivide) return Cell::real(a / b);
  if (name == Operation::kFloorDivide) return Cell::real(float_floor_divide(a, b));
  return name == Operation::kModulo ? Cell::real(float_modulo(a, b)) : kDeclined;
}

Cell arithmetic(const Name& name, Cell left, Cell right) {
  if (!is(left, kNumbers) || !is(right, kNumbers)) return kDeclined;
  if (is(left, kIntegers) && is(right, kIntegers)) {
    return integer_arithmetic(name, left.word, right.word);
  }
  return float_arithmetic(name, to_float(left), to_float(right));
}

Cell arithmetic_or_library(Machine& machine, const Instruction& operation, Cell left, Cell right) {
  if (const Cell result = arithmetic(operation.name, left, right); result.bound()) return result;
  const Cell operands[] = {left, right};
  const Call call{machine, operation, operands};
  const Cell decimal = decimal_arithmetic(call);
  return decimal.bound() ? decimal : checked(machine.evaluate(call));
}

Cell binary(const Call& call) {
  return arithmetic(call.operation.name, call[0], call[1]);
}

Cell unary(const Call& call) {
  const std::string& name = call.operation.name;
  if (name == "not" || name == "bool") {
    if (is(call[0], Tag::kDecimal | Tag::kBuilt | Tag::kRange)) return kDeclined;
    return Cell::boolean(truth(call.machine, call[0]) == (name == Operation::kTruth));
  }
  if (name != Operation::kMinus) return kDeclined;
  if (call[0].tag == Tag::kFloat) return Cell::real(-call[0].as_float());
  return arithmetic("-", Cell::integer(0), call[0]);
}

// Plain decimal text only; CPython handles spaces, underscores and words.
template <class Number>
bool parse(Cell cell, Number& number) {
  if (cell.tag != Tag::kStr) return false;
  const std::string_view text = atom_of(cell).text;
  if (text.find_first_not_of("-.0123456789") != std::string_view::npos) return false;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size();
}

Cell truncate(double value) {
  return std::fabs(value) < 0x1p63 ? Cell::integer(static_cast<int64_t>(value)) : kDeclined;
}

Cell make_int(const Call& call) {
  if (call.takes(0)) return Cell::integer(0);
  if (!call.takes(1)) return kDeclined;
  if (is(call[0], kIntegers)) return Cell::integer(call[0].word);
  if (call[0].tag == Tag::kFloat) return truncate(call[0].as_float());
  int64_t number = 0;
  return parse(call[0], number) && atom_of(call[0]).size < 32 ? Cell::integer(number) : kDeclined;
}

Cell make_float(const Call& call) {
  if (call.takes(0)) return Cell::real(0);
  if (!call.takes(1)) return kDeclined;
  if (is(call[0], kNumbers)) return Cell::real(to_float(call[0]));
  double number = 0;
  return parse(call[0], number) ? Cell::real(number) : kDeclined;
}

Cell make_bool(const Call& call) {
  if (call.takes(0)) return Cell::boolean(false);
  if (!call.takes(1) || is(call[0], Tag::kDecimal | Tag::kBuilt | Tag::kRange)) return kDeclined;
  return Cell::boolean(truth(call.machine, call[0]));
}

Cell absolute(const Call& call) {
  if (!call.takes(1) || !is(call[0], kNumbers)) return kDeclined;
  if (call[0].tag == Tag::kFloat) return Cell::real(std::fabs(call[0].as_float()));
  return arithmetic(call[0].word < 0 ? "-" : "+", Cell::integer(0), call[0]);
}

Cell round_number(const Call& call) {
  if (!call.takes(1, 2) || call[0].tag != Tag::kFloat) return kDeclined;
  if (call.size() == 1) return truncate(std::nearbyint(call[0].as_float()));
  if (call[1].tag != Tag::kInt) return kDeclined;
  const double rounded = round_to_digits(call[0].as_float(), call[1].word);
  return std::isnan(rounded) ? kDeclined : Cell::real(rounded);
}

Cell sum(const Call& call) {
  if (!call.takes(1, 2) || (call.size() == 2 && is(call[1], Tag::kStr | Tag::kBytes))) {
    return kDeclined;
  }
  auto items = items_of(call.machine, call[0], SetOrder::kIgnored);
  Cell total = call.size() == 2 ? call[1] : Cell::integer(0);
  const auto is_whole = [](Cell item) { return is(item, kIntegers); };
  if (is(call[0], kSets) && !(is_whole(total) && std::ranges::all_of(items, is_whole))) {
    items = items_of(call.machine, call[0]);
  }
  for (const Cell item : items) {
    if (item.tag == Tag::kFloat && total.tag == Tag::kFloat) {
      total = Cell::real(total.as_float() + item.as_float());
    } else if (item.tag == Tag::kFloat && total.tag == Tag::kInt) {
      total = Cell::real(static_cast<double>(total.word) + item.as_float());
    } else if (int64_t whole = 0; is_whole(item) && total.tag == Tag::kInt &&
                                  !__builtin_add_overflow(total.word, item.word, &whole)) {
      total.word = whole;
    } else {
      total = add(call.machine, total, item);
    }
  }
  return total;
}

Cell greatest_common_divisor(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kInt || call[1].tag != Tag::kInt) return kDeclined;
  if (call[0].word == INT64_MIN || call[1].word == INT64_MIN) return kDeclined;
  return Cell::integer(std::gcd(call[0].word, call[1].word));
}

Cell bit_length(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kInt) return kDeclined;
  const auto word = static_cast<uint64_t>(call[0].word);
  const uint64_t size = call[0].word < 0 ? -word : word;
  const bool count = call.operation.name == Operation::kBitCount;
  return Cell::integer(count ? std::popcount(size) : static_cast<int64_t>(std::bit_width(size)));
}

Cell is_integer(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kFloat) return kDeclined;
  const double value = call[0].as_float();
  return Cell::boolean(std::isfinite(value) && value == std::floor(value));
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kBinary, "", binary},
    {Op::kUnary, "", unary},
    {Op::kCallLibrary, "builtins.int", make_int},
    {Op::kCallLibrary, "builtins.float", make_float},
    {Op::kCallLibrary, "builtins.bool", make_bool},
    {Op::kCallLibrary, "builtins.abs", absolute},
    {Op::kCallLibrary, "builtins.round", round_number},
    {Op::kCallLibrary, "builtins.sum", sum},
    {Op::kCallLibrary, "math.gcd", greatest_common_divisor},
    {Op::kCallMethod, "bit_length", bit_length},
    {Op::kCallMethod, "bit_count", bit_length},
    {Op::kCallMethod, "is_integer", is_integer},
};

}  // namespace

std::span<const BuiltinEntry> number_builtins() {
  return kBuiltins;
}

Cell add(Machine& machine, Cell left, Cell right) {
  static const Instruction kAdd{.op = Op::kBinary, .name = "+"};
  return arithmetic_or_library(machine, kAdd, left, right);
}

Cell subtract(Machine& machine, Cell left, Cell right) {
  static const Instruction kSubtract{.op = Op::kBinary, .name = "-"};
  return arithmetic_or_library(machine, kSubtract, left, right);
}

double float_modulo(double dividend, double divisor) noexcept {
  const double remainder = std::fmod(dividend, divisor);
  if (remainder == 0) return std::copysign(0.0, divisor);
  return (divisor < 0) != (remainder < 0) ? remainder + divisor : remainder;
}

double float_floor_divide(double dividend, double divisor) noexcept {
  // Away from whole quotients rounding cannot matter, and fmod is slow.
  const double rough = dividend / divisor;
  if (std::fabs(rough) < 0x1p40 && rough != std::floor(rough)) return std::floor(rough);

  const double remainder = std::fmod(dividend, divisor);
  double quotient = (dividend - remainder) / divisor;
  if (remainder != 0 && (divisor < 0) != (remainder < 0)) quotient -= 1;
  if (quotient == 0) return std::copysign(0.0, rough);
  const double whole = std::floor(quotient);
  return quotient - whole > 0.5 ? whole + 1 : whole;
}

double round_to_digits(double value, int64_t digits) noexcept {
  static constexpr std::array<double, 16> kScales = {1e0, 1e1, 1e2,  1e3,  1e4,  1e5,  1e6,  1e7,
                                                     1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15};
  if (digits <= -std::ssize(kScales) || digits >= std::ssize(kScales)) return kNotANumber;
  if (digits < 0) {
    // The remainder is exact, and takes the even multiple at a tie.
    if (!(std::fabs(value) < 0x1p52)) return kNotANumber;
    return std::copysign(value - std::remainder(value, kScales[-digits]), value);
  }
  const double scale = kScales[digits];
  const double scaled = value * scale;
  if (!(std::fabs(scaled) < 0x1p51)) return kNotANumber;
  double whole = std::nearbyint(scaled);
  // Rounding the product can land on a tie but never cross one; its exact error breaks the tie.
  if (std::fabs(scaled - whole) == 0.5) {
    const double error = std::fma(value, scale, -scaled);
    if (error != 0) whole = error > 0 ? std::ceil(scaled) : std::floor(scaled);
  }
  // Both are exact, so the quotient is the double nearest to the decimal.
  return std::copysign(whole / scale, value);
}

}  // namespace chunkwise::codegen
