// The functions of `math` and `statistics` that CPython implements itself and jobs call for each
// record. Each is done here only where its exact result is certain.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "base/decimal_word.h"
#include "machine/builtins.h"
#include "machine/operations/numbers.h"

namespace chunkwise::codegen {
namespace {

// Whether it is a number that a double holds exactly, far from overflow and underflow.
[[gnu::always_inline]] inline bool is_moderate(Cell cell) {
  if (!is(cell, kNumbers)) return false;
  const double size = std::fabs(to_float(cell));
  return size < (cell.tag == Tag::kFloat ? 1e100 : 0x1p53) && (size >= 1e-100 || size == 0);
}

// CPython's hypot is right to far less than a hundredth of an ulp before its last rounding, so it
// agrees with this unless the true value lies next to a tie.
Cell hypotenuse(const Call& call) {
  if (!call.takes(2, 3) || !std::ranges::all_of(call.arguments, is_moderate)) return kDeclined;
  long double squares = 0;
  for (const Cell argument : call.arguments) {
    const long double side = to_float(argument);
    squares += side * side;
  }
  const long double length = std::sqrt(squares);
  constexpr long double kMargin = 0x1p-59L;
  const auto low = static_cast<double>(length * (1 - kMargin));
  return low == static_cast<double>(length * (1 + kMargin)) ? Cell::real(low) : kDeclined;
}

// Short Decimals with one exponent are in the order of their words, and are the same if equal.
Cell decimal_median(const Call& call) {
  static const Instruction kAdd{.op = Op::kBinary, .name = "+"};
  static const Instruction kDivide{.op = Op::kBinary, .name = "/"};
  if (!call.takes(1) || !is(call[0], kIndexables) || sequence_of(call[0]).size == 0)
    return kDeclined;
  absl::InlinedVector<int64_t, 64> words;
  for (const Cell item : sequence_of(call[0]).cells()) {
    if (item.tag != Tag::kDecimal || is_object(item)) return kDeclined;
    words.push_back(item.word);
    if (exponent_of(item.word) != exponent_of(words[0])) return kDeclined;
  }
  auto* const middle = words.begin() + words.size() / 2;
  std::nth_element(words.begin(), middle, words.end());
  if (words.size() % 2 != 0) return {Tag::kDecimal, *middle};
  const Cell pair[] = {{Tag::kDecimal, *std::max_element(words.begin(), middle)},
                       {Tag::kDecimal, *middle}};
  const Cell halving[] = {decimal_arithmetic({call.machine, kAdd, pair}), Cell::integer(2)};
  return halving[0].bound() ? decimal_arithmetic({call.machine, kDivide, halving}) : kDeclined;
}

Cell median(const Call& call) {
  if (!call.takes(1) || !is(call[0], kIndexables) || sequence_of(call[0]).size == 0)
    return kDeclined;
  const std::span<const Cell> items = sequence_of(call[0]).cells();
  // Which of two equal items is in the middle must not show: 1 and 1.0, or 0.0 and -0.0.
  const auto is_plain = [&](Cell item) {
    return item.tag == items[0].tag && item != Cell::real(-0.0) && is_moderate(item);
  };
  if (items[0].tag == Tag::kBool || !std::ranges::all_of(items, is_plain)) return kDeclined;
  absl::InlinedVector<double, 128> floats(items.size());
  std::ranges::transform(items, floats.begin(), [](Cell item) { return to_float(item); });
  auto* const middle = floats.begin() + std::ssize(floats) / 2;
  std::ranges::nth_element(floats, middle);
  if (floats.size() % 2 == 0)
    return Cell::real((*std::max_element(floats.begin(), middle) + *middle) / 2);
  return items[0].tag == Tag::kFloat ? Cell::real(*middle)
                                     : Cell::integer(static_cast<int64_t>(*middle));
}

// The sum is kept as a double and its rounding errors, which almost always add up exactly.
Cell exact_sum(const Call& call) {
  if (!call.takes(1) || !is(call[0], kIndexables)) return kDeclined;
  const auto add_to = [](double& total, double addend) {
    const double before = std::exchange(total, total + addend);
    const double taken = total - before;
    return (before - (total - taken)) + (addend - taken);
  };
  double total = 0;
  double errors = 0;
  double sizes = 0;
  double lost = 0;
  for (const Cell item : sequence_of(call[0]).cells()) {
    const bool is_float = item.tag == Tag::kFloat;
    if (!is_float && !is_moderate(item)) [[unlikely]]
      return kDeclined;
    const double addend = is_float ? item.as_float() : to_float(item);
    sizes += std::fabs(addend);
    lost += std::fabs(add_to(errors, add_to(total, addend)));
  }
  if (!(sizes < 1e100) || lost != 0) return kDeclined;
  total += errors;
  if (total == 0) return kDeclined;  // Its sign has rules of its own.
  return Cell::real(call.operation.name == "math.fsum"
                        ? total
                        : total / static_cast<double>(sequence_of(call[0]).size));
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "math.hypot", hypotenuse},
    {Op::kCallLibrary, "math.fsum", exact_sum},
    {Op::kCallLibrary, "statistics.fmean", exact_sum},
    {Op::kCallLibrary, "statistics.median", median},
    {Op::kCallLibrary, "statistics.median", decimal_median},
};

}  // namespace

std::span<const BuiltinEntry> statistics_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
