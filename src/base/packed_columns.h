// The bytes of a PackedRows. A column is its None flags if it may have any, and its values. For
// text those are codes, and a TextHead, the entries' lengths and their bytes follow. Each array is
// a Head and then its numbers. Pure.
#pragma once

#include <bit>
#include <cstring>
#include <vector>

#include "base/packed_rows.h"

namespace chunkwise::packed {

// Numbers and short texts are copied in fixed sizes, and so past the last one's end.
inline constexpr size_t kSlack = 32;

// Number i is `base` + i * `step` + the width() bytes at its place, which are at most `span`.
struct [[gnu::packed]] Head {
  uint64_t base = 0;
  uint64_t span = 0;
  uint8_t step = 0;
  // If not zero, the numbers stand for floats that are whole hundredths, as prices are.
  uint8_t in_cents = 0;

  size_t width() const { return (std::bit_width(span) + 7) / 8; }
};

// The bits of the float.
inline uint64_t float_of_cents(uint64_t cents) {
  return std::bit_cast<uint64_t>(static_cast<double>(static_cast<int64_t>(cents)) / 100);
}

struct TextHead {
  uint32_t entries = 0;
  uint32_t bytes = 0;
};

template <class T>
void put(char*& out, const T& head) {
  std::memcpy(out, &head, sizeof head);
  out += sizeof head;
}

// It may spoil the next few bytes.
inline void put_distance(char* place, uint64_t distance) {
  std::memcpy(place, &distance, sizeof distance);
}

struct Numbers {
  Head head;
  const char* data = nullptr;
  size_t count = 0;

  uint64_t at(size_t i) const {
    uint64_t word = 0;
    std::memcpy(&word, data + i * head.width(), sizeof word);
    return head.base + i * head.step + (word & mask());
  }

  // Calls `visit` with each number's index, and the number plus `shift`.
  template <class Visit>
  [[gnu::always_inline]] void for_each(uint64_t shift, Visit visit) const {
    const uint64_t base = head.base + shift;
    const size_t width = head.width();
    const size_t end = count;
    if (width == 0) {
      for (size_t i = 0, step = head.step; i < end; ++i) {
        visit(i, base + i * step);
      }
      return;
    }
    const char* const from = data;
    const uint64_t bits = mask();
#pragma unroll 4
    for (size_t i = 0; i < end; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, from + i * width, sizeof word);
      visit(i, base + (word & bits));
    }
  }

  template <class T>
  void read(T* __restrict out, uint64_t shift = 0) const {
    for_each(shift, [out](size_t i, uint64_t number) { out[i] = static_cast<T>(number); });
  }

 private:
  uint64_t mask() const { return head.span == 0 ? 0 : UINT64_MAX >> (64 - 8 * head.width()); }
};

// Its arrays lie within the buffer, but their numbers may be anything.
struct Column {
  Numbers nulls;
  Numbers values;
  Numbers lengths;
  std::string_view text;

  // These two throw kInvalidInput. The codes are moved by `first_code`.
  void read_codes(uint32_t* codes, uint32_t first_code = 0) const;
  // Of each entry's end, for a text that begins at `start`.
  void read_offsets(uint32_t* ends, uint32_t start = 0) const;
};

// A small batch's arrays are too short for the processor to fetch ahead by itself.
void prefetch(const PackedRows& rows);

// One for each of the schema's. Throws kInvalidInput.
std::vector<Column> columns_of(const Schema& schema, const PackedRows& rows);

// Fills in `start` and the sample from the rows' own bytes.
void describe(const Schema& schema, PackedRows& rows, bool with_sample);

// Puts the batches' rows in the columns that `rows` has, in place of its own and in their memory.
void unpack_into(RecordBatch& rows, const Schema& schema, std::span<const PackedRows> batches);

}  // namespace chunkwise::packed
