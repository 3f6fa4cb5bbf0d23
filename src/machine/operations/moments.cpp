// The mean, variance and standard deviation of `statistics`. CPython works them out exactly, with
// fractions, and rounds once. So does this, with ints of a fixed width.
#include <absl/container/inlined_vector.h>

#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>

#include "machine/builtins.h"
#include "machine/decimals.h"
#include "machine/wide_decimal.h"

namespace chunkwise::codegen {
namespace {

using Exact = boost::multiprecision::int512_t;
using Square = unsigned _BitInt(256);

// The items, as multiples of one unit, have at most this many bits. Then no sum overflows.
constexpr int kMostBits = 100;
constexpr size_t kMostItems = size_t{1} << 26;
constexpr int kMostPowerOfTwo = 300;

struct Sums {
  int64_t count = 0;
  __int128 total = 0;
  Square squares = 0;
  int unit = 0;  // A power of two, or for Decimals of ten.
  Tag tag = Tag::kInt;

  void add(__int128 item) {
    const auto size = static_cast<unsigned __int128>(item < 0 ? -item : item);
    ++count;
    total += item;
    squares += Square{size} * size;
  }
};

std::optional<Sums> sum_decimals(std::span<const Cell> items) {
  SmallDecimal finest{0, 0};
  for (const Cell item : items) {
    if (item.tag != Tag::kDecimal || is_object(item)) return std::nullopt;
    finest.exponent = std::min(finest.exponent, exponent_of(item.word));
  }
  Sums sums{.unit = finest.exponent, .tag = Tag::kDecimal};
  for (const Cell item : items) {
    SmallDecimal number = *small_decimal(item);
    if (!align(number, finest)) return std::nullopt;
    sums.add(number.coefficient);
  }
  return sums;
}

std::optional<Sums> sum_numbers(std::span<const Cell> items) {
  constexpr int kFractionBits = 52;
  constexpr int kBias = 1023 + kFractionBits;
  absl::InlinedVector<std::pair<int64_t, int>, 32> parts;
  Sums sums;
  int highest = 0;
  for (const Cell item : items) {
    if (!is(item, Tag::kInt | Tag::kFloat) || item.word == INT64_MIN) return std::nullopt;
    auto& [whole, power] = parts.emplace_back(item.word, 0);
    if (item.tag == Tag::kFloat) sums.tag = Tag::kFloat;
    if (item.tag == Tag::kFloat && item.word != 0) {
      const int64_t digits =
          (item.word & ((int64_t{1} << kFractionBits) - 1)) | int64_t{1} << kFractionBits;
      const int zeros = std::countr_zero(static_cast<uint64_t>(digits));
      whole = item.word < 0 ? -(digits >> zeros) : digits >> zeros;
      power = static_cast<int>(item.word >> kFractionBits & 0x7ff) - kBias + zeros;
      if (std::abs(power) > kMostPowerOfTwo) return std::nullopt;
    }
    sums.unit = std::min(sums.unit, power);
    highest = std::max(
        highest, power + static_cast<int>(std::bit_width(static_cast<uint64_t>(std::abs(whole)))));
  }
  if (highest - sums.unit > kMostBits) return std::nullopt;
  for (const auto& [whole, power] : parts)
    sums.add(whole * (__int128{1} << (power - sums.unit)));
  return sums;
}

std::optional<Sums> sums_of(const Call& call, int64_t least) {
  if (!call.takes(1) || !is(call[0], kIndexables)) return std::nullopt;
  const std::span<const Cell> items = sequence_of(call[0]).cells();
  if (std::ssize(items) < least || items.size() > kMostItems) return std::nullopt;
  return items[0].tag == Tag::kDecimal ? sum_decimals(items) : sum_numbers(items);
}

// A quotient's first `bits` or `bits` + 2 bits at most, and the even power of two that goes with
// them.
struct Leading {
  unsigned __int128 bits = 0;
  int power = 0;
  bool is_exact = false;
};

Leading leading_bits(Exact dividend, uint64_t divisor, int bits) {
  const int excess =
      static_cast<int>(msb(dividend)) - static_cast<int>(std::bit_width(divisor)) - bits;
  const int power = excess & ~1;
  const bool drops = power > 0 && static_cast<int>(lsb(dividend)) < power;
  dividend = power > 0 ? Exact(dividend >> power) : Exact(dividend << -power);
  const Exact quotient = dividend / divisor;
  return {quotient.convert_to<unsigned __int128>(), power,
          !drops && quotient * divisor == dividend};
}

// With two bits to spare, and the last one set if anything was dropped, the conversion rounds
// right.
double nearest(uint64_t bits, bool is_exact, int power) {
  return std::ldexp(static_cast<double>(bits | (is_exact ? 0 : 1)), power);
}

Cell decimal_quotient(const Call& call, const Exact& dividend, uint64_t divisor, int power) {
  const DecimalContext& context = call.machine.decimal_context();
  constexpr int kWideBits = 126;
  if (!context.is_quiet || power < -kMaxDecimalExponent) return kDeclined;
  const Exact size = abs(dividend);
  const Exact unit = divisor * pow(Exact(10), -power);
  if ((size >> kWideBits) != 0 || (unit >> kWideBits) != 0) return kDeclined;
  const WideResult result = divide({size.convert_to<unsigned __int128>(), 0, dividend < 0},
                                   {unit.convert_to<unsigned __int128>()}, context);
  return result ? result->to_cell(call.machine.heap()) : kDeclined;
}

// In the type of the items, but a float if they are ints and it is not whole.
Cell quotient(const Call& call, Tag tag, const Exact& dividend, uint64_t divisor, int power) {
  if (tag == Tag::kDecimal) return decimal_quotient(call, dividend, divisor, power);
  if (tag == Tag::kInt && dividend % divisor == 0) {
    const Exact whole = dividend / divisor;
    return abs(whole) <= INT64_MAX ? Cell::integer(whole.convert_to<int64_t>()) : kDeclined;
  }
  if (dividend == 0) return Cell::real(0);
  const Leading leading = leading_bits(abs(dividend), divisor, 56);
  const double size =
      nearest(static_cast<uint64_t>(leading.bits), leading.is_exact, leading.power + power);
  return Cell::real(dividend < 0 ? -size : size);
}

Cell root(const Exact& dividend, uint64_t divisor, int power) {
  if (dividend == 0) return Cell::real(0);
  const Leading leading = leading_bits(dividend, divisor, 112);
  const auto square = [](uint64_t side) { return static_cast<unsigned __int128>(side) * side; };
  auto side = static_cast<uint64_t>(std::sqrt(static_cast<long double>(leading.bits)));
  while (square(side) > leading.bits)
    --side;
  while (square(side + 1) <= leading.bits)
    ++side;
  const bool is_exact = leading.is_exact && square(side) == leading.bits;
  return Cell::real(nearest(side, is_exact, (leading.power + power) / 2));
}

Cell mean(const Call& call) {
  const std::optional<Sums> sums = sums_of(call, 1);
  return sums ? quotient(call, sums->tag, sums->total, sums->count, sums->unit) : kDeclined;
}

template <bool OfSample, bool TakesRoot>
Cell spread(const Call& call) {
  const std::optional<Sums> sums = sums_of(call, OfSample ? 2 : 1);
  if (!sums || (TakesRoot && sums->tag == Tag::kDecimal)) return kDeclined;
  const Exact squares = Exact(static_cast<unsigned __int128>(sums->squares >> 128)) << 128 |
                        Exact(static_cast<unsigned __int128>(sums->squares));
  const Exact total = sums->total;
  const Exact dividend = squares * sums->count - total * total;
  const uint64_t divisor = sums->count * (sums->count - (OfSample ? 1 : 0));
  return TakesRoot ? root(dividend, divisor, 2 * sums->unit)
                   : quotient(call, sums->tag, dividend, divisor, 2 * sums->unit);
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "statistics.mean", mean},
    {Op::kCallLibrary, "statistics.variance", spread<true, false>},
    {Op::kCallLibrary, "statistics.pvariance", spread<false, false>},
    {Op::kCallLibrary, "statistics.stdev", spread<true, true>},
    {Op::kCallLibrary, "statistics.pstdev", spread<false, true>},
};

}  // namespace

std::span<const BuiltinEntry> moment_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
