#include "codegen/machine/decimals.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "codegen/machine/builtins.h"
#include "program/decimal.h"

namespace chunkwise::codegen {
namespace {

constexpr int kMaxExponent = 40;

std::optional<SmallDecimal> parse(std::string_view text) {
  const std::optional<DecimalParts> parts = split_decimal(text);
  if (!parts || std::abs(parts->exponent) > kMaxExponent) return std::nullopt;
  const std::string& digits = parts->digits;
  if (digits.empty())
    return parts->negative ? std::nullopt : std::optional(SmallDecimal{0, parts->exponent});
  int64_t size = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), size).ec != std::errc())
    return std::nullopt;
  return SmallDecimal{parts->negative ? -size : size, parts->exponent};
}

// Gives both the lower of their exponents.
bool align(SmallDecimal& left, SmallDecimal& right) {
  SmallDecimal& coarser = left.exponent > right.exponent ? left : right;
  for (const int finer = std::min(left.exponent, right.exponent); coarser.exponent > finer;
       --coarser.exponent) {
    if (__builtin_mul_overflow(coarser.coefficient, 10, &coarser.coefficient)) return false;
  }
  return true;
}

// Whether the job's context leaves every SmallDecimal as it is, and cancels to a positive zero.
bool context_is_roomy(Machine& machine) {
  static const Instruction kAdd{.op = Op::kBinary, .name = "+"};
  const auto adds_up = [&](SmallDecimal left, SmallDecimal right) {
    const auto cell = [&](SmallDecimal number) {
      return machine.heap().text(Tag::kDecimal, to_string(number));
    };
    const Cell operands[] = {cell(left), cell(right)};
    return machine.evaluate({machine, kAdd, operands}) == cell(*add_decimals(left, right));
  };
  if (!machine.decimal_context_is_roomy) {
    machine.decimal_context_is_roomy = adds_up({INT64_MAX - 1, kMaxExponent}, {1, kMaxExponent}) &&
                                       adds_up({2, -kMaxExponent}, {-1, -kMaxExponent}) &&
                                       adds_up({1, 0}, {-1, 0});
  }
  return *machine.decimal_context_is_roomy;
}

std::optional<SmallDecimal> multiply(SmallDecimal left, SmallDecimal right) {
  SmallDecimal product{0, left.exponent + right.exponent};
  if (__builtin_mul_overflow(left.coefficient, right.coefficient, &product.coefficient))
    return std::nullopt;
  const bool negative_zero =
      product.coefficient == 0 && (left.coefficient < 0 || right.coefficient < 0);
  return negative_zero || std::abs(product.exponent) > kMaxExponent ? std::nullopt
                                                                    : std::optional(product);
}

Cell arithmetic(const Call& call) {
  if (call[0].tag != Tag::kDecimal && call[1].tag != Tag::kDecimal) return kDeclined;
  const std::optional<SmallDecimal> left = small_decimal(call[0]);
  std::optional<SmallDecimal> right = small_decimal(call[1]);
  const char symbol = call.operation.name[0];
  if (!left || !right || right->coefficient == INT64_MIN || !context_is_roomy(call.machine))
    return kDeclined;
  if (symbol == '-') right->coefficient = -right->coefficient;
  const std::optional<SmallDecimal> result =
      symbol == '*' ? multiply(*left, *right) : add_decimals(*left, *right);
  if (!result) return kDeclined;
  const Cell cell = call.machine.heap().text(Tag::kDecimal, to_string(*result));
  atom_of(cell).decimal = result;
  return cell;
}

Cell make_float(const Call& call) {
  const std::optional<double> value = call.takes(1) ? decimal_to_float(call[0]) : std::nullopt;
  return value ? Cell::real(*value) : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kBinary, "+", arithmetic},
    {Op::kBinary, "-", arithmetic},
    {Op::kBinary, "*", arithmetic},
    {Op::kCallLibrary, "builtins.float", make_float},
};

}  // namespace

std::span<const BuiltinEntry> decimal_builtins() {
  return kBuiltins;
}

std::optional<SmallDecimal> small_decimal(Cell number) {
  if (is(number, kIntegers)) return SmallDecimal{number.word, 0};
  if (number.tag != Tag::kDecimal) return std::nullopt;
  Atom& atom = atom_of(number);
  if (!atom.decimal) atom.decimal = parse(atom.text);
  return atom.decimal;
}

std::optional<double> decimal_to_float(Cell number) {
  if (number.tag != Tag::kDecimal || !small_decimal(number)) return std::nullopt;
  const std::string_view text = atom_of(number).text;
  double value = 0;
  const bool read =
      std::from_chars(text.data(), text.data() + text.size(), value).ec == std::errc();
  return read ? std::optional(value) : std::nullopt;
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
  if (!a || !b || !align(*a, *b)) return std::nullopt;
  return a->coefficient <=> b->coefficient;
}

std::string to_string(SmallDecimal number) {
  std::string text = fmt::format_int(number.coefficient).str();
  const size_t sign = number.coefficient < 0 ? 1 : 0;
  const int digits = static_cast<int>(text.size() - sign);
  const int before_point = digits + number.exponent;
  if (number.exponent > 0 || before_point <= -6) {
    if (digits > 1) text.insert(sign + 1, ".");
    return fmt::format("{}E{:+}", text, before_point - 1);
  }
  if (before_point <= 0) return text.insert(sign, "0." + std::string(-before_point, '0'));
  return number.exponent == 0 ? text : text.insert(sign + before_point, ".");
}

}  // namespace chunkwise::codegen
