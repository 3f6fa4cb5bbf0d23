// A block of rows, and the ways in which compiled code and the machine name some of them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace chunkwise::codegen {

// Rows are filtered and then run in blocks whose columns stay in the nearest caches.
inline constexpr size_t kBlockRows = 2048;
inline constexpr int kFilterLanes = 8;

// A bit for each row. Compiled code writes the byte of a *group* of kFilterLanes rows at a time.
struct RowBits {
  std::array<uint64_t, kBlockRows / 64> words{};

  uint8_t group(size_t number) const { return reinterpret_cast<const uint8_t*>(&words)[number]; }
  void set(size_t row) { words[row / 64] |= uint64_t{1} << row % 64; }

  void clear_from(size_t group) {
    std::fill_n(reinterpret_cast<uint8_t*>(&words) + group, sizeof words - group, 0);
  }

  void operator|=(const RowBits& other) {
    for (size_t i = 0; i < words.size(); ++i)
      words[i] |= other.words[i];
  }

  size_t count() const {
    size_t total = 0;
    for (const uint64_t word : words)
      total += word != 0 ? std::popcount(word) : 0;
    return total;
  }
};

// Rows in order, with room to write a whole group past the last.
using RowList = std::array<uint16_t, kBlockRows + kFilterLanes>;

// A word for each row.
struct alignas(64) RowWords : std::array<int64_t, kBlockRows> {};

}  // namespace chunkwise::codegen
