#include "base/narrow_dealer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"

namespace chunkwise::packed {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
// A hand's memory grows by this much at a time, since growing copies it.
constexpr size_t kGrowth = 4;
constexpr size_t kFirstBlocks = 8;
// A lane of rising numbers, such as positions, gets room for so many rows.
constexpr uint64_t kRowsAhead = 512 << 10;
// Any other that varies gets room for more than it has had.
constexpr int kSpareBits = 2;

Range hull(Range one, Range other) {
  return {std::min(one.least, other.least), std::max(one.greatest, other.greatest)};
}

uint64_t most_of(const Lane& lane) {
  return lane.bits == 0 ? 0 : UINT64_MAX >> (64 - lane.bits);
}

bool covers(const Lane& lane, Range range) {
  const uint64_t first = static_cast<uint64_t>(range.least) - lane.base;
  return lane.bits == 64 || (first <= most_of(lane) && range.span() <= most_of(lane) - first);
}

}  // namespace

void NarrowDealer::begin(size_t rows) {
  rows_ = rows;
  next_lane_ = 0;
  fits_ = slot_bytes_ > 0;
}

void NarrowDealer::add(const uint64_t* numbers, Meaning meaning) {
  guesses_.resize(std::max(guesses_.size(), ++next_lane_));
  Guess& guess = guesses_[next_lane_ - 1];
  const Unit unit = to_units(numbers, rows_, meaning, guess.unit, counts_);
  guess.latest = range_of(numbers, rows_);
  guess.rises = guess.latest.span() > 1 && int64_t(numbers[0]) == guess.latest.least &&
                int64_t(numbers[rows_ - 1]) == guess.latest.greatest;
  guess.known =
      std::exchange(guess.unit, unit) == unit ? hull(guess.known, guess.latest) : guess.latest;
  fits_ = fits_ && unit == guess.lane.unit && covers(guess.lane, guess.latest);
  if (fits_) planes_.place(guess.lane, numbers, rows_);
}

// Lanes only widen, so that this is soon over.
void NarrowDealer::plan_lanes() {
  for (size_t hand = 0; hand < hands_.size(); ++hand) {
    flush(hand);
  }
  uint32_t row_bits = 0;
  for (Guess& guess : guesses_) {
    Lane& lane = guess.lane;
    if (slot_bytes_ == 0 || guess.unit != lane.unit || !covers(lane, guess.latest)) {
      const Range range = guess.known;
      const int more = guess.rises ? int(std::bit_width(kRowsAhead / rows_)) : kSpareBits;
      lane.unit = guess.unit;
      lane.bits = std::min<int>(64, std::bit_width(range.span()) + (range.span() > 1 ? more : 0));
      const uint64_t below = guess.rises ? 0 : (most_of(lane) - range.span()) / 2;
      // Numbers that have had no sign are taken to stay so.
      const auto least = static_cast<uint64_t>(range.least);
      lane.base = least - (range.least >= 0 ? std::min(below, least) : below);
    }
    lane.follow(row_bits);
  }
  width_ = (row_bits + 7) / 8;
  slot_bytes_ = kBlockRows * width_ + kSlack;
  renew(slots_, slot_bytes_ * hands_.size());
}

template <class Words>
void NarrowDealer::scatter(Words words, std::span<const uint32_t> hands) {
  constexpr size_t kFewWords = 4;
  std::array<const uint64_t*, kFewWords> few{};
  for (size_t word = 0; word < std::min<size_t>(words, kFewWords); ++word) {
    few[word] = planes_[word];
  }
  char* const slots = slots_.data();
  uint32_t* const fills = fills_.data();
  const size_t slot_bytes = slot_bytes_;
  const uint32_t width = width_;
  for (size_t row = 0; const uint32_t hand : hands) {
    const uint32_t fill = fills[hand]++;
    char* const out = slots + hand * slot_bytes + fill * width;
    for (size_t word = 0; word < words; ++word) {
      std::memcpy(out + word * kWord, (word < kFewWords ? few[word] : planes_[word]) + row, kWord);
    }
    ++row;
    if (fill + 1 == kBlockRows) [[unlikely]]
      flush(hand);
  }
}

void NarrowDealer::deal(std::span<const uint32_t> hands) {
  CW_CHECK(fits_ && hands.size() == rows_);
  const size_t words = (width_ + kWord - 1) / kWord;
  if (words == 1) return scatter(std::integral_constant<size_t, 1>(), hands);
  if (words == 2) return scatter(std::integral_constant<size_t, 2>(), hands);
  if (words == 3) return scatter(std::integral_constant<size_t, 3>(), hands);
  if (words == 4) return scatter(std::integral_constant<size_t, 4>(), hands);
  scatter(words, hands);
}

void NarrowDealer::flush(size_t hand) {
  const NarrowRows rows{slots_.data() + hand * slot_bytes_, std::exchange(fills_[hand], 0),
                        8 * width_};
  if (rows.size == 0) return;
  std::array<uint64_t, kBlockRows> numbers;  // NOLINT(*-member-init)
  writer_.begin(rows.size);
  for (const Guess& guess : guesses_) {
    Lane counts = guess.lane;
    const Unit unit = std::exchange(counts.unit, Unit::kOnes);
    if (counts.bits > 0) rows.read(counts, numbers.data());
    counts.bits > 0 ? writer_.add_counts(numbers.data(), unit)
                    : writer_.add_constant(counts.base, unit);
  }
  Hand& own = hands_[hand];
  if (rows.size == kBlockRows && own.bytes.size() + slot_bytes_ > own.bytes.capacity()) {
    own.bytes.reserve(std::max(kFirstBlocks * slot_bytes_, kGrowth * own.bytes.size()));
  }
  writer_.append(own.bytes);
  own.rows += rows.size;
}

size_t NarrowDealer::end(size_t hand) {
  flush(hand);
  return std::exchange(hands_[hand].rows, 0);
}

}  // namespace chunkwise::packed
