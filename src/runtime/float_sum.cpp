#include "runtime/float_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace chunkwise {
namespace {

constexpr int kMantissaBits = 52;
constexpr uint64_t kBinadeSize = uint64_t{1} << kMantissaBits;
constexpr uint64_t kNanBinade = UINT64_MAX;
// A guess may be off by this many ulps. Nearer than that to a power of two, addends stay listed.
constexpr uint64_t kMargin = uint64_t{1} << 30;
// The sums from the two last bits, and the true one, each keep within an ulp or two of one shape.
constexpr int64_t kSlack = 4;
// Ints add as floats do only while both are far from needing a 54th bit.
constexpr double kLargestInteger = 0x1p50;

uint64_t bits_of(double value) {
  return std::bit_cast<uint64_t>(value);
}

uint64_t binade_of(double value) {
  return bits_of(value) >> kMantissaBits;
}

std::optional<double> as_addend(const Value& value) {
  if (value.kind() == Kind::kFloat) return value.as_float();
  if (value.kind() != Kind::kInt && value.kind() != Kind::kBool) return std::nullopt;
  const auto converted = static_cast<double>(value.number());
  if (std::abs(converted) > kLargestInteger) return std::nullopt;
  return converted;
}

// Calls visit(position, row, addend, is_float) for each listed addend that is a small number.
template <class Visitor>
void for_each_addend(const CallTable& table, Visitor visit) {
  const size_t count = table.addend_rows.size();
  if (const auto* floats = table.addends.floats()) {
    for (size_t i = 0; i < count; ++i) {
      visit(i, table.addend_rows[i], (*floats)[i], true);
    }
    return;
  }
  for (size_t i = 0; i < count; ++i) {
    const Value value = table.addends.at(i);
    if (const auto addend = as_addend(value)) {
      visit(i, table.addend_rows[i], *addend, value.kind() == Kind::kFloat);
    }
  }
}

// One group's sum as guessed, and the run that it is in.
struct Track {
  double even = 0;
  double odd = 0;
  uint64_t low = 0;
  uint64_t high = 0;
  uint64_t floor = 0;  // The bits of `even` stay in [floor, floor + span) while the run lasts.
  uint64_t span = 0;   // Zero outside a run.
  uint64_t start = 0;
  bool any = false;
  bool has_float = false;
  bool listed_zero = false;
};

class Summariser {
 public:
  Summariser(const CallTable& input, std::span<const double> guesses)
      : input_(input), tracks_(guesses.size()) {
    for (size_t row = 0; row < guesses.size(); ++row) {
      open(tracks_[row], guesses[row]);
    }
  }

  void add(size_t position, uint32_t row, double addend, bool is_float) {
    Track& track = tracks_[row];
    const double next = track.even + addend;
    const uint64_t bits = bits_of(next);
    if (bits - track.floor >= track.span) [[unlikely]] {
      return list(position, row, next, addend);
    }
    track.even = next;
    track.odd += addend;
    track.low = std::min(track.low, bits);
    track.high = std::max(track.high, bits);
    track.any = true;
    track.has_float |= is_float;
  }

  CallTable finish() {
    for (uint32_t row = 0; row < tracks_.size(); ++row) {
      close(row);
    }
    return std::move(output_);
  }

 private:
  static void open(Track& track, double guess) {
    if (!std::isfinite(guess)) {
      track = {.even = guess, .floor = bits_of(guess), .span = 1, .start = bits_of(guess)};
      return;
    }
    const uint64_t start = bits_of(guess) & ~uint64_t{1};
    const uint64_t floor = (start & ~(kBinadeSize - 1)) + kMargin;
    const uint64_t span = kBinadeSize - 2 * kMargin;
    if (!std::isnormal(guess) || start - floor >= span) {
      track = {.even = guess};
      return;
    }
    track = {.even = std::bit_cast<double>(start),
             .odd = std::bit_cast<double>(start + 1),
             .low = start,
             .high = start,
             .floor = floor,
             .span = span,
             .start = start};
  }

  void close(uint32_t row) {
    const Track& track = tracks_[row];
    if (!track.any) return;
    const auto from_start = [&](uint64_t bits) { return static_cast<int64_t>(bits - track.start); };
    output_.runs.push_back(
        {.position = output_.addend_rows.size(),
         .binade = track.start >> kMantissaBits,
         .delta = {from_start(bits_of(track.even)), from_start(bits_of(track.odd)) - 1},
         .low = from_start(track.low) - kSlack,
         .high = from_start(track.high) + kSlack});
    if (!std::isfinite(track.even)) {
      output_.runs.back().binade = std::isnan(track.even) ? kNanBinade : binade_of(track.even);
    }
    output_.addend_rows.push_back(row);
    output_.addends.push_back(track.has_float ? Value::real(0) : Value::integer(0));
  }

  void list(size_t position, uint32_t row, double next, double addend) {
    Track& track = tracks_[row];
    const Value value = input_.addends.at(position);
    // Once 0.0 has been added the sum is a float other than -0.0, which no further zero changes.
    if (addend == 0 && track.listed_zero) return;
    close(row);
    output_.addend_rows.push_back(row);
    output_.addends.push_back(value);
    const bool listed_zero = track.listed_zero || value == Value::real(0);
    open(track, next);
    track.listed_zero = listed_zero;
  }

  const CallTable& input_;
  std::vector<Track> tracks_;
  CallTable output_;
};

}  // namespace

bool worth_summarising(const CallTable& table, size_t min_addends) {
  constexpr size_t kAddendsPerRun = 8;
  const size_t count = table.addend_rows.size();
  if (count < min_addends || count < kAddendsPerRun * table.size() || count == 0) return false;
  if (table.addends.floats() != nullptr) return true;
  size_t numbers = 0;
  for_each_addend(table, [&](auto...) { ++numbers; });
  return numbers == count;
}

void add_roughly(const CallTable& table, std::span<const uint32_t> groups, std::span<double> sums) {
  for_each_addend(table,
                  [&](size_t, uint32_t row, double addend, bool) { sums[groups[row]] += addend; });
}

void make_rough(CallTable& table) {
  table.rough.assign(table.size(), 0);
  if (const auto* floats = table.addends.floats(); floats != nullptr && table.size() == 1) {
    table.rough[0] = std::reduce(floats->begin(), floats->end());
  } else {
    for_each_addend(table,
                    [&](size_t, uint32_t row, double addend, bool) { table.rough[row] += addend; });
  }
  table.addend_rows = {};
  table.addends = {};
}

void summarise(CallTable& table, std::span<const double> guesses) {
  Summariser summariser(table, guesses);
  for_each_addend(table, [&](auto... addend) { summariser.add(addend...); });
  CallTable summary = summariser.finish();
  table.addend_rows = std::move(summary.addend_rows);
  table.addends = std::move(summary.addends);
  table.runs = std::move(summary.runs);
}

std::optional<double> advance(double sum, const FloatRun& run) {
  if (std::isnan(sum)) return sum;
  // A run made from a finite guess has only finite addends, and those do not change an infinity.
  if (run.binade == kNanBinade || std::isinf(std::bit_cast<double>(run.binade << kMantissaBits))) {
    return run.binade == binade_of(sum) ? std::optional(sum) : std::nullopt;
  }
  if (std::isinf(sum)) return sum;
  const uint64_t bits = bits_of(sum);
  for (const int64_t distance : {int64_t{0}, run.low, run.high}) {
    if ((bits + distance) >> kMantissaBits != run.binade) return std::nullopt;
  }
  return std::bit_cast<double>(bits + run.delta[bits & 1]);
}

}  // namespace chunkwise
