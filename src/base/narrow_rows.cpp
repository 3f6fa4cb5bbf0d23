// The bytes are twice the number of rows, plus one if they are not padded to whole bytes; then each
// lane's description; then the rows, lowest bit first. A description is the lane's bits. If the
// high one of that byte is set, the lane's form follows, then its base, and then the number before
// its first difference, if it has those.
#include "base/narrow_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/narrow_vectors.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kWordBits = 64;
// Up to this width, one load reads a number from any bit of its first byte.
constexpr size_t kMostUnalignedBits = 56;
constexpr size_t kMostVarintBytes = 10;
constexpr size_t kMostLaneBytes = 2 + kWord + kMostVarintBytes;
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

constexpr size_t kAtOnce = 8;
using Vector [[gnu::vector_size(kAtOnce * kWord)]] = int64_t;
using UnsignedVector [[gnu::vector_size(kAtOnce * kWord)]] = uint64_t;

// Gives the range of the numbers, and then of their differences if it is to find those. The first
// number's difference is made up, so as not to widen that.
template <size_t kRanges>
[[gnu::always_inline]] inline void measure(const uint64_t* numbers, size_t count,
                                           uint64_t* __restrict differences, Range* ranges) {
  const uint64_t first = count > 1 ? numbers[1] - numbers[0] : 0;
  if (kRanges > 1) differences[0] = first;
  std::array least = {Vector{} + int64_t(numbers[0]), Vector{} + int64_t(first)};
  std::array greatest = least;
  const auto take = [&](size_t i, const UnsignedVector& some) __attribute__((always_inline)) {
    least[i] = __builtin_elementwise_min(least[i], Vector(some));
    greatest[i] = __builtin_elementwise_max(greatest[i], Vector(some));
  };
  for (size_t next = 1; count <= kAtOnce && next < count; ++next) {
    take(0, UnsignedVector{} + numbers[next]);
    if (kRanges > 1)
      take(1, UnsignedVector{} + (differences[next] = numbers[next] - numbers[next - 1]));
  }
  for (size_t next = 1; count > kAtOnce && next < count; next += kAtOnce) {
    // The last ones overlap those before them.
    const size_t at = std::min(next, count - kAtOnce);
    std::array<UnsignedVector, 2> some;  // NOLINT(*-member-init)
    std::memcpy(some.data(), numbers + at, sizeof(Vector));
    take(0, some[0]);
    if (kRanges == 1) continue;
    std::memcpy(&some[1], numbers + at - 1, sizeof(Vector));
    some[1] = some[0] - some[1];
    std::memcpy(differences + at, &some[1], sizeof(Vector));
    take(1, some[1]);
  }
  for (size_t i = 0; i < kRanges; ++i) {
    ranges[i] = {__builtin_reduce_min(least[i]), __builtin_reduce_max(greatest[i])};
  }
}

CW_VECTOR_CLONES void measure_all(const uint64_t* numbers, size_t count, uint64_t* differences,
                                  Range* ranges) {
  differences != nullptr ? measure<2>(numbers, count, differences, ranges)
                         : measure<1>(numbers, count, differences, ranges);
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

char* write_varint(char* out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) {
    *out++ = static_cast<char>(number | 0x80);
  }
  *out++ = static_cast<char>(number);
  return out;
}

char* describe(const Lane& lane, char* out) {
  const uint64_t base = zigzag(lane.base);
  const size_t bytes = (std::bit_width(base) + 7) / 8;
  const size_t form =
      bytes | size_t(lane.unit) << kUnitShift | (lane.has_differences ? kHasDifferences : 0);
  *out++ = static_cast<char>(lane.bits | (form != 0 ? kHasForm : 0));
  if (form == 0) return out;
  *out++ = static_cast<char>(form);
  std::memcpy(out, &base, sizeof base);
  return lane.has_differences ? write_varint(out + bytes, zigzag(lane.before)) : out + bytes;
}

// A row has `whole` words, and then from 1 to 63 more bits.
template <class Words>
void write_unpadded(const Planes& planes, Words whole, size_t bits, size_t count, char* out) {
  const uint64_t* const first = planes[0];
  const uint64_t* const last = planes[whole];
  uint64_t waiting = 0;
  for (size_t row = 0, used = 0; row < count; ++row) {
    // Returns the bits for which the word that it writes has no room.
    const auto put = [&](uint64_t word) {
      waiting |= word << used;
      std::memcpy(out, &waiting, sizeof waiting);
      return word >> 1 >> (kWordBits - 1 - used);
    };
    for (size_t word = 0; word < whole; ++word, out += kWord) {
      waiting = put((word == 0 ? first : planes[word])[row]);
    }
    const uint64_t rest = put(last[row]);
    used += bits;
    waiting = used >= kWordBits ? rest : waiting >> (used / 8 * 8);
    out += used / 8;
    used %= 8;
  }
  std::memcpy(out, &waiting, sizeof waiting);
}

void write_unpadded(const Planes& planes, size_t row_bits, size_t count, char* out) {
  const auto write = [&](auto whole) {
    write_unpadded(planes, whole, row_bits % kWordBits, count, out);
  };
  if (row_bits < kWordBits) return write(std::integral_constant<size_t, 0>());
  if (row_bits < 2 * kWordBits) return write(std::integral_constant<size_t, 1>());
  write(row_bits / kWordBits);
}

}  // namespace

void refuse_rows() {
  throw Error(ErrorCode::kInvalidInput, "a run's rows do not fit its schema");
}

void append_varint(Bytes& out, uint64_t number) {
  std::array<char, kMostVarintBytes> bytes{};
  out.append(bytes.data(), write_varint(bytes.data(), number));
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
  Range range;
  measure_all(numbers, count, nullptr, &range);
  return range;
}

void Lane::follow(uint32_t& row_bits) {
  offset = bits > kMostUnalignedBits ? (row_bits + 7) / 8 * 8 : row_bits;
  row_bits = offset + bits;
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
  const Unit unit = to_units(numbers, rows_, meaning, Unit::kMillions, counts_);
  add_counts(numbers, unit);
}

void NarrowWriter::add_counts(const uint64_t* numbers, Unit unit) {
  std::array<Range, 2> ranges;
  measure_all(numbers, rows_, renew(differences_, rows_), ranges.data());
  const bool differs = std::bit_width(ranges[1].span()) < std::bit_width(ranges[0].span());
  const Range range = ranges[differs ? 1 : 0];
  Lane& lane = lanes_.emplace_back(Lane{.base = static_cast<uint64_t>(range.least),
                                        .before = numbers[0] - differences_[0],
                                        .bits = static_cast<uint8_t>(std::bit_width(range.span())),
                                        .unit = unit,
                                        .has_differences = differs});
  lane.follow(bits_);
  planes_.place(lane, differs ? differences_.data() : numbers, rows_);
}

void NarrowWriter::add_constant(uint64_t number, Unit unit) {
  lanes_.push_back({.base = number, .unit = unit});
}

void NarrowWriter::append(Bytes& out) {
  const auto is_wide = [](const Lane& lane) { return lane.bits > kMostUnalignedBits; };
  const bool is_unpadded = bits_ % 8 != 0 && std::ranges::none_of(lanes_, is_wide);
  const size_t width = (bits_ + 7) / 8;
  const size_t bytes = is_unpadded ? (rows_ * bits_ + 7) / 8 : rows_ * width;
  char* rows = renew(out_, (1 + lanes_.size()) * kMostLaneBytes + bytes + kSlack);
  rows = write_varint(rows, 2 * rows_ + (is_unpadded ? 1 : 0));
  for (const Lane& lane : lanes_) {
    rows = describe(lane, rows);
  }
  if (is_unpadded) write_unpadded(planes_, bits_, rows_, rows);
  // A row's last word spills into the next row, so those words go first.
  for (size_t word = is_unpadded ? 0 : (width + kWord - 1) / kWord; word-- > 0;) {
    const uint64_t* const plane = planes_[word];
#pragma unroll 4
    for (size_t row = 0, count = rows_; row < count; ++row) {
      std::memcpy(rows + row * width + word * kWord, plane + row, kWord);
    }
  }
  out.append(out_.data(), rows + bytes - out_.data());
}

void NarrowRows::read_plainly(const Lane& lane, uint64_t* __restrict numbers) const {
  const uint64_t base = lane.base;
  const uint64_t mask = low_bits(lane.bits);
  const size_t count = size;
#pragma unroll 4
  for (size_t i = 0, bit = lane.offset, step = row_bits; i < count; ++i, bit += step) {
    numbers[i] = base + (load(bytes + bit / 8) >> bit % 8 & mask);
  }
  if (!lane.has_differences) return;
  uint64_t last = lane.before;
#pragma unroll 8
  for (size_t i = 0; i < count; ++i) {
    numbers[i] = last += numbers[i];
  }
}

void NarrowRows::read(const Lane& lane, uint64_t* numbers) const {
  const size_t count = size;
  if (!read_with_vectors(*this, lane, numbers)) read_plainly(lane, numbers);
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
