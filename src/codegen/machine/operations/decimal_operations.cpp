// Arithmetic on the Decimals that fit a word. CPython is asked once whether the job's context
// changes any of it.
#include <algorithm>

#include "codegen/machine/builtins.h"
#include "codegen/machine/decimals.h"

namespace chunkwise::codegen {
namespace {

// Whether the context is roomy and also rounds half to even, without raising.
bool context_is_usual(Machine& machine) {
  static const Instruction kQuantize{.op = Op::kCallMethod, .name = "quantize"};
  const auto rounds_to_two = [&](int64_t tenths) {
    const Cell operands[] = {pack_decimal({tenths, -1}), pack_decimal({1, 0})};
    return machine.evaluate({machine, kQuantize, operands}) == pack_decimal({2, 0});
  };
  std::optional<bool>& usual = machine.decimal_context.is_usual;
  if (!usual) usual = context_is_roomy(machine) && rounds_to_two(15) && rounds_to_two(25);
  return *usual;
}

// A zero whose sign would be negative is left to CPython.
Cell signed_result(SmallDecimal result, bool negative) {
  return negative && result.coefficient == 0 ? kDeclined : pack_decimal(result);
}

Cell divide_exactly(SmallDecimal left, SmallDecimal right, bool negative) {
  while (left.coefficient % right.coefficient != 0) {
    if (__builtin_mul_overflow(left.coefficient, 10, &left.coefficient)) return kDeclined;
    --left.exponent;
  }
  return signed_result({left.coefficient / right.coefficient, left.exponent - right.exponent},
                       negative);
}

Cell arithmetic(const Call& call) {
  if (call[0].tag != Tag::kDecimal && call[1].tag != Tag::kDecimal) return kDeclined;
  const std::optional<SmallDecimal> given[] = {small_decimal(call[0]), small_decimal(call[1])};
  if (!given[0] || !given[1] || !context_is_roomy(call.machine)) return kDeclined;
  SmallDecimal left = *given[0];
  SmallDecimal right = *given[1];
  if (left.coefficient == INT64_MIN || right.coefficient == INT64_MIN) return kDeclined;
  const std::string_view name = call.operation.name;
  const bool negative = (left.coefficient < 0) != (right.coefficient < 0);
  if (name == "+" || name == "-") {
    const auto sum =
        add_decimals(left, {name == "-" ? -right.coefficient : right.coefficient, right.exponent});
    return sum ? pack_decimal(*sum) : kDeclined;
  }
  if (name == "*") {
    if (__builtin_mul_overflow(left.coefficient, right.coefficient, &left.coefficient))
      return kDeclined;
    return signed_result({left.coefficient, left.exponent + right.exponent}, negative);
  }
  if (right.coefficient == 0) return kDeclined;
  if (name == "/") return divide_exactly(left, right, negative);
  if ((name != "//" && name != "%") || !align(left, right)) return kDeclined;
  const Cell quotient =
      signed_result({left.coefficient / right.coefficient, 0}, negative && name == "//");
  if (name == "//" || !quotient.bound()) return quotient;
  return signed_result({left.coefficient % right.coefficient, left.exponent}, left.coefficient < 0);
}

std::optional<SmallDecimal> only_decimal(const Call& call) {
  return call.takes(1) && call[0].tag == Tag::kDecimal ? small_decimal(call[0]) : std::nullopt;
}

Cell unary(const Call& call) {
  const std::optional<SmallDecimal> number = only_decimal(call);
  if (!number) return kDeclined;
  const std::string_view name = call.operation.name;
  if (name == "bool") return Cell::boolean(number->coefficient != 0);
  if (name == "builtins.float") return Cell::real(*decimal_to_float(call[0]));
  if (!context_is_roomy(call.machine)) return kDeclined;
  return pack_decimal(
      {name == "-" ? -number->coefficient : std::abs(number->coefficient), number->exponent});
}

// The coefficient at another exponent. `rounding` is one of decimal's ROUND_ names.
std::optional<int64_t> rescale(SmallDecimal number, int exponent, std::string_view rounding) {
  SmallDecimal unit{1, exponent};
  if (!align(number, unit)) return std::nullopt;
  const int64_t toward_zero = number.coefficient / unit.coefficient;
  const int64_t rest = std::abs(number.coefficient % unit.coefficient);
  const int64_t beyond_half = 2 * rest - unit.coefficient;
  const bool negative = number.coefficient < 0;
  bool away = false;
  if (rounding == "ROUND_HALF_UP") {
    away = beyond_half >= 0;
  } else if (rounding == "ROUND_HALF_EVEN") {
    away = beyond_half > 0 || (beyond_half == 0 && toward_zero % 2 != 0);
  } else if (rounding == "ROUND_UP" || rounding == "ROUND_CEILING" || rounding == "ROUND_FLOOR") {
    away = rest != 0 && rounding != (negative ? "ROUND_CEILING" : "ROUND_FLOOR");
  } else if (rounding != "ROUND_DOWN") {
    return std::nullopt;
  }
  return away ? toward_zero + (negative ? -1 : 1) : toward_zero;
}

Cell round_to_exponent(const Call& call, int exponent, std::string_view rounding) {
  const std::optional<SmallDecimal> number = small_decimal(call[0]);
  if (!number || !context_is_usual(call.machine)) return kDeclined;
  const std::optional<int64_t> coefficient = rescale(*number, exponent, rounding);
  return coefficient ? signed_result({*coefficient, exponent}, number->coefficient < 0) : kDeclined;
}

Cell quantize(const Call& call) {
  if (call.size() < 2 || call.arguments.size() > 3 || !call.only_keywords({"rounding"}))
    return kDeclined;
  const bool explicit_rounding = call.arguments.size() == 3;
  const std::optional<SmallDecimal> unit = small_decimal(call[1]);
  if (call[0].tag != Tag::kDecimal || !unit || (explicit_rounding && call[2].tag != Tag::kStr))
    return kDeclined;
  return round_to_exponent(call, unit->exponent,
                           explicit_rounding ? atom_of(call[2]).text : "ROUND_HALF_EVEN");
}

Cell round_to_places(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kDecimal || call[1].tag != Tag::kInt) return kDeclined;
  const int64_t places = call[1].word;
  if (places < -kMaxDecimalExponent || places > kMaxDecimalExponent) return kDeclined;
  return round_to_exponent(call, static_cast<int>(-places), "ROUND_HALF_EVEN");
}

Cell to_integer(const Call& call) {
  const std::optional<SmallDecimal> number = only_decimal(call);
  const bool rounds = call.operation.name == "builtins.round";
  const auto whole =
      number ? rescale(*number, 0, rounds ? "ROUND_HALF_EVEN" : "ROUND_DOWN") : std::nullopt;
  return whole ? Cell::integer(*whole) : kDeclined;
}

Cell make_decimal(const Call& call) {
  if (call.takes(0)) return pack_decimal(SmallDecimal{0, 0});
  if (call.takes(1) && call[0].tag == Tag::kStr) {
    const int64_t word = parse_plain_decimal(atom_of(call[0]).text);
    return word != 0 ? Cell{Tag::kDecimal, word} : kDeclined;
  }
  return call.takes(1) && call[0].tag == Tag::kInt ? pack_decimal({call[0].word, 0}) : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kBinary, "", arithmetic},
    {Op::kUnary, "-", unary},
    {Op::kUnary, "bool", unary},
    {Op::kCallLibrary, "builtins.abs", unary},
    {Op::kCallLibrary, "builtins.float", unary},
    {Op::kCallLibrary, "builtins.int", to_integer},
    {Op::kCallLibrary, "builtins.round", to_integer},
    {Op::kCallLibrary, "builtins.round", round_to_places},
    {Op::kCallLibrary, "decimal.Decimal", make_decimal},
    {Op::kCallMethod, "quantize", quantize},
};

}  // namespace

bool context_is_roomy(Machine& machine) {
  static const Instruction kAdd{.op = Op::kBinary, .name = "+"};
  const auto adds_up = [&](SmallDecimal left, SmallDecimal right) {
    const Cell operands[] = {pack_decimal(left), pack_decimal(right)};
    return machine.evaluate({machine, kAdd, operands}) == pack_decimal(*add_decimals(left, right));
  };
  std::optional<bool>& roomy = machine.decimal_context.is_roomy;
  if (!roomy) {
    roomy = adds_up({kMaxCoefficient - 1, kMaxDecimalExponent}, {1, kMaxDecimalExponent}) &&
            adds_up({2, -kMaxDecimalExponent}, {-1, -kMaxDecimalExponent}) &&
            adds_up({1, 0}, {-1, 0});
  }
  return *roomy;
}

Cell decimal_arithmetic(const Call& call) {
  return arithmetic(call);
}

std::span<const BuiltinEntry> decimal_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
