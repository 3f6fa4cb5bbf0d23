// The functions of `math` and `statistics` that CPython implements itself and jobs call for each
// record. Each is done here only where its exact result is certain.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/decimal_word.h"
#include "codegen/machine/builtins.h"
#include "codegen/machine/operations/numbers.h"
#include "codegen/machine/operations/sort_words.h"
#include "program/operations.h"
#include "program/own_functions.h"

namespace chunkwise::codegen {
namespace {

// False unless all are numbers that a double holds exactly, far from overflow and underflow.
bool read_floats(std::span<const Cell> cells, auto& floats) {
  for (const Cell cell : cells) {
    if (!is(cell, kNumbers)) return false;
    const double value = to_float(cell);
    const double size = std::fabs(value);
    if (!(size < (cell.tag == Tag::kFloat ? 1e100 : 0x1p53)) || (size != 0 && size < 1e-100))
      return false;
    floats.push_back(value);
  }
  return true;
}

// CPython's hypot is right to far less than a hundredth of an ulp before its last rounding, so it
// agrees with this unless the true value lies next to a tie.
Cell length_of(std::span<const Cell> cells) {
  constexpr size_t kMostSides = 12;  // The sum's own error stays under a quarter of the margin.
  absl::InlinedVector<double, kMostSides> sides;
  if (cells.size() < 2 || cells.size() > kMostSides || !read_floats(cells, sides)) return kDeclined;
  long double squares = 0;
  for (const long double side : sides)
    squares += side * side;
  const long double length = std::sqrt(squares);
  constexpr long double kMargin = 0x1p-59L;
  const auto low = static_cast<double>(length * (1 - kMargin));
  return low == static_cast<double>(length * (1 + kMargin)) ? Cell::real(low) : kDeclined;
}

Cell hypotenuse(const Call& call) {
  return call.operation.keywords.empty() ? length_of(call.arguments) : kDeclined;
}

Cell distance(const Call& call) {
  const auto is_point = [](Cell cell) { return is(cell, Tag::kList | Tag::kTuple); };
  if (!call.takes(2) || !is_point(call[0]) || !is_point(call[1]) ||
      sequence_of(call[0]).size != sequence_of(call[1]).size) {
    return kDeclined;
  }
  absl::InlinedVector<Cell, 8> differences;
  for (int64_t i = 0; i < sequence_of(call[0]).size; ++i) {
    const Cell from = sequence_of(call[0]).items[i];
    const Cell to = sequence_of(call[1]).items[i];
    if (!is(from, kNumbers) || !is(to, kNumbers)) return kDeclined;
    differences.push_back(Cell::real(to_float(from) - to_float(to)));
  }
  return length_of(differences);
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

// Numbers or timedeltas in a stable order. Empty if they are anything else.
std::vector<Cell> in_order(Cell sequence) {
  if (!is(sequence, kIndexables)) return {};
  const std::span<const Cell> items = sequence_of(sequence).cells();
  std::vector<double> floats;
  const bool are_spans =
      std::ranges::all_of(items, [](Cell item) { return item.tag == Tag::kTimedelta; });
  if (!are_spans && !read_floats(items, floats)) return {};
  std::vector<Cell> sorted(items.begin(), items.end());
  if (sort_numbers(sorted, false)) return sorted;
  std::vector<size_t> places(items.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places, [&](size_t i, size_t j) {
    return are_spans ? items[i].word < items[j].word
                     : std::tie(floats[i], i) < std::tie(floats[j], j);
  });

  std::ranges::transform(places, sorted.begin(), [&](size_t i) { return items[i]; });
  return sorted;
}

// Where which of two equal items is in the middle cannot show, as it would for 1 and 1.0.
Cell plain_median(const Call& call) {
  if (!call.takes(1) || !is(call[0], kIndexables) || sequence_of(call[0]).size == 0)
    return kDeclined;
  const std::span<const Cell> items = sequence_of(call[0]).cells();
  const auto is_plain = [&](Cell item) {
    return item.tag == items[0].tag && item != Cell::real(-0.0);
  };
  std::vector<double> floats;
  floats.reserve(items.size());
  if (items[0].tag == Tag::kBool || !std::ranges::all_of(items, is_plain) ||
      !read_floats(items, floats))
    return kDeclined;
  const auto middle = floats.begin() + std::ssize(floats) / 2;
  std::ranges::nth_element(floats, middle);
  if (floats.size() % 2 == 0)
    return Cell::real((*std::max_element(floats.begin(), middle) + *middle) / 2);
  return items[0].tag == Tag::kFloat ? Cell::real(*middle)
                                     : Cell::integer(static_cast<int64_t>(*middle));
}

Cell times(const Call& call, Cell left, int64_t factor) {
  static const Instruction kProduct{.op = Op::kBinary, .name = Operation::kTimes};
  return arithmetic_or_library(call.machine, kProduct, left, Cell::integer(factor));
}

Cell divided(const Call& call, Cell left, int64_t divisor) {
  static const Instruction kDivide{.op = Op::kBinary, .name = Operation::kDivide};
  return arithmetic_or_library(call.machine, kDivide, left, Cell::integer(divisor));
}

// Also median_low and median_high.
Cell any_median(const Call& call) {
  const std::vector<Cell> sorted = call.takes(1) ? in_order(call[0]) : std::vector<Cell>();
  if (sorted.empty()) return kDeclined;
  const Cell low = sorted[(sorted.size() - 1) / 2];
  const Cell high = sorted[sorted.size() / 2];
  if (call.operation.name == Operation::kStatisticsMedianLow) return low;
  if (call.operation.name != Operation::kStatisticsMedian || sorted.size() % 2 != 0) return high;
  return divided(call, add(call.machine, low, high), 2);
}

Cell quantiles(const Call& call) {
  constexpr int64_t kMostCuts = 1000;
  if (call.size() != 1 || !call.only_keywords({"n", "method"})) return kDeclined;
  const Cell cuts = call.keyword("n").bound() ? call.keyword("n") : Cell::integer(4);
  const Cell method = call.keyword("method");
  const std::string_view way = method.tag == Tag::kStr ? atom_of(method).text : "";
  const std::vector<Cell> data = in_order(call[0]);
  const bool is_inclusive = way == "inclusive";
  if (cuts.tag != Tag::kInt || cuts.word < 1 || cuts.word > kMostCuts || data.size() < 2 ||
      !is(data[0], kNumbers) || (method.bound() && !is_inclusive && way != "exclusive")) {
    return kDeclined;
  }
  const int64_t n = cuts.word;
  const int64_t size = std::ssize(data);
  const Cell result = call.machine.heap().sequence(Tag::kList);
  for (int64_t i = 1; i < n; ++i) {
    const int64_t place = i * (is_inclusive ? size - 1 : size + 1);
    const int64_t j = is_inclusive ? place / n : std::clamp<int64_t>(place / n, 1, size - 1);
    const int64_t delta = place - j * n;
    const int64_t lower = is_inclusive ? j : j - 1;
    const Cell first = times(call, data[lower], n - delta);
    const Cell second = times(call, data[lower + 1], delta);
    call.machine.heap().append(sequence_of(result),
                               divided(call, add(call.machine, first, second), n));
  }
  return result;
}

// math.fsum, by its own method. None if the sum is zero, whose sign has rules of its own.
std::optional<double> sum_exactly(std::span<const double> addends) {
  absl::InlinedVector<double, 16> parts;
  for (double x : addends) {
    size_t kept = 0;
    for (double y : parts) {
      if (std::fabs(x) < std::fabs(y)) std::swap(x, y);
      const double high = x + y;
      if (const double low = y - (high - x); low != 0) parts[kept++] = low;
      x = high;
    }
    parts.resize(kept);
    if (x != 0) parts.push_back(x);
  }
  if (parts.empty()) return std::nullopt;
  size_t rest = parts.size() - 1;
  double high = parts[rest];
  double low = 0;
  while (rest > 0 && low == 0) {
    const double before = high;
    high += parts[--rest];
    low = parts[rest] - (high - before);
  }
  // What is left decides a tie.
  if (rest > 0 && (low < 0) == (parts[rest - 1] < 0) && (high + 2 * low) - high == 2 * low)
    high += 2 * low;
  return high;
}

std::optional<std::vector<double>> floats_in(Cell sequence) {
  std::vector<double> floats;
  if (!is(sequence, kIndexables)) return std::nullopt;
  floats.reserve(sequence_of(sequence).size);
  if (!read_floats(sequence_of(sequence).cells(), floats)) return std::nullopt;
  return floats;
}

Cell exact_sum(const Call& call) {
  const auto floats = call.takes(1) ? floats_in(call[0]) : std::nullopt;
  const std::optional<double> total = floats ? sum_exactly(*floats) : std::nullopt;
  if (!total) return kDeclined;
  return Cell::real(call.operation.name == Operation::kMathFsum
                        ? *total
                        : *total / static_cast<double>(floats->size()));
}

// The means of two samples, and the sums of the products of their deviations.
struct Spreads {
  double x_mean = 0, y_mean = 0, xy = 0, xx = 0, yy = 0;
};

std::optional<Spreads> spreads_of(const Call& call) {
  auto xs = call.takes(2) ? floats_in(call[0]) : std::nullopt;
  auto ys = xs ? floats_in(call[1]) : std::nullopt;
  if (!ys || xs->size() != ys->size() || xs->size() < 2) return std::nullopt;
  bool has_zero = false;
  const auto sum = [&](std::span<const double> addends) {
    const std::optional<double> total = sum_exactly(addends);
    has_zero |= !total;
    return total.value_or(0);
  };
  const auto centre = [&](std::vector<double>& sample) {
    const double mean = sum(sample) / static_cast<double>(sample.size());
    std::ranges::for_each(sample, [&](double& value) { value -= mean; });
    return mean;
  };
  std::vector<double> products(xs->size());
  const auto dot = [&](const std::vector<double>& left, const std::vector<double>& right) {
    std::ranges::transform(left, right, products.begin(), std::multiplies());
    return sum(products);
  };
  const Spreads spreads{centre(*xs), centre(*ys), dot(*xs, *ys), dot(*xs, *xs), dot(*ys, *ys)};
  return has_zero ? std::nullopt : std::optional(spreads);
}

Cell covariance(const Call& call) {
  const std::optional<Spreads> sums = spreads_of(call);
  return sums ? Cell::real(sums->xy / static_cast<double>(sequence_of(call[0]).size - 1))
              : kDeclined;
}

Cell correlation(const Call& call) {
  const std::optional<Spreads> sums = spreads_of(call);
  if (!sums || !std::isnormal(sums->xx * sums->yy)) return kDeclined;
  return Cell::real(sums->xy / std::sqrt(sums->xx * sums->yy));
}

Cell linear_regression(const Call& call) {
  const std::optional<Spreads> sums = spreads_of(call);
  if (!sums || !std::isnormal(sums->xy / sums->xx)) return kDeclined;
  const double slope = sums->xy / sums->xx;
  const Cell line[] = {Cell::real(slope), Cell::real(sums->y_mean - slope * sums->x_mean)};
  return call.machine.heap().sequence(Tag::kTuple, line,
                                      library_tuple_number("statistics.LinearRegression"));
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "math.hypot", hypotenuse},
    {Op::kCallLibrary, "math.dist", distance},
    {Op::kCallLibrary, "math.fsum", exact_sum},
    {Op::kCallLibrary, "statistics.fmean", exact_sum},
    {Op::kCallLibrary, "statistics.covariance", covariance},
    {Op::kCallLibrary, "statistics.correlation", correlation},
    {Op::kCallLibrary, "statistics.linear_regression", linear_regression},
    {Op::kCallLibrary, "statistics.median", plain_median},
    {Op::kCallLibrary, "statistics.median", any_median},
    {Op::kCallLibrary, "statistics.median_low", any_median},
    {Op::kCallLibrary, "statistics.median_high", any_median},
    {Op::kCallLibrary, "statistics.quantiles", quantiles},
    {Op::kCallLibrary, "statistics.median", decimal_median},
};

}  // namespace

std::span<const BuiltinEntry> statistics_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
