// Arithmetic on Decimals, in the job's context. The compiler does the usual cases of short ones.
#include <bit>
#include <charconv>
#include <cmath>

#include "codegen/machine/builtins.h"
#include "codegen/machine/decimals.h"
#include "codegen/machine/wide_decimal.h"
#include "program/operations.h"
#include "program/own_functions.h"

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
  const Name& name = call.operation.name;
  const bool adds = name.has(kAdditive);
  if (const Cell sum = adds ? add_short(call, name == Operation::kMinus) : kDeclined; sum.bound())
    return sum;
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

template <bool kOfSign>
Cell test_number(const Call& call) {
  const WideResult number = call.takes(1) ? first_decimal(call) : std::nullopt;
  return number ? Cell::boolean(kOfSign ? number->negative : number->size == 0) : kDeclined;
}

// Rounding keeps order, so a Decimal whose nearest float is not this one is on that side of it.
Cell order_with_float(const Call& call) {
  const size_t at = call[0].tag == Tag::kDecimal ? 0 : 1;
  if (call[at].tag != Tag::kDecimal || call[1 - at].tag != Tag::kFloat ||
      !call.operation.name.has(kOrders) || !call.machine.decimal_context().is_quiet) {
    return kDeclined;
  }
  const std::optional<double> nearest = decimal_to_float(call[at]);
  const double other = call[1 - at].as_float();
  if (!nearest || !std::islessgreater(*nearest, other)) return kDeclined;
  const bool is_less = (*nearest < other) == (at == 0);
  return Cell::boolean(is_less ==
                       among(call.operation.name, {Operation::kLess, Operation::kLessOrEqual}));
}

// A small power that needs no rounding.
Cell exact_power(const Call& call) {
  constexpr int kMostFactors = 6;
  const WideResult base = first_decimal(call);
  if (!base || base->size == 0 || call[1].tag != Tag::kInt || call[1].word < 2 ||
      call[1].word > kMostFactors)
    return kDeclined;
  const DecimalContext& context = call.machine.decimal_context();
  if (!context.is_quiet || base->digits() * call[1].word > context.precision) return kDeclined;
  WideResult power = base;
  for (int64_t factors = 1; power && factors < call[1].word; ++factors)
    power = multiply(*power, *base, context);
  return cell_or_declined(call, power);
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

// These three ignore the context.
Cell copy_with_sign(const Call& call) {
  WideResult number = call.takes(1) ? first_decimal(call) : std::nullopt;
  if (number) number->negative = call.operation.name == Operation::kCopyNegate && !number->negative;
  return cell_or_declined(call, number);
}

Cell adjusted_exponent(const Call& call) {
  const WideResult number = call.takes(1) ? first_decimal(call) : std::nullopt;
  return number ? Cell::integer(number->exponent + std::max(number->digits(), 1) - 1) : kDeclined;
}

Cell same_exponent(const Call& call) {
  const WideResult number = call.takes(2) ? first_decimal(call) : std::nullopt;
  const WideResult other = number ? WideDecimal::of(call[1]) : std::nullopt;
  return other ? Cell::boolean(number->exponent == other->exponent) : kDeclined;
}

Cell scale(const Call& call) {
  WideResult number = call.takes(2) ? first_decimal(call) : std::nullopt;
  const DecimalContext& context = call.machine.decimal_context();
  if (!number || call[1].tag != Tag::kInt || call[1].word < -kMaxDecimalExponent ||
      call[1].word > kMaxDecimalExponent || !context.is_quiet) {
    return kDeclined;
  }
  number->exponent += static_cast<int>(call[1].word);
  return cell_or_declined(call, rounded(*number, context));
}

Cell drop_zeros(const Call& call) {
  WideResult number = call.takes(1) ? first_decimal(call) : std::nullopt;
  const DecimalContext& context = call.machine.decimal_context();
  if (!number || !context.is_quiet || !(number = rounded(*number, context))) return kDeclined;
  if (number->size == 0) number->exponent = 0;
  for (; number->size != 0 && number->size % 10 == 0; number->size /= 10)
    ++number->exponent;
  return cell_or_declined(call, number);
}

// The way of rounding that is given at `position` or by its keyword, or else the context's.
std::optional<Rounding> rounding_of(const Call& call, size_t position) {
  if (call.size() < position || call.arguments.size() > position + 1 ||
      !call.only_keywords({"rounding"}))
    return std::nullopt;
  return decimal_rounding(call.machine,
                          call.arguments.size() > position ? call[position] : Cell::none());
}

// The first argument, or a shorter number that rounds as it does at `exponent`.
WideResult to_be_rounded(const Call& call, int exponent) {
  constexpr int kKeptDigits = 30;
  if (call[0].tag != Tag::kDecimal) return std::nullopt;
  if (const WideResult number = first_decimal(call)) return number;
  std::string_view text = atom_of(call[0]).text;
  WideDecimal number{.negative = text.starts_with('-')};
  text.remove_prefix(number.negative ? 1 : 0);
  const size_t point = text.find('.');
  if (point >= kKeptDigits || text.size() <= kKeptDigits ||
      text.find_first_not_of("0123456789.") != std::string_view::npos) {
    return std::nullopt;
  }
  for (const char digit : text.substr(0, kKeptDigits)) {
    if (digit != '.') number.size = number.size * 10 + (digit - '0');
  }
  const bool has_rest = text.find_first_not_of('0', kKeptDigits) != std::string_view::npos;
  number.size = number.size * 10 + (has_rest ? 1 : 0);
  number.exponent = static_cast<int>(point) - kKeptDigits;
  return number.exponent + 2 <= exponent ? WideResult(number) : std::nullopt;
}

Cell quantize(const Call& call) {
  const std::optional<Rounding> rounding = rounding_of(call, 2);
  const WideResult unit = rounding ? WideDecimal::of(call[1]) : std::nullopt;
  const WideResult number = unit ? to_be_rounded(call, unit->exponent) : std::nullopt;
  if (!number) return kDeclined;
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
  if (!call.takes(2) || call[0].tag != Tag::kDecimal || call[1].tag != Tag::kInt) return kDeclined;
  const DecimalContext& context = call.machine.decimal_context();
  const int64_t places = call[1].word;
  if (!context.is_quiet || places < -kMaxDecimalExponent || places > kMaxDecimalExponent)
    return kDeclined;
  const auto exponent = static_cast<int>(-places);
  const WideResult number = to_be_rounded(call, exponent);
  if (!number) return kDeclined;
  return cell_or_declined(call, rescale(*number, exponent, context.rounding, context.precision));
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

// A float with n binary places has n decimal places. In this range the text has no exponent.
Cell exactly(const Call& call) {
  const double value = call[0].as_float();
  if (!(std::fabs(value) > 2e-6 && std::fabs(value) < 1e15)) return kDeclined;
  int exponent = 0;
  const auto bits = static_cast<uint64_t>(std::ldexp(std::frexp(std::fabs(value), &exponent), 53));
  const int places = std::max(53 - exponent - std::countr_zero(bits), 0);
  std::array<char, 96> text{};
  char* const end =
      std::to_chars(text.begin(), text.end(), value, std::chars_format::fixed, places).ptr;
  return call.machine.to_cell(Value::of_text(Kind::kDecimal, std::string(text.begin(), end)));
}

Cell as_tuple(const Call& call) {
  WideResult number = call.takes(1) ? first_decimal(call) : std::nullopt;
  if (!number) return kDeclined;
  Heap& heap = call.machine.heap();
  const Cell digits = heap.blank_sequence(Tag::kTuple, std::max(number->digits(), 1), 0);
  for (int64_t i = sequence_of(digits).size; i-- > 0; number->size /= 10)
    sequence_of(digits).items[i] = Cell::integer(static_cast<int64_t>(number->size % 10));
  const Cell parts[] = {Cell::integer(number->negative ? 1 : 0), digits,
                        Cell::integer(number->exponent)};
  return heap.sequence(Tag::kTuple, parts, library_tuple_number("decimal.DecimalTuple"));
}

Cell make_decimal(const Call& call) {
  if (call.takes(0)) return pack_decimal(SmallDecimal{0, 0});
  if (!call.takes(1)) return kDeclined;
  if (call[0].tag == Tag::kStr) {
    const int64_t word = parse_plain_decimal(atom_of(call[0]).text);
    return word != 0 ? Cell{Tag::kDecimal, word} : kDeclined;
  }
  if (call[0].tag == Tag::kDecimal && !is_object(call[0])) return call[0];
  if (call[0].tag == Tag::kFloat)
    return call.machine.decimal_context().is_quiet ? exactly(call) : kDeclined;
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
    {Op::kCallMethod, "copy_negate", copy_with_sign},
    {Op::kCallMethod, "copy_abs", copy_with_sign},
    {Op::kBinary, "**", exact_power},
    {Op::kCompare, "", order_with_float},
    {Op::kCallMethod, "is_zero", test_number<false>},
    {Op::kCallMethod, "is_signed", test_number<true>},
    {Op::kCallMethod, "as_tuple", as_tuple},
    {Op::kCallMethod, "adjusted", adjusted_exponent},
    {Op::kCallMethod, "same_quantum", same_exponent},
    {Op::kCallMethod, "scaleb", scale},
    {Op::kCallMethod, "normalize", drop_zeros},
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
