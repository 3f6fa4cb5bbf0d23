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
constexpr size_t kSlotsBytes = 128 << 10;
constexpr size_t kLeastSlotBytes = 256;
constexpr size_t kMostSlotBytes = 4096;
constexpr size_t kLeastRowsInSlot = 8;
// A hand's memory grows by this much at a time, since growing copies it.
constexpr size_t kGrowth = 4;
constexpr size_t kFirstSlots = 8;
// A lane of rising numbers, such as positions, gets room for so many rows.
constexpr uint64_t kRowsAhead = 48 << 10;
// Lanes that last for fewer rows were a bad guess, and the next ones only widen them.
constexpr size_t kLeastGoodRows = 12 << 10;
// A chunk's number of rows is written last, as a varint of this size.
constexpr size_t kCountBytes = 3;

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
  fits_ = width_ > 0;
}

void NarrowDealer::add(const uint64_t* numbers, Meaning meaning) {
  guesses_.resize(std::max(guesses_.size(), ++next_lane_));
  Guess& guess = guesses_[next_lane_ - 1];
  // A lane's unit only gets finer.
  const Unit unit = to_units(numbers, rows_, meaning, guess.lane.unit, counts_);
  guess.latest = range_of(numbers, rows_);
  guess.rises = guess.latest.span() > 1 && int64_t(numbers[0]) == guess.latest.least &&
                int64_t(numbers[rows_ - 1]) == guess.latest.greatest;
  guess.misfits = unit != guess.lane.unit || !covers(guess.lane, guess.latest);
  if (std::exchange(guess.lane.unit, unit) != unit) guess.known = {};
  fits_ = fits_ && !guess.misfits;
  if (fits_) planes_.place(guess.lane, numbers, rows_);
}

Range NarrowDealer::range_to_cover(Guess& guess) const {
  const Range latest = guess.latest;
  const bool lasted = width_ == 0 || rows_with_lanes_ >= kLeastGoodRows;
  const bool has_passed = guess.known.least < guess.known.greatest &&
                          latest.least > guess.known.greatest;
  guess.drifts = (guess.rises || has_passed) && (lasted || (guess.drifts && !guess.misfits));
  const Range all = hull(guess.known, latest);
  // An outlier is forgotten in time.
  guess.known = lasted ? latest : all;
  if (!guess.drifts) return all;
  const __int128 ahead = latest.least + __int128{latest.span()} * (1 + kRowsAhead / rows_);
  return {latest.least, static_cast<int64_t>(std::min<__int128>(ahead, INT64_MAX))};
}

void NarrowDealer::plan_lanes() {
  std::vector<Range> ranges;
  for (Guess& guess : guesses_) {
    guess.lane.bits = std::bit_width(ranges.emplace_back(range_to_cover(guess)).span());
  }
  const auto lay_out = [&] {
    uint32_t bits = 0;
    std::ranges::for_each(guesses_, [&](Guess& guess) { guess.lane.follow(bits); });
    return bits;
  };
  // Rows are counted by their bytes.
  if (lay_out() == 0) guesses_.front().lane.bits = 1;
  width_ = (lay_out() + 7) / 8;
  // The bits that would pad a row go to the lanes that may need them.
  for (Guess& guess : guesses_) {
    if (guess.lane.bits < 2 || guess.lane.bits == 64) continue;
    ++guess.lane.bits;
    if (lay_out() > 8 * width_) --guess.lane.bits;
  }
  lay_out();
  lanes_.clear();
  for (size_t i = 0; Guess& guess : guesses_) {
    const Range range = ranges[i++];
    const uint64_t spare = guess.drifts ? 0 : (most_of(guess.lane) - range.span()) / 2;
    // Numbers that have had no sign are taken to stay so.
    const auto least = static_cast<uint64_t>(range.least);
    guess.lane.base = least - (range.least >= 0 ? std::min(spare, least) : spare);
    guess.lane.describe(lanes_);
  }
  rows_with_lanes_ = 0;
  slot_bytes_ = std::max(std::clamp(kSlotsBytes / hands_.size(), kLeastSlotBytes, kMostSlotBytes),
                         kLeastRowsInSlot * width_ + kSlack);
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
  const size_t most_fill = slot_bytes - words * kWord;
  for (size_t row = 0; const uint32_t hand : hands) {
    const uint32_t fill = fills[hand];
    fills[hand] = fill + width;
    char* const out = slots + hand * slot_bytes + fill;
    for (size_t word = 0; word < words; ++word) {
      std::memcpy(out + word * kWord, (word < kFewWords ? few[word] : planes_[word]) + row, kWord);
    }
    ++row;
    if (fill + width > most_fill) [[unlikely]]
      flush(hand);
  }
}

void NarrowDealer::deal(std::span<const uint32_t> hands) {
  CW_CHECK(fits_ && hands.size() == rows_);
  for (Guess& guess : guesses_) {
    guess.known = hull(guess.known, guess.latest);
  }
  rows_with_lanes_ += rows_;
  const size_t words = (width_ + kWord - 1) / kWord;
  if (words == 1) return scatter(std::integral_constant<size_t, 1>(), hands);
  if (words == 2) return scatter(std::integral_constant<size_t, 2>(), hands);
  if (words == 3) return scatter(std::integral_constant<size_t, 3>(), hands);
  if (words == 4) return scatter(std::integral_constant<size_t, 4>(), hands);
  scatter(words, hands);
}

void NarrowDealer::flush(size_t hand) {
  Hand& own = hands_[hand];
  const size_t fill = std::exchange(fills_[hand], 0);
  const size_t needed = own.bytes.size() + kCountBytes + lanes_.size() + fill + kSlack;
  if (needed > own.bytes.capacity()) {
    const bool is_full = 2 * fill > slot_bytes_;
    own.bytes.reserve(is_full ? std::max(kFirstSlots * slot_bytes_, kGrowth * needed) : needed);
  }
  if (own.rows == 0) {
    own.head = own.bytes.size();
    own.bytes.append(kCountBytes, '\0').append(lanes_);
  }
  own.bytes.append(slots_.data() + hand * slot_bytes_, fill);
  own.rows += fill / width_;
}

size_t NarrowDealer::end_chunk(size_t hand) {
  if (fills_[hand] > 0) flush(hand);
  Hand& own = hands_[hand];
  CW_CHECK(own.rows <= kMostOpenRows);
  for (size_t i = 0; own.rows > 0 && i < kCountBytes; ++i) {
    own.bytes[own.head + i] =
        static_cast<char>((2 * own.rows >> 7 * i & 0x7f) | (i + 1 < kCountBytes ? 0x80 : 0));
  }
  return std::exchange(own.rows, 0);
}

}  // namespace chunkwise::packed
