// A block is a byte with its width in bits, a byte with its form, and its base. One of differences
// then has the least difference. The numbers follow, lowest bit first.
#include "base/bit_blocks.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

// Up to this width, one load reads a number from any bit of its first byte. Wider ones take 64.
constexpr size_t kMostPackedBits = 56;
constexpr size_t kGroup = 8;  // So many numbers fill whole bytes.

enum Unit : uint8_t { kOnes, kCents, kThousands, kMillions };
constexpr uint8_t kHasDifferences = 0x80;

uint64_t zigzag(uint64_t number) {
  return number << 1 ^ -(number >> 63);
}

uint64_t unzigzag(uint64_t number) {
  return number >> 1 ^ -(number & 1);
}

[[gnu::always_inline]] inline uint64_t float_of_cents(int32_t cents) {
  return std::bit_cast<uint64_t>(static_cast<double>(cents) / 100);
}

[[gnu::always_inline]] inline int32_t cents_of_float(uint64_t bits) {
  // Adding this leaves the nearest integer in a float's low bits.
  constexpr double kShift = 0x1.8p52;
  return static_cast<int32_t>(std::bit_cast<uint64_t>(std::bit_cast<double>(bits) * 100 + kShift));
}

// Changes nothing unless each has the very bits that float_of_cents() gives back.
CW_VECTOR_CLONES bool to_cents(uint64_t* numbers, size_t count) {
  std::array<int32_t, kBlockNumbers> cents;  // NOLINT(*-member-init)
  uint64_t differences = 0;
  for (size_t i = 0; i < count; ++i) {
    differences |= float_of_cents(cents[i] = cents_of_float(numbers[i])) ^ numbers[i];
  }
  if (differences != 0) return false;
  std::copy_n(cents.data(), count, numbers);
  return true;
}

template <int64_t Divisor>
bool divide(uint64_t* numbers, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    const auto quotient = static_cast<uint64_t>(static_cast<int64_t>(numbers[i]) / Divisor);
    if (quotient * Divisor != numbers[i]) {
      std::for_each_n(numbers, i, [](uint64_t& number) { number *= Divisor; });
      return false;
    }
    numbers[i] = quotient;
  }
  return true;
}

Unit to_units(uint64_t* numbers, size_t count, Meaning meaning) {
  if (meaning == Meaning::kInt) return kOnes;
  if (meaning == Meaning::kFloat) return to_cents(numbers, count) ? kCents : kOnes;
  if (divide<1'000'000>(numbers, count)) return kMillions;
  return divide<1000>(numbers, count) ? kThousands : kOnes;
}

CW_VECTOR_CLONES void from_units(uint64_t* numbers, size_t count, uint8_t unit) {
  if (unit == kCents) {
    for (size_t i = 0; i < count; ++i) {
      numbers[i] = float_of_cents(static_cast<int32_t>(numbers[i]));
    }
    return;
  }
  const uint64_t factor = unit == kMillions ? 1'000'000 : 1000;
  for (size_t i = 0; i < count; ++i) {
    numbers[i] *= factor;
  }
}

struct Range {
  uint64_t least = 0;
  uint64_t span = 0;

  size_t bits() const { return span >> kMostPackedBits != 0 ? 64 : std::bit_width(span); }
};

// Gives the range of the numbers, and then of their differences. The first number's difference is
// made up, so as not to widen that.
CW_VECTOR_CLONES void measure(const uint64_t* numbers, size_t count,
                              uint64_t* __restrict differences, Range* ranges) {
  constexpr size_t kLanes = 8;
  using Words [[gnu::vector_size(kLanes * sizeof(uint64_t))]] = uint64_t;
  using Ints [[gnu::vector_size(kLanes * sizeof(uint64_t))]] = int64_t;
  differences[0] = count > 1 ? numbers[1] - numbers[0] : 0;
  std::array least = {Ints{} + int64_t(numbers[0]), Ints{} + int64_t(differences[0])};
  std::array greatest = least;
  for (size_t next = 1; next<count; next += count> kLanes ? kLanes : 1) {
    std::array<Words, 2> some = {Words{} + numbers[next], Words{} + numbers[next - 1]};
    // The last ones overlap those before them.
    const size_t at = count > kLanes ? std::min(next, count - kLanes) : next;
    if (count > kLanes) {
      std::memcpy(&some[0], numbers + at, sizeof(Words));
      std::memcpy(&some[1], numbers + at - 1, sizeof(Words));
    }
    some[1] = some[0] - some[1];
    std::memcpy(differences + at, &some[1], sizeof(Words));
    for (size_t i = 0; i < some.size(); ++i) {
      least[i] = __builtin_elementwise_min(least[i], Ints(some[i]));
      greatest[i] = __builtin_elementwise_max(greatest[i], Ints(some[i]));
    }
  }
  for (size_t i = 0; i < least.size(); ++i) {
    const auto base = static_cast<uint64_t>(__builtin_reduce_min(least[i]));
    ranges[i] = {base, static_cast<uint64_t>(__builtin_reduce_max(greatest[i])) - base};
  }
}

[[gnu::always_inline]] inline void write_bits(char* out, const uint64_t* numbers, size_t count,
                                              size_t bits, uint64_t base) {
  uint64_t waiting = 0;
  for (size_t i = 0, used = 0; i < count; ++i) {
    waiting |= (numbers[i] - base) << used;
    used += bits;
    if (used + bits < 64 && i + 1 < count) continue;
    std::memcpy(out, &waiting, sizeof waiting);
    out += used / 8;
    waiting = used == 64 ? 0 : waiting >> (used / 8 * 8);
    used %= 8;
  }
}

[[gnu::always_inline]] inline void read_bits(const char* from, uint64_t* __restrict numbers,
                                             size_t count, size_t bits, uint64_t base) {
  for (size_t i = 0; i < count; ++i) {
    uint64_t word = 0;
    std::memcpy(&word, from + i * bits / 8, sizeof word);
    numbers[i] = base + (bits == 0 ? 0 : word >> (i * bits % 8) & UINT64_MAX >> (64 - bits));
  }
}

// With the width known, every shift of a group is a constant.
template <size_t Bits>
void write_groups(char* out, const uint64_t* numbers, size_t groups, uint64_t base) {
  for (size_t i = 0; Bits > 0 && i < groups; ++i) {
    write_bits(out + i * Bits, numbers + i * kGroup, kGroup, Bits, base);
  }
}

template <size_t Bits>
void read_groups(const char* from, uint64_t* numbers, size_t groups, uint64_t base) {
  for (size_t i = 0; i < groups; ++i) {
    read_bits(from + i * Bits, numbers + i * kGroup, kGroup, Bits, base);
  }
}

struct Coder {
  decltype(&write_groups<0>) write;
  decltype(&read_groups<0>) read;
};

const Coder& coder_for(size_t bits) {
  static constexpr auto kCoders = []<size_t... Bits>(std::index_sequence<Bits...>) {
    return std::array{Coder{write_groups<Bits>, read_groups<Bits>}...,
                      Coder{write_groups<64>, read_groups<64>}};
  }(std::make_index_sequence<kMostPackedBits + 1>());
  return kCoders[std::min(bits, kMostPackedBits + 1)];
}

}  // namespace

void require(bool is_sound) {
  if (!is_sound) [[unlikely]]
    throw Error(ErrorCode::kInvalidInput, "a run's rows do not fit its schema");
}

char* write_varint(char* out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) {
    *out++ = static_cast<char>(number | 0x80);
  }
  *out++ = static_cast<char>(number);
  return out;
}

char* write_block(char* out, NumberBlock& numbers, size_t count, Meaning meaning) {
  const Unit unit = to_units(numbers.data(), count, meaning);
  NumberBlock differences;  // NOLINT(*-member-init)
  std::array<Range, 2> ranges;
  measure(numbers.data(), count, differences.data(), ranges.data());
  const bool has_differences = ranges[1].bits() < ranges[0].bits();
  const Range range = ranges[has_differences ? 1 : 0];
  const size_t bits = range.bits();
  *out++ = static_cast<char>(bits);
  *out++ = static_cast<char>(unit | (has_differences ? kHasDifferences : 0));
  if (has_differences) out = write_varint(out, zigzag(numbers[0] - differences[0]));
  out = write_varint(out, zigzag(range.least));
  const uint64_t* const from = has_differences ? differences.data() : numbers.data();
  const size_t groups = count / kGroup;
  coder_for(bits).write(out, from, groups, range.least);
  write_bits(out + groups * bits, from + groups * kGroup, count % kGroup, bits, range.least);
  return out + (count * bits + 7) / 8;
}

std::string_view Reader::take(size_t bytes) {
  require(bytes <= rest_.size());
  const std::string_view taken(rest_.data(), bytes);
  rest_.remove_prefix(bytes);
  return taken;
}

uint64_t Reader::read_varint() {
  uint64_t number = 0;
  for (size_t i = 0; true; ++i) {
    require(i < kMostVarintBytes);
    const auto byte = static_cast<uint8_t>(take(1)[0]);
    number |= uint64_t{byte & 0x7fU} << (7 * i);
    if (byte < 0x80) return number;
  }
}

void Reader::read_block(uint64_t* numbers, size_t count) {
  const std::string_view head = take(2);
  const size_t bits = static_cast<uint8_t>(head[0]);
  require(bits <= kMostPackedBits || bits == 64);
  const bool has_differences = (head[1] & kHasDifferences) != 0;
  uint64_t last = has_differences ? unzigzag(read_varint()) : 0;
  const uint64_t least = unzigzag(read_varint());
  const char* const from = take((count * bits + 7) / 8).data();
  const size_t groups = count / kGroup;
  coder_for(bits).read(from, numbers, groups, least);
  read_bits(from + groups * bits, numbers + groups * kGroup, count % kGroup, bits, least);
  if (has_differences) {
#pragma unroll 8
    for (size_t i = 0; i < count; ++i) {
      numbers[i] = last += numbers[i];
    }
  }
  if (const uint8_t unit = head[1] & ~kHasDifferences; unit != kOnes) {
    from_units(numbers, count, unit);
  }
}

}  // namespace chunkwise::packed
