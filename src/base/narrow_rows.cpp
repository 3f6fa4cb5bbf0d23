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

// A form's low bits are the base's bytes.
enum Form : uint8_t {
  kBaseBytes = 0x0f,
  kCents = 0x10,
  kThousands = 0x20,
  kMillions = 0x30,
  kUnit = 0x30,
  kDifferences = 0x40,
};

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

// Divides by a power of ten without a division. A number that is no multiple gives more than any
// that is one.
struct Divisor {
  constexpr explicit Divisor(uint64_t power) : value(power), twos(std::countr_zero(power)) {
    for (uint64_t rest = 0; (rest = 1 - inverse * (power >> twos)) != 0;) {
      inverse += inverse * rest;
    }
  }
  [[gnu::always_inline]] uint64_t divide(uint64_t number) const {
    return std::rotr(number * inverse, twos);
  }

  uint64_t value;
  int twos;
  uint64_t inverse = 1;
};

constexpr Divisor kThousand{1000};
constexpr Divisor kMillion{1'000'000};

// Whether all their distances from `base` are multiples.
CW_VECTOR_CLONES bool are_multiples(const uint64_t* numbers, size_t count, uint64_t base,
                                    const Divisor& divisor) {
  uint64_t greatest = 0;
  for (size_t i = 0; i < count; ++i) {
    greatest = std::max(greatest, divisor.divide(numbers[i] - base));
  }
  return greatest <= UINT64_MAX / divisor.value;
}

CW_VECTOR_CLONES void divide_all(const uint64_t* numbers, size_t count, uint64_t base,
                                 Divisor divisor, uint64_t* __restrict quotients) {
  for (size_t i = 0; i < count; ++i) {
    quotients[i] = divisor.divide(numbers[i] - base);
  }
}

// Whether `holds` for all of `count`. It is asked about a few first.
bool holds_for_all(size_t count, const auto& holds) {
  constexpr size_t kTried = 16;
  return (count <= kTried || holds(kTried)) && holds(count);
}

struct Range {
  uint64_t least = 0;
  uint64_t span = 0;
};

CW_VECTOR_CLONES Range range_of(const uint64_t* numbers, size_t count) {
  int64_t least = INT64_MAX;
  int64_t greatest = INT64_MIN;
  for (size_t i = 0; i < count; ++i) {
    least = std::min(least, static_cast<int64_t>(numbers[i]));
    greatest = std::max(greatest, static_cast<int64_t>(numbers[i]));
  }
  return {static_cast<uint64_t>(least), uint64_t(greatest) - uint64_t(least)};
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
CW_VECTOR_CLONES void place(const uint64_t* numbers, size_t count, uint64_t base, size_t shift,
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

// Calls `copy_rows` with the number of words in a row, as a constant for the usual ones.
void with_words(size_t words, const auto& copy_rows) {
  if (words == 1) return copy_rows(std::integral_constant<size_t, 1>());
  if (words == 2) return copy_rows(std::integral_constant<size_t, 2>());
  if (words == 3) return copy_rows(std::integral_constant<size_t, 3>());
  if (words == 4) return copy_rows(std::integral_constant<size_t, 4>());
  copy_rows(words);
}

// Writes each row's words at the address that `next` gives for it.
void copy_rows(std::span<const Unset<uint64_t>> planes, size_t rows, const auto& next) {
  with_words(planes.size(), [&]<class Words>(Words words) {
    std::conditional_t<std::is_same_v<Words, size_t>, std::vector<const uint64_t*>,
                       std::array<const uint64_t*, 4>>
        from{};
    if constexpr (std::is_same_v<Words, size_t>) from.resize(words);
    for (size_t word = 0; word < words; ++word) {
      from[word] = planes[word].data();
    }
    auto own_next = next;
    for (size_t row = 0, count = rows; row < count; ++row) {
      char* const out = own_next(row);
      for (size_t word = 0; word < words; ++word) {
        std::memcpy(out + word * kWord, from[word] + row, kWord);
      }
    }
  });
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

void NarrowWriter::begin(size_t rows, bool keep_order) {
  rows_ = rows;
  keeps_order_ = keep_order;
  bits_ = 0;
  lanes_.clear();
}

void NarrowWriter::add(const uint64_t* numbers, Meaning meaning) {
  uint8_t form = 0;
  const auto are_cents = [&](size_t count) { return to_cents(numbers, count, cents_.data()); };
  if (meaning != Meaning::kInt) renew(cents_, rows_);
  if (meaning == Meaning::kFloat && holds_for_all(rows_, are_cents)) {
    numbers = cents_.data();
    form = kCents;
  }
  Range range = range_of(numbers, rows_);
  uint64_t before = numbers[0];
  if (keeps_order_ && range.span > 1) {
    find_differences(numbers, rows_, renew(differences_, rows_));
    const Range steps = range_of(differences_.data(), rows_);
    if (std::bit_width(steps.span) < std::bit_width(range.span)) {
      numbers = differences_.data();
      before -= numbers[0];
      range = steps;
      form |= kDifferences;
    }
  }
  const uint64_t base = zigzag(range.least);
  for (const auto& [unit, divisor] : {std::pair(kMillions, kMillion), {kThousands, kThousand}}) {
    const auto divides = [&](size_t n) { return are_multiples(numbers, n, range.least, divisor); };
    if (meaning != Meaning::kTime || range.span == 0 || !holds_for_all(rows_, divides)) continue;
    divide_all(numbers, rows_, range.least, divisor, cents_.data());
    numbers = cents_.data();
    range = {0, range.span / divisor.value};
    form |= unit;
    break;
  }
  const size_t bits = std::bit_width(range.span);
  form |= (std::bit_width(base) + 7) / 8;
  lanes_ += static_cast<char>(bits | (form != 0 ? kHasForm : 0));
  if (form != 0) lanes_ += static_cast<char>(form);
  lanes_.append(reinterpret_cast<const char*>(&base), form & kBaseBytes);
  if ((form & kDifferences) != 0) append_varint(lanes_, zigzag(before));
  if (bits == 0) return;
  const size_t offset = bits > kMostUnalignedBits ? 8 * row_bytes() : bits_;
  const size_t first = offset / kWordBits;
  const size_t last = (offset + bits - 1) / kWordBits;
  bits_ = offset + bits;
  planes_.resize(std::max(planes_.size(), last + 1));
  if (first < last || offset % kWordBits == 0) renew(planes_[last], rows_);
  place(numbers, rows_, range.least, offset % kWordBits, plane(first),
        first < last ? plane(last) : nullptr);
}

void NarrowWriter::append(Bytes& out) {
  const bool is_unpadded = bits_ <= kMostUnalignedBits && bits_ % 8 != 0;
  append_varint(out, 2 * rows_ + (is_unpadded ? 1 : 0));
  out += lanes_;
  const size_t bytes = is_unpadded ? (rows_ * bits_ + 7) / 8 : rows_ * row_bytes();
  char* const rows = renew(out_, bytes + kSlack);
  if (is_unpadded) {
    write_unpadded(plane(0), rows_, bits_, rows);
  } else {
    copy_rows(std::span(planes_).first((bits_ + kWordBits - 1) / kWordBits), rows_,
              [rows, width = row_bytes()](size_t row) { return rows + row * width; });
  }
  out.append(rows, bytes);
}

void NarrowWriter::deal(std::span<const uint32_t> hands, std::span<const uint32_t> sizes) {
  char* next = renew(out_, rows_ * row_bytes() + sizes.size() * kSlack);
  ends_.clear();
  for (const uint32_t size : sizes) {
    ends_.push_back(std::exchange(next, next + size * row_bytes() + kSlack));
  }
  copy_rows(std::span(planes_).first((bits_ + kWordBits - 1) / kWordBits), rows_,
            [hands = hands.data(), ends = ends_.data(), width = row_bytes()](size_t row) {
              return std::exchange(ends[hands[row]], ends[hands[row]] + width);
            });
}

void NarrowWriter::append_hand(size_t hand, size_t size, Bytes& out) const {
  append_varint(out, 2 * size);
  out += lanes_;
  out.append(ends_[hand] - size * row_bytes(), size * row_bytes());
}

void NarrowRows::read(const Lane& lane, uint64_t* __restrict numbers) const {
  const uint8_t unit = lane.form & kUnit;
  const uint64_t factor = unit == kMillions ? kMillion.value : kThousand.value;
  const uint64_t base = unit > kCents ? 0 : lane.base;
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
    for (size_t i = 0, bit = lane.offset; i < count; ++i, bit += row_bits) {
      numbers[i] = base + (load(bytes + bit / 8) >> bit % 8 & mask);
    }
  }
  for (size_t i = 0; unit > kCents && i < count; ++i) {
    numbers[i] = lane.base + numbers[i] * factor;
  }
  if ((lane.form & kDifferences) != 0) {
    uint64_t last = lane.before;
#pragma unroll 8
    for (size_t i = 0; i < count; ++i) {
      numbers[i] = last += numbers[i];
    }
  }
  if (unit == kCents) from_cents(numbers, count);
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

uint64_t Reader::read_signed(size_t bytes) {
  require(bytes <= kWord);
  return unzigzag(load(take(bytes).data()) & low_bits(8 * bytes));
}

NarrowRows Reader::read_rows(std::span<Lane> lanes, uint64_t most) {
  const uint64_t head = read_varint();
  require(head / 2 > 0 && head / 2 <= std::min<uint64_t>(most, UINT32_MAX));
  uint32_t bits = 0;
  for (Lane& lane : lanes) {
    const auto first = static_cast<uint8_t>(take(1)[0]);
    lane = {.bits = static_cast<uint8_t>(first & ~kHasForm)};
    require(lane.bits <= kWordBits);
    lane.offset = lane.bits > kMostUnalignedBits ? (bits + 7) / 8 * 8 : bits;
    bits = lane.offset + lane.bits;
    if ((first & kHasForm) == 0) continue;
    lane.form = static_cast<uint8_t>(take(1)[0]);
    lane.base = read_signed(lane.form & kBaseBytes);
    if ((lane.form & kDifferences) != 0) lane.before = unzigzag(read_varint());
  }
  if (head % 2 == 0) bits = (bits + 7) / 8 * 8;
  return {take((head / 2 * bits + 7) / 8).data(), static_cast<uint32_t>(head / 2), bits};
}

}  // namespace chunkwise::packed
