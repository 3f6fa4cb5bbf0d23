#include "runtime/float_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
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

using Lanes = double __attribute__((vector_size(32)));
using LaneBits = int64_t __attribute__((vector_size(32)));
constexpr size_t kLanes = sizeof(Lanes) / sizeof(double);
constexpr size_t kAddendsAtOnce = 256;

// Takes a run through kAddendsAtOnce addends without adding them in order. Each moves the sum by
// itself rounded to whole ulps, unless it lies halfway between two. False, with nothing changed, if
// one does, or if the sum might leave the run in any order of them.
bool leap(Track& track, const double* addends) {
  if (track.span <= 1) return false;
  const double power = std::bit_cast<double>(bits_of(std::abs(track.even)) & ~(kBinadeSize - 1));
  const double half_ulp = std::ldexp(power, -kMantissaBits - 1);
  const double middle = 1.5 * power;
  Lanes moves{};
  Lanes sizes{};
  LaneBits ties{};
  for (size_t i = 0; i < kAddendsAtOnce; i += kLanes) {
    Lanes exact;
    std::memcpy(&exact, addends + i, sizeof exact);
    const Lanes rounded = (middle + exact) - middle;
    ties |= __builtin_elementwise_abs(exact - rounded) == half_ulp;
    moves += rounded;
    sizes += __builtin_elementwise_abs(rounded);
  }
  const double move = moves[0] + moves[1] + moves[2] + moves[3];
  const double size = sizes[0] + sizes[1] + sizes[2] + sizes[3];
  if (__builtin_reduce_or(ties) != 0 || !(size < power / 4) || !std::isnormal(half_ulp)) {
    return false;
  }
  const auto [low, high] = std::minmax(
      {bits_of(track.even + (move - size) / 2), bits_of(track.even + (move + size) / 2)});
  if (low - track.floor >= track.span || high - track.floor >= track.span) return false;
  track.even += move;
  track.odd += move;
  track.low = std::min(track.low, low);
  track.high = std::max(track.high, high);
  track.any = track.has_float = true;
  return true;
}

bool worth_summarising(size_t addends, size_t groups, size_t min_addends) {
  constexpr size_t kAddendsPerRun = 8;
  return addends >= min_addends && addends >= kAddendsPerRun * groups && addends > 0;
}

// What `run` adds to a sum, to within an ulp.
double move_of(const FloatRun& run) {
  if (run.binade == kNanBinade) return NAN;
  const auto power = std::bit_cast<double>(run.binade << kMantissaBits);
  if (std::isinf(power)) return power;
  return std::ldexp(static_cast<double>(run.delta[0]), -kMantissaBits) * power;
}

FloatAddends floats_of(const CallTable& table) {
  const auto* floats = table.addends.floats();
  return floats != nullptr ? FloatAddends{table.addend_rows, *floats, table.size()}
                           : FloatAddends{.groups = table.size()};
}

// Calls visit(row, addend, value) for each listed addend that is a small number, unless all are
// floats.
template <class Visitor>
void for_each_mixed_addend(const CallTable& table, Visitor visit) {
  for (size_t i = 0; table.addends.floats() == nullptr && i < table.addend_rows.size(); ++i) {
    const Value value = table.addends.at(i);
    if (const auto addend = as_addend(value)) visit(table.addend_rows[i], *addend, value);
  }
}

class RoughSums final : public AddendStream {
 public:
  void add(const FloatAddends& addends) override {
    sums_.resize(addends.groups);
    if (addends.groups == 1) {
      sums_[0] += std::reduce(addends.values.begin(), addends.values.end());
      return;
    }
    double* const sums = sums_.data();
    for (size_t i = 0; i < addends.values.size(); ++i) {
      sums[addends.rows[i]] += addends.values[i];
    }
  }

  void finish(CallTable& table) override {
    add(floats_of(table));
    for_each_mixed_addend(table,
                          [&](uint32_t row, double addend, const Value&) { sums_[row] += addend; });
    table.rough = std::move(sums_);
    table.addend_rows = {};
    table.addends = {};
  }

 private:
  std::vector<double> sums_;
};

class Summariser final : public AddendStream {
 public:
  explicit Summariser(std::span<const double> guesses) : tracks_(guesses.size()) {
    for (size_t row = 0; row < guesses.size(); ++row) {
      open(tracks_[row], guesses[row]);
    }
  }

  void add(const FloatAddends& addends) override {
    tracks_.resize(std::max(tracks_.size(), addends.groups));
    const size_t count = addends.values.size();
    for (size_t begin = 0; begin < count; begin += kAddendsAtOnce) {
      const size_t end = std::min(begin + kAddendsAtOnce, count);
      if (addends.groups == 1 && end - begin == kAddendsAtOnce &&
          leap(tracks_[0], &addends.values[begin])) {
        continue;
      }
      Track* const tracks = tracks_.data();
      for (size_t i = begin; i < end; ++i) {
        const double addend = addends.values[i];
        if (!step(tracks[addends.rows[i]], addend, true)) [[unlikely]] {
          list(addends.rows[i], addend, Value::real(addend));
        }
      }
    }
  }

  void finish(CallTable& table) override {
    add(floats_of(table));
    for_each_mixed_addend(table, [&](uint32_t row, double addend, const Value& value) {
      if (!step(tracks_[row], addend, value.kind() == Kind::kFloat)) list(row, addend, value);
    });
    for (uint32_t row = 0; row < tracks_.size(); ++row) {
      close(row);
    }
    table.addend_rows = std::move(output_.addend_rows);
    table.addends = std::move(output_.addends);
    table.runs = std::move(output_.runs);
  }

 private:
  // False, with nothing changed, if the addend takes the sum out of its run.
  static bool step(Track& track, double addend, bool is_float) {
    const double next = track.even + addend;
    const uint64_t bits = bits_of(next);
    if (bits - track.floor >= track.span) return false;
    track.even = next;
    track.odd += addend;
    track.low = std::min(track.low, bits);
    track.high = std::max(track.high, bits);
    track.any = true;
    if (is_float) track.has_float = true;
    return true;
  }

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

  void list(uint32_t row, double addend, const Value& value) {
    Track& track = tracks_[row];
    // Once 0.0 has been added the sum is a float other than -0.0, which no further zero changes.
    if (addend == 0 && track.listed_zero) return;
    close(row);
    output_.addend_rows.push_back(row);
    output_.addends.push_back(value);
    const bool listed_zero = track.listed_zero || value == Value::real(0);
    open(track, track.even + addend);
    track.listed_zero = listed_zero;
  }

  std::vector<Track> tracks_;
  CallTable output_;
};

}  // namespace

bool worth_summarising(const FloatAddends& addends, size_t min_addends) {
  return worth_summarising(addends.values.size(), addends.groups, min_addends);
}

bool worth_summarising(const CallTable& table, size_t min_addends) {
  const size_t count = table.addend_rows.size();
  if (!table.runs.empty() || !worth_summarising(count, table.size(), min_addends)) return false;
  size_t numbers = floats_of(table).values.size();
  for_each_mixed_addend(table, [&](auto&&...) { ++numbers; });
  return numbers == count;
}

void add_roughly(const CallTable& table, std::span<const uint32_t> groups, std::span<double> sums) {
  const FloatAddends floats = floats_of(table);
  for (size_t i = 0; i < floats.values.size(); ++i) {
    sums[groups[floats.rows[i]]] += floats.values[i];
  }
  for_each_mixed_addend(
      table, [&](uint32_t row, double addend, const Value&) { sums[groups[row]] += addend; });
  // A retry that was cut differently needs guesses after its neighbours have become runs.
  for (const FloatRun& run : table.runs) {
    sums[groups[table.addend_rows[run.position]]] += move_of(run);
  }
}

std::unique_ptr<AddendStream> make_rough_sums() {
  return std::make_unique<RoughSums>();
}

std::unique_ptr<AddendStream> make_summariser(std::span<const double> guesses) {
  return std::make_unique<Summariser>(guesses);
}

bool extend(FloatRun& run, const FloatRun& next) {
  const auto is_near = [](int64_t ulps) {
    return ulps > -int64_t{kBinadeSize} && ulps < int64_t{kBinadeSize};
  };
  const std::array distances{run.delta[0],  run.delta[1], next.delta[0],
                             next.delta[1], next.low,     next.high};
  if (run.binade != next.binade || !std::ranges::all_of(distances, is_near)) return false;
  run.low = std::min(run.low, std::ranges::min(run.delta) + next.low);
  run.high = std::max(run.high, std::ranges::max(run.delta) + next.high);
  for (const int64_t last_bit : {0, 1}) {
    run.delta[last_bit] += next.delta[(last_bit + run.delta[last_bit]) & 1];
  }
  return true;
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
