// Arithmetic on Decimals, in the job's context. The compiler does the usual cases of short ones.
#include <charconv>

#include "machine/builtins.h"
#include "machine/decimals.h"
#include "machine/wide_decimal.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr int kAnyPrecision = 38;

Cell cell_or_declined(const Call& call, const WideResult& result) {
  return result ? result->to_cell(call.machine.heap()) : kDeclined;
}

// Sums of money, without widening.
Cell add_short(const Call& call, bool subtracts) {
  const std::optional<SmallDecimal> left = small_decimal(call[0]);
  const std::optional<SmallDecimal> right = small_decimal(call[1]);
  if (!left || !right || right->coefficient == INT64_MIN ||
      !call.machine.decimal_context().is_roomy)
    return kDeclined;
  const auto sum =
      add_decimals(*left, {subtracts ? -right->coefficient : right->coefficient, right->exponent});
  return sum ? pack_decimal(*sum) : kDeclined;
}

Cell arithmetic(const Call& call) {
  if (call[0].tag != Tag::kDecimal && call[1].tag != Tag::kDecimal) return kDeclined;
  const std::string_view name = call.operation.name;
  const bool adds = name == "+" || name == "-";
  if (const Cell sum = adds ? add_short(call, name == "-") : kDeclined; sum.bound()) return sum;
  const DecimalContext& context = call.machine.decimal_context();
  const WideResult left = WideDecimal::of(call[0]);
  const WideResult right = WideDecimal::of(call[1]);
  if (!left || !right || !context.is_quiet) return kDeclined;
  if (adds)
    return cell_or_declined(call,
                            add(*left, name == Operation::kMinus ? -*right : *right, context));
  if (name == Operation::kTimes) return cell_or_declined(call, multiply(*left, *right, context));
  if (name == Operation::kDivide) return cell_or_declined(call, divide(*left, *right, context));
  if (name != Operation::kFloorDivide && name != Operation::kModulo) return kDeclined;
  return cell_or_declined(
      call, divide_whole(*left, *right, name == Operation::kModulo, context.precision));
}

WideResult first_decimal(const Call& call) {
  return call.size() > 0 && call[0].tag == Tag::kDecimal ? WideDecimal::of(call[0]) : std::nullopt;
}

Cell is_nonzero(const Call& call) {
  const WideResult number = first_decimal(call);
  return number ? Cell::boolean(number->size != 0) : kDeclined;
}

Cell to_float(const Call& call) {
  if (!call.takes(1) || !first_decimal(call)) return kDeclined;
  if (const std::optional<double> small = decimal_to_float(call[0])) return Cell::real(*small);
  const std::string_view text = atom_of(call[0]).text;
  double value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return Cell::real(value);
}

// `-` and abs(). The sign of a zero depends on the rounding.
Cell with_sign(const Call& call) {
  WideResult number = call.takes(1) ? first_decimal(call) : std::nullopt;
  if (!number) return kDeclined;
  const DecimalContext& context = call.machine.decimal_context();
  if (!context.is_quiet || (number->size == 0 && context.rounding == kRoundFloor)) return kDeclined;
  number->negative =
      call.operation.name == Operation::kMinus && !number->negative && number->size != 0;
  return cell_or_declined(call, rounded(*number, context));
}

// The way of rounding that is given at `position` or by its keyword, or else the context's.
std::optional<Rounding> rounding_of(const Call& call, size_t position) {
  if (call.size() < position || call.arguments.size() > position + 1 ||
      !call.only_keywords({"rounding"}))
    return std::nullopt;
  return decimal_rounding(call.machine,
                          call.arguments.size() > position ? call[position] : Cell::none());
}

Cell quantize(const Call& call) {
  const WideResult number = first_decimal(call);
  const std::optional<Rounding> rounding = number ? rounding_of(call, 2) : std::nullopt;
  const WideResult unit = rounding ? WideDecimal::of(call[1]) : std::nullopt;
  if (!unit) return kDeclined;
  const int precision = call.machine.decimal_context().precision;
  return cell_or_declined(call, rescale(*number, unit->exponent, *rounding, precision));
}

Cell to_integral(const Call& call) {
  const WideResult number = first_decimal(call);
  const std::optional<Rounding> rounding = number ? rounding_of(call, 1) : std::nullopt;
  if (!rounding) return kDeclined;
  if (number->exponent >= 0) return call[0];
  return cell_or_declined(call, rescale(*number, 0, *rounding, kAnyPrecision));
}

Cell round_to_places(const Call& call) {
  const WideResult number = call.takes(2) ? first_decimal(call) : std::nullopt;
  if (!number || call[1].tag != Tag::kInt) return kDeclined;
  const DecimalContext& context = call.machine.decimal_context();
  const int64_t places = call[1].word;
  if (!context.is_quiet || places < -kMaxDecimalExponent || places > kMaxDecimalExponent)
    return kDeclined;
  return cell_or_declined(
      call, rescale(*number, static_cast<int>(-places), context.rounding, context.precision));
}

template <Rounding Way>
Cell to_integer(const Call& call) {
  constexpr int kIntDigits = 18;
  const WideResult number = call.takes(1) ? first_decimal(call) : std::nullopt;
  const WideResult whole = number ? rescale(*number, 0, Way, kIntDigits) : std::nullopt;
  if (!whole) return kDeclined;
  const auto size = static_cast<int64_t>(whole->size);
  return Cell::integer(whole->negative ? -size : size);
}

Cell make_decimal(const Call& call) {
  if (call.takes(0)) return pack_decimal(SmallDecimal{0, 0});
  if (!call.takes(1)) return kDeclined;
  if (call[0].tag == Tag::kStr) {
    const int64_t word = parse_plain_decimal(atom_of(call[0]).text);
    return word != 0 ? Cell{Tag::kDecimal, word} : kDeclined;
  }
  if (call[0].tag == Tag::kDecimal && !is_object(call[0])) return call[0];
  return call[0].tag == Tag::kInt ? cell_or_declined(call, WideDecimal::of(call[0])) : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kBinary, "", arithmetic},
    {Op::kUnary, "-", with_sign},
    {Op::kUnary, "bool", is_nonzero},
    {Op::kCallLibrary, "builtins.abs", with_sign},
    {Op::kCallLibrary, "builtins.float", to_float},
    {Op::kCallLibrary, "builtins.int", to_integer<kRoundDown>},
    {Op::kCallLibrary, "builtins.round", to_integer<kRoundHalfEven>},
    {Op::kCallLibrary, "builtins.round", round_to_places},
    {Op::kCallLibrary, "math.trunc", to_integer<kRoundDown>},
    {Op::kCallLibrary, "math.floor", to_integer<kRoundFloor>},
    {Op::kCallLibrary, "math.ceil", to_integer<kRoundCeiling>},
    {Op::kCallLibrary, "decimal.Decimal", make_decimal},
    {Op::kCallMethod, "quantize", quantize},
    {Op::kCallMethod, "to_integral", to_integral},
    {Op::kCallMethod, "to_integral_value", to_integral},
};

}  // namespace

std::optional<Rounding> decimal_rounding(Machine& machine, Cell name) {
  const DecimalContext& context = machine.decimal_context();
  if (!context.is_quiet || !is(name, Tag::kNone | Tag::kStr)) return std::nullopt;
  return name.tag == Tag::kNone ? context.rounding : rounding_named(atom_of(name).text);
}

Cell decimal_arithmetic(const Call& call) {
  return arithmetic(call);
}

std::span<const BuiltinEntry> decimal_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
