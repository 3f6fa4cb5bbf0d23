// A block of rows, and the ways in which compiled code and the machine name some of them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace chunkwise::codegen {

// Rows are filtered and then run in blocks whose columns stay in the nearest caches.
// It is as many as a scan gives at once (kBatchRecords).
inline constexpr size_t kBlockRows = 2432;
inline constexpr int kFilterLanes = 8;
// A vector loop may read this many elements of a table at once (small_gathers.h).
inline constexpr size_t kSmallTableSize = 32;

// A bit for each row. Compiled code writes the byte of a *group* of kFilterLanes rows at a time.
struct RowBits {
  std::array<uint64_t, kBlockRows / 64> words{};

  uint8_t group(size_t number) const { return reinterpret_cast<const uint8_t*>(&words)[number]; }
  void set(size_t row) { words[row / 64] |= uint64_t{1} << row % 64; }

  void clear_from(size_t group) {
    std::fill_n(reinterpret_cast<uint8_t*>(&words) + group, sizeof words - group, 0);
  }

  void set(size_t begin, size_t end) {
    for (size_t word = begin / 64; word * 64 < end; ++word) {
      const uint64_t from = word == begin / 64 ? UINT64_MAX << begin % 64 : UINT64_MAX;
      words[word] |= word == end / 64 ? from & ~(UINT64_MAX << end % 64) : from;
    }
  }

  void operator&=(const RowBits& other) {
    for (size_t i = 0; i < words.size(); ++i)
      words[i] &= other.words[i];
  }

  void operator|=(const RowBits& other) {
    for (size_t i = 0; i < words.size(); ++i)
      words[i] |= other.words[i];
  }

  void remove(const RowBits& other) {
    for (size_t i = 0; i < words.size(); ++i)
      words[i] &= ~other.words[i];
  }

  // How many of the rows before `end` are set.
  size_t count(size_t end = kBlockRows) const;
};

// Rows in order, with room to write a whole vector past the last.
using RowList = std::array<uint16_t, kBlockRows + 32>;

// A word for each row.
struct alignas(64) RowWords : std::array<int64_t, kBlockRows> {};
// A word for each of some rows, with the same room.
struct alignas(64) PickedWords : std::array<int64_t, kBlockRows + kFilterLanes> {};

// Takes out the rows whose bits are set, in the way that suits a kind of processor.
struct RowPicker {
  static const RowPicker& best();
  static const RowPicker& portable();

  // Returns how many they are.
  size_t (*list)(const RowBits& bits, RowList& rows);
  void (*pick)(const RowBits& bits, const RowWords& words, PickedWords& picked);
};

}  // namespace chunkwise::codegen
