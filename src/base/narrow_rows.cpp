// The bytes are twice the number of rows, plus one if they are not padded to whole bytes; then each
// lane's description; then the rows, lowest bit first. A description is the lane's bits. If the high
// one of that byte is set, the lane's form follows, then its base, and then the number before its
// first difference, if it has those.
#include "base/narrow_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kWordBits = 64;
// Up to this width, one load reads a number from any bit of its first byte.
constexpr size_t kMostUnalignedBits = 56;
constexpr uint8_t kHasForm = 0x80;

// A form has the base's bytes, then the unit, and then whether it has differences.
constexpr uint8_t kBaseBytes = 0x0f;
constexpr int kUnitShift = 4;
constexpr uint8_t kHasDifferences = 0x40;

uint64_t zigzag(uint64_t number) {
  return number << 1 ^ -(number >> 63);
}

uint64_t unzigzag(uint64_t number) {
  return number >> 1 ^ -(number & 1);
}

uint64_t low_bits(size_t count) {
  return count == 0 ? 0 : UINT64_MAX >> (kWordBits - count);
}

uint64_t load(const char* from) {
  uint64_t word = 0;
  std::memcpy(&word, from, sizeof word);
  return word;
}

// A negative float has the complement of its size, so that -0.0 is a count too.
[[gnu::always_inline]] inline uint64_t float_of_cents(uint64_t cents) {
  const uint64_t sign = cents >> 63;
  const auto size = static_cast<int32_t>(cents ^ -sign);
  return std::bit_cast<uint64_t>(static_cast<double>(size) / 100) | sign << 63;
}

// False unless each has the very bits that float_of_cents() gives back.
CW_VECTOR_CLONES bool to_cents(const uint64_t* floats, size_t count, uint64_t* __restrict cents) {
  // Adding this leaves the nearest integer in a float's low bits.
  constexpr double kShift = 0x1.8p52;
  uint64_t differences = 0;
  for (size_t i = 0; i < count; ++i) {
    const auto size = std::bit_cast<double>(floats[i] & INT64_MAX);
    cents[i] = (std::bit_cast<uint64_t>(size * 100 + kShift) & INT32_MAX) ^ -(floats[i] >> 63);
    differences |= float_of_cents(cents[i]) ^ floats[i];
  }
  return differences == 0;
}

CW_VECTOR_CLONES void from_cents(uint64_t* numbers, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    numbers[i] = float_of_cents(numbers[i]);
  }
}

constexpr uint64_t factor_of(Unit unit) {
  return unit == Unit::kMillions ? 1'000'000 : 1000;
}

// False unless all are multiples. It multiplies by the inverse, which is exact for those.
CW_VECTOR_CLONES bool divide(const uint64_t* numbers, size_t count, uint64_t factor,
                             uint64_t* __restrict quotients) {
  const int twos = std::countr_zero(factor);
  uint64_t inverse = 1;
  for (uint64_t rest = 0; (rest = 1 - inverse * (factor >> twos)) != 0;) {
    inverse += inverse * rest;
  }
  uint64_t differences = 0;
  for (size_t i = 0; i < count; ++i) {
    quotients[i] = static_cast<int64_t>(numbers[i] * inverse) >> twos;
    // No time has so many units, and what is no multiple nearly always gives that many.
    differences |= (quotients[i] * factor ^ numbers[i]) | (quotients[i] + (1ULL << 48)) >> 49;
  }
  return differences == 0;
}

CW_VECTOR_CLONES void multiply(uint64_t* numbers, size_t count, uint64_t factor) {
  for (size_t i = 0; i < count; ++i) {
    numbers[i] *= factor;
  }
}

CW_VECTOR_CLONES Range measure(const uint64_t* numbers, size_t count) {
  int64_t least = INT64_MAX;
  int64_t greatest = INT64_MIN;
  for (size_t i = 0; i < count; ++i) {
    least = std::min(least, static_cast<int64_t>(numbers[i]));
    greatest = std::max(greatest, static_cast<int64_t>(numbers[i]));
  }
  return {least, greatest};
}

// The first one is made up, so as not to widen their range.
CW_VECTOR_CLONES void find_differences(const uint64_t* numbers, size_t count,
                                       uint64_t* __restrict differences) {
  differences[0] = numbers[1] - numbers[0];
  for (size_t i = 1; i < count; ++i) {
    differences[i] = numbers[i] - numbers[i - 1];
  }
}

// Puts their distances from `base` at bit `shift` of `low`. What does not fit begins `high`.
CW_VECTOR_CLONES void put_bits(const uint64_t* numbers, size_t count, uint64_t base, size_t shift,
                            uint64_t* __restrict low, uint64_t* __restrict high) {
  for (size_t i = 0; shift == 0 && i < count; ++i) {
    low[i] = numbers[i] - base;
  }
  for (size_t i = 0; shift != 0 && i < count; ++i) {
    low[i] |= (numbers[i] - base) << shift;
  }
  for (size_t i = 0; high != nullptr && i < count; ++i) {
    high[i] = (numbers[i] - base) >> (kWordBits - shift);
  }
}

void write_unpadded(const uint64_t* rows, size_t count, size_t bits, char* out) {
  uint64_t waiting = 0;
  for (size_t i = 0, used = 0; i < count; ++i) {
    waiting |= rows[i] << used;
    used += bits;
    std::memcpy(out, &waiting, sizeof waiting);
    out += used / 8;
    waiting >>= used / 8 * 8;
    used %= 8;
  }
}

}  // namespace

void refuse_rows() {
  throw Error(ErrorCode::kInvalidInput, "a run's rows do not fit its schema");
}

void append_varint(Bytes& out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) {
    out += static_cast<char>(number | 0x80);
  }
  out += static_cast<char>(number);
}

Unit to_units(const uint64_t*& numbers, size_t count, Meaning meaning, Unit most,
              Unset<uint64_t>& counts) {
  constexpr size_t kTried = 16;
  for (const Unit unit : {Unit::kMillions, Unit::kThousands, Unit::kCents}) {
    const Meaning suited = unit == Unit::kCents ? Meaning::kFloat : Meaning::kTime;
    if (meaning != suited || unit > most) continue;
    uint64_t* const out = renew(counts, count);
    const auto are_whole = [&](size_t first) {
      return unit == Unit::kCents ? to_cents(numbers, first, out)
                                  : divide(numbers, first, factor_of(unit), out);
    };
    if (!are_whole(std::min(kTried, count)) || !are_whole(count)) continue;
    numbers = out;
    return unit;
  }
  return Unit::kOnes;
}

Range range_of(const uint64_t* numbers, size_t count) {
  return measure(numbers, count);
}

void Lane::follow(uint32_t& row_bits) {
  offset = bits > kMostUnalignedBits ? (row_bits + 7) / 8 * 8 : row_bits;
  row_bits = offset + bits;
}

void Lane::describe(Bytes& out) const {
  const uint64_t number = zigzag(base);
  const size_t bytes = (std::bit_width(number) + 7) / 8;
  const size_t form = bytes | size_t(unit) << kUnitShift | (has_differences ? kHasDifferences : 0);
  out += static_cast<char>(bits | (form != 0 ? kHasForm : 0));
  if (form != 0) out += static_cast<char>(form);
  out.append(reinterpret_cast<const char*>(&number), bytes);
  if (has_differences) append_varint(out, zigzag(before));
}

void Planes::place(const Lane& lane, const uint64_t* numbers, size_t count) {
  if (lane.bits == 0) return;
  const size_t first = lane.offset / kWordBits;
  const size_t last = (lane.offset + lane.bits - 1) / kWordBits;
  const size_t shift = lane.offset % kWordBits;
  planes_.resize(std::max(planes_.size(), last + 1));
  if (first < last || shift == 0) renew(planes_[last], count);
  put_bits(numbers, count, lane.base, shift, planes_[first].data(),
           first < last ? planes_[last].data() : nullptr);
}

void NarrowWriter::begin(size_t rows) {
  rows_ = rows;
  bits_ = 0;
  lanes_.clear();
}

void NarrowWriter::add(const uint64_t* numbers, Meaning meaning) {
  Lane lane{.unit = to_units(numbers, rows_, meaning, Unit::kMillions, counts_)};
  Range range = range_of(numbers, rows_);
  if (range.span() > 1) {
    find_differences(numbers, rows_, renew(differences_, rows_));
    const Range steps = range_of(differences_.data(), rows_);
    if (std::bit_width(steps.span()) < std::bit_width(range.span())) {
      lane.has_differences = true;
      lane.before = numbers[0] - differences_[0];
      numbers = differences_.data();
      range = steps;
    }
  }
  lane.base = range.least;
  lane.bits = std::bit_width(range.span());
  lane.follow(bits_);
  lane.describe(lanes_);
  planes_.place(lane, numbers, rows_);
}

void NarrowWriter::append(Bytes& out) {
  const bool is_unpadded = bits_ <= kMostUnalignedBits && bits_ % 8 != 0;
  append_varint(out, 2 * rows_ + (is_unpadded ? 1 : 0));
  out += lanes_;
  const size_t width = (bits_ + 7) / 8;
  const size_t bytes = is_unpadded ? (rows_ * bits_ + 7) / 8 : rows_ * width;
  char* const rows = renew(out_, bytes + kSlack);
  if (is_unpadded) write_unpadded(planes_[0], rows_, bits_, rows);
  // A row's last word spills into the next row, so those words go first.
  for (size_t word = is_unpadded ? 0 : (width + kWord - 1) / kWord; word-- > 0;) {
    const uint64_t* const plane = planes_[word];
    for (size_t row = 0, count = rows_; row < count; ++row) {
      std::memcpy(rows + row * width + word * kWord, plane + row, kWord);
    }
  }
  out.append(rows, bytes);
}

void NarrowRows::read(const Lane& lane, uint64_t* __restrict numbers) const {
  const uint64_t base = lane.base;
  const uint64_t mask = low_bits(lane.bits);
  const size_t count = size;
  if (lane.bits == 0) {
    std::fill_n(numbers, count, base);
  } else if (row_bits % 8 == 0) {
    const char* from = bytes + lane.offset / 8;
#pragma unroll 4
    for (size_t i = 0, width = row_bits / 8, shift = lane.offset % 8; i < count; ++i) {
      numbers[i] = base + (load(from + i * width) >> shift & mask);
    }
  } else {
#pragma unroll 4
    for (size_t i = 0, bit = lane.offset, step = row_bits; i < count; ++i, bit += step) {
      numbers[i] = base + (load(bytes + bit / 8) >> bit % 8 & mask);
    }
  }
  if (lane.has_differences) {
    uint64_t last = lane.before;
#pragma unroll 8
    for (size_t i = 0; i < count; ++i) {
      numbers[i] = last += numbers[i];
    }
  }
  if (lane.unit == Unit::kCents) from_cents(numbers, count);
  if (lane.unit > Unit::kCents) multiply(numbers, count, factor_of(lane.unit));
}

uint64_t Reader::read_varint() {
  uint64_t number = 0;
  for (size_t shift = 0; true; shift += 7) {
    require(shift < kWordBits);
    const auto byte = static_cast<uint8_t>(take(1)[0]);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
}

NarrowRows Reader::read_rows(std::span<Lane> lanes, uint64_t most) {
  const uint64_t head = read_varint();
  require(head / 2 > 0 && head / 2 <= std::min<uint64_t>(most, UINT32_MAX));
  uint32_t bits = 0;
  for (Lane& lane : lanes) {
    const auto first = static_cast<uint8_t>(take(1)[0]);
    lane = {.bits = static_cast<uint8_t>(first & ~kHasForm)};
    require(lane.bits <= kWordBits);
    lane.follow(bits);
    if ((first & kHasForm) == 0) continue;
    const auto form = static_cast<uint8_t>(take(1)[0]);
    const size_t bytes = form & kBaseBytes;
    require(bytes <= kWord);
    lane.base = unzigzag(load(take(bytes).data()) & low_bits(8 * bytes));
    lane.unit = static_cast<Unit>(form >> kUnitShift & 3);
    lane.has_differences = (form & kHasDifferences) != 0;
    if (lane.has_differences) lane.before = unzigzag(read_varint());
  }
  if (head % 2 == 0) bits = (bits + 7) / 8 * 8;
  return {take((head / 2 * bits + 7) / 8).data(), static_cast<uint32_t>(head / 2), bits};
}

}  // namespace chunkwise::packed
