// The form is the plain size, and then stretches. Each has some bytes as they were, and then the
// blocks of one array.
#include "rows/bit_packing.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "base/packed_columns.h"
#include "base/vector_clones.h"

namespace chunkwise::rows {
namespace {

constexpr size_t kBlockNumbers = 128;
// A number is read with one load, from any bit of its first byte.
constexpr size_t kMostWidth = 7;
// A shorter array would not pay for its heads.
constexpr size_t kLeastArrayBytes = 64;
constexpr uint8_t kHasDifferences = 0x80;
constexpr uint64_t kMostPlainBytes = uint64_t{1} << 34;

struct [[gnu::packed]] Stretch {
  uint64_t plain_bytes = 0;
  uint32_t numbers = 0;
  uint8_t width = 0;
};

using Block = std::array<uint64_t, kBlockNumbers + 1>;

uint64_t word_at(const char* place) {
  uint64_t word = 0;
  std::memcpy(&word, place, sizeof word);
  return word;
}

uint64_t low_bits(size_t count) {
  return (uint64_t{1} << count) - 1;
}

struct Spread {
  uint64_t least = UINT64_MAX;
  uint64_t greatest = 0;
  uint64_t differences = 0;  // All their bits together.
};

// The number before the block's comes first.
CW_VECTOR_CLONES void measure(const uint64_t* numbers, size_t count, Spread* spread) {
  uint64_t least = UINT64_MAX;
  uint64_t greatest = 0;
  uint64_t differences = 0;
  for (size_t i = 1; i <= count; ++i) {
    least = std::min(least, numbers[i]);
    greatest = std::max(greatest, numbers[i]);
    differences |= numbers[i] - numbers[i - 1];
  }
  spread->least = least;
  spread->greatest = greatest;
  spread->differences = differences;
}

template <class Number>
char* write_bits(char* out, size_t count, size_t bits, Number number) {
  uint64_t waiting = 0;
  size_t used = 0;
  for (size_t i = 1; i <= count; ++i) {
    waiting |= number(i) << used;
    used += bits;
    packed::put_distance(out, waiting);
    out += used / 8;
    waiting >>= used / 8 * 8;
    used %= 8;
  }
  return out + (used + 7) / 8;
}

// A block is a byte with its bits, its base, and its numbers.
char* write_array(char* out, const packed::Numbers& array) {
  const size_t width = array.head.width();
  const uint64_t mask = low_bits(8 * width);
  Block block{};
  for (size_t first = 0; first < array.count; first += kBlockNumbers) {
    const size_t count = std::min(kBlockNumbers, array.count - first);
    const char* const from = array.data + first * width;
    for (size_t i = 0; i < count; ++i) {
      block[i + 1] = word_at(from + i * width) & mask;
    }
    block[0] = block[1];
    Spread spread;
    measure(block.data(), count, &spread);
    const size_t range_bits = std::bit_width(spread.greatest - spread.least);
    const size_t bits = std::min<size_t>(range_bits, std::bit_width(spread.differences));
    *out++ = static_cast<char>(bits | (bits < range_bits ? kHasDifferences : 0));
    packed::put_distance(std::exchange(out, out + width), spread.least);
    out = bits < range_bits
              ? write_bits(
                    out, count, bits, [&](size_t i) { return block[i] - block[i - 1]; })
              : write_bits(out, count, bits, [&](size_t i) { return block[i] - spread.least; });
  }
  return out;
}

void require(bool sound) {
  if (!sound) throw Error(ErrorCode::kCorrupt, "rows that were sent are malformed");
}

// A word may be read from any place in what it gives, and from its end.
const char* take(std::string_view& rest, size_t bytes) {
  require(rest.size() >= sizeof(uint64_t) && bytes <= rest.size() - sizeof(uint64_t));
  return std::exchange(rest, rest.substr(bytes)).data();
}

void read_array(std::string_view& rest, char* out, size_t numbers, size_t width) {
  for (size_t first = 0; first < numbers; first += kBlockNumbers) {
    const size_t count = std::min(kBlockNumbers, numbers - first);
    const auto head = static_cast<uint8_t>(*take(rest, 1));
    const size_t bits = head & ~kHasDifferences;
    require(bits <= 8 * kMostWidth);
    uint64_t base = word_at(take(rest, width));
    const char* const from = take(rest, (count * bits + 7) / 8);
    const uint64_t mask = low_bits(bits);
    const uint64_t carried = (head & kHasDifferences) != 0 ? UINT64_MAX : 0;
    for (size_t i = 0, bit = 0; i < count; ++i, bit += bits, out += width) {
      const uint64_t number = word_at(from + bit / 8) >> bit % 8 & mask;
      packed::put_distance(out, base + number);
      base += number & carried;
    }
  }
}

}  // namespace

Bytes pack_bits(const Schema& schema, const PackedRows& rows) {
  // No array grows by a third, even with its heads.
  Bytes dense(rows.bytes.size() * 3 / 2 + 2 * (sizeof(Stretch) + packed::kSlack), '\0');
  char* out = dense.data();
  packed::put(out, uint64_t{rows.bytes.size()});
  const char* next = rows.bytes.data();
  const auto add = [&](const packed::Numbers& array) {
    const size_t width = array.head.width();
    packed::put(out, Stretch{uint64_t(array.data - next), uint32_t(array.count), uint8_t(width)});
    out = write_array(std::copy(next, array.data, out), array);
    next = array.data + array.count * width;
  };
  for (const packed::Column& column : packed::columns_of(schema, rows)) {
    for (const packed::Numbers& array : {column.nulls, column.values, column.lengths}) {
      const size_t width = array.head.width();
      if (width <= kMostWidth && array.count * width >= kLeastArrayBytes) add(array);
    }
  }
  add({.data = rows.bytes.data() + rows.bytes.size()});
  dense.resize(out - dense.data() + sizeof(uint64_t));
  return dense;
}

Bytes unpack_bits(std::string_view dense) {
  const uint64_t size = word_at(take(dense, sizeof size));
  // Two bytes may stand for a whole block.
  require(size <= kMostPlainBytes && size <= dense.size() * kBlockNumbers);
  Bytes plain(size + sizeof(uint64_t), '\0');
  for (uint64_t done = 0; done < size;) {
    Stretch stretch;
    std::memcpy(&stretch, take(dense, sizeof stretch), sizeof stretch);
    const char* const bytes = take(dense, stretch.plain_bytes);
    const uint64_t array_bytes = uint64_t{stretch.numbers} * stretch.width;
    require(stretch.width <= kMostWidth && stretch.plain_bytes + array_bytes <= size - done);
    std::memcpy(plain.data() + done, bytes, stretch.plain_bytes);
    read_array(dense, plain.data() + done + stretch.plain_bytes, stretch.numbers, stretch.width);
    done += stretch.plain_bytes + array_bytes;
  }
  plain.resize(size);
  return plain;
}

}  // namespace chunkwise::rows
