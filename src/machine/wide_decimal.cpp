#include "machine/wide_decimal.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/decimal_spelling.h"
#include "machine/decimals.h"
#include "program/decimal.h"

namespace chunkwise::codegen {
namespace {

using Size = unsigned __int128;
// For a product, or a dividend, of twice the digits.
using Long = unsigned _BitInt(256);

constexpr int kMostDigits = 38;
constexpr int kMostExponent = 200;

constexpr std::array<Size, kMostDigits + 1> kPowers = [] {
  std::array<Size, kMostDigits + 1> powers{1};
  for (size_t i = 1; i < powers.size(); ++i)
    powers[i] = 10 * powers[i - 1];
  return powers;
}();

int digits_of(Size size) {
  const auto high = static_cast<uint64_t>(size >> 64);
  const int bits =
      high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(size));
  const int guess = bits * 1233 >> 12;
  return guess + (size >= kPowers[guess] ? 1 : 0);
}

std::optional<Size> scaled(Size size, int places) {
  if (size == 0) return 0;
  if (digits_of(size) + places > kMostDigits) return std::nullopt;
  return size * kPowers[places];
}

// Gives both the lower of their exponents.
bool align(WideDecimal& left, WideDecimal& right) {
  WideDecimal& coarser = left.exponent > right.exponent ? left : right;
  const int finer = std::min(left.exponent, right.exponent);
  const std::optional<Size> size = scaled(coarser.size, coarser.exponent - finer);
  if (size) coarser = {*size, finer, coarser.negative};
  return size.has_value();
}

// `is_above` says that the number is a little more than it shows.
WideDecimal drop_digits(WideDecimal number, int places, Rounding rounding, bool is_above = false) {
  Size kept = 0;
  int which = number.size != 0 ? 1 : 0;
  if (places <= kMostDigits) {
    const Size unit = kPowers[places];
    kept = number.size / unit;
    const Size rest = number.size - kept * unit;
    which = int{rest != 0 || is_above} + int{rest >= unit / 2} +
            int{rest > unit / 2 || (rest == unit / 2 && is_above)};
  }
  which += (kept % 2 != 0 ? kRoundsOdd : 0) + (number.negative ? kRoundsNegative : 0);
  return {kept + (rounding >> which & 1), number.exponent + places, number.negative};
}

// If it `is_above`, it has more digits than the precision.
WideDecimal fit(WideDecimal number, const DecimalContext& context, bool is_above = false) {
  const int excess = digits_of(number.size) - context.precision;
  if (excess <= 0) return number;
  number = drop_digits(number, excess, context.rounding, is_above);
  if (number.size < kPowers[context.precision]) return number;
  return {number.size / 10, number.exponent + 1, number.negative};
}

// For a result that may be too long for a Size. It must be below 10^76.
WideResult fit_long(Long size, int exponent, bool negative, const DecimalContext& context) {
  constexpr int kStep = 3;
  bool is_above = false;
  if (size >= kPowers[kMostDigits] && context.precision >= kMostDigits - kStep) return std::nullopt;
  for (; size >= kPowers[kMostDigits]; exponent += kStep) {
    const Long kept = size / kPowers[kStep];
    is_above |= kept * kPowers[kStep] != size;
    size = kept;
  }
  return fit({static_cast<Size>(size), exponent, negative}, context, is_above);
}

WideResult parse(std::string_view text) {
  const std::optional<DecimalSpelling> read = read_decimal(text);
  if (!read || read->kind != DecimalSpelling::Kind::kFinite ||
      std::abs(read->exponent()) > kMostExponent) {
    return std::nullopt;
  }
  WideDecimal number{0, static_cast<int>(read->exponent()), read->negative};
  for (const std::string_view digits : {read->whole, read->fraction}) {
    for (const char digit : digits) {
      if (number.size >= kPowers[kMostDigits - 1]) return std::nullopt;
      number.size = 10 * number.size + (digit - '0');
    }
  }
  return number;
}

}  // namespace

WideResult WideDecimal::of(Cell number) {
  if (const std::optional<SmallDecimal> small = small_decimal(number)) {
    const __int128 coefficient = small->coefficient;
    return WideDecimal{static_cast<Size>(coefficient < 0 ? -coefficient : coefficient),
                       small->exponent, coefficient < 0};
  }
  return is(number, Tag::kDecimal | Tag::kBigInt) ? parse(atom_of(number).text) : std::nullopt;
}

Cell WideDecimal::to_cell(Heap& heap) const {
  if (size <= kMaxCoefficient && (size != 0 || !negative)) {
    const auto coefficient = static_cast<int64_t>(size);
    const Cell packed = pack_decimal({negative ? -coefficient : coefficient, exponent});
    if (packed.bound()) return packed;
  }
  constexpr int kLowDigits = 19;
  const auto high = static_cast<uint64_t>(size / kPowers[kLowDigits]);
  const auto low = static_cast<uint64_t>(size - high * kPowers[kLowDigits]);
  std::array<char, kMostDigits + 2> digits{'-'};
  char* end = digits.data() + (negative ? 1 : 0);
  end = high == 0 ? fmt::format_to(end, FMT_COMPILE("{}"), low)
                  : fmt::format_to(end, FMT_COMPILE("{}{:019}"), high, low);
  return heap.text(Tag::kDecimal, decimal_text({digits.data(), end}, exponent));
}

WideResult rounded(WideDecimal number, const DecimalContext& context) {
  return fit(number, context);
}

WideResult add(WideDecimal left, WideDecimal right, const DecimalContext& context) {
  if (left.exponent < right.exponent) std::swap(left, right);
  const int places = left.exponent - right.exponent;
  if (places >= kMostDigits) return std::nullopt;
  const Long a = Long{left.size} * kPowers[places];
  const Long b = right.size;
  if (left.negative == right.negative)
    return fit_long(a + b, right.exponent, left.negative, context);
  const bool negative = a == b ? context.rounding == kRoundFloor : (a > b ? left : right).negative;
  return fit_long(a > b ? a - b : b - a, right.exponent, negative, context);
}

WideResult multiply(WideDecimal left, WideDecimal right, const DecimalContext& context) {
  return fit_long(Long{left.size} * right.size, left.exponent + right.exponent,
                  left.negative != right.negative, context);
}

// Long division, as many digits at a time as a Size has room for.
WideResult divide(WideDecimal left, WideDecimal right, const DecimalContext& context) {
  const int room = kMostDigits - digits_of(right.size);
  if (right.size == 0 || room == 0 || context.precision >= kMostDigits) return std::nullopt;
  const int ideal = left.exponent - right.exponent;
  WideDecimal quotient{left.size / right.size, ideal, left.negative != right.negative};
  Size rest = left.size - quotient.size * right.size;
  while (rest != 0 && digits_of(quotient.size) <= context.precision) {
    const int places = std::min(room, context.precision + 1 - digits_of(quotient.size));
    rest *= kPowers[places];
    const Size next = rest / right.size;
    rest -= next * right.size;
    quotient.size = quotient.size * kPowers[places] + next;
    quotient.exponent -= places;
  }
  // An exact quotient keeps no zeros beyond the ideal exponent.
  for (int step = 32; rest == 0 && step > 0; step /= 2) {
    if (quotient.exponent + step > ideal || quotient.size % kPowers[step] != 0) continue;
    quotient.size /= kPowers[step];
    quotient.exponent += step;
  }
  return fit(quotient, context, rest != 0);
}

WideResult divide_whole(WideDecimal left, WideDecimal right, bool remainder, int precision) {
  if (right.size == 0 || !align(left, right)) return std::nullopt;
  const Size quotient = left.size / right.size;
  const Size rest = left.size - quotient * right.size;
  if (digits_of(quotient) > precision || digits_of(rest) > precision) return std::nullopt;
  return remainder ? WideDecimal{rest, left.exponent, left.negative}
                   : WideDecimal{quotient, 0, left.negative != right.negative};
}

WideResult rescale(WideDecimal number, int exponent, Rounding rounding, int precision) {
  if (exponent > number.exponent) {
    number = drop_digits(number, exponent - number.exponent, rounding);
  } else if (const std::optional<Size> size = scaled(number.size, number.exponent - exponent)) {
    number = {*size, exponent, number.negative};
  } else {
    return std::nullopt;
  }
  return digits_of(number.size) <= precision ? WideResult(number) : std::nullopt;
}

std::optional<std::strong_ordering> compare(WideDecimal left, WideDecimal right) {
  const auto sign = [](WideDecimal number) {
    return number.size == 0 ? 0 : number.negative ? -1 : 1;
  };
  if (sign(left) != sign(right) || sign(left) == 0) return sign(left) <=> sign(right);
  if (left.negative) std::swap(left, right);
  const auto order =
      digits_of(left.size) + left.exponent <=> digits_of(right.size) + right.exponent;
  if (order != 0) return order;
  return align(left, right) ? std::optional(left.size <=> right.size) : std::nullopt;
}

}  // namespace chunkwise::codegen
