#include "machine/row_bits.h"

#include <cstring>
#include <numeric>

#include "base/vector_clones.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace chunkwise::codegen {
namespace {

using GroupRows = uint16_t __attribute__((vector_size(2 * kFilterLanes)));

// For each byte, which of its bits are set.
struct BitPositions {
  std::array<std::array<uint16_t, kFilterLanes>, 256> positions{};
  std::array<uint8_t, 256> counts{};

  constexpr BitPositions() {
    for (size_t byte = 0; byte < counts.size(); ++byte) {
      for (uint16_t bit = 0; bit < kFilterLanes; ++bit) {
        if ((byte >> bit & 1) != 0) positions[byte][counts[byte]++] = bit;
      }
    }
  }
};

constexpr BitPositions kBits;

size_t list_by_table(const RowBits& bits, RowList& rows) {
  size_t count = 0;
  for (size_t word = 0; word < bits.words.size(); ++word) {
    if (bits.words[word] == 0) continue;
    for (size_t group = 8 * word; group < 8 * word + 8; ++group) {
      const uint8_t byte = bits.group(group);
      const GroupRows positions = std::bit_cast<GroupRows>(kBits.positions[byte]) +
                                  static_cast<uint16_t>(group * kFilterLanes);
      std::memcpy(&rows[count], &positions, sizeof positions);
      count += kBits.counts[byte];
    }
  }
  return count;
}

void pick_by_list(const RowBits& bits, const RowWords& words, PickedWords& picked) {
  RowList rows;
  const size_t count = list_by_table(bits, rows);
  for (size_t i = 0; i < count; ++i)
    picked[i] = words[rows[i]];
}

#if defined(__x86_64__)
// Both compress into a register, as some processors are very slow to compress into memory.
[[gnu::target("arch=x86-64-v4,avx512vbmi2")]] size_t list_by_compressing(const RowBits& bits,
                                                                         RowList& rows) {
  constexpr size_t kLanes = sizeof(__m512i) / sizeof(uint16_t);
  std::array<uint16_t, kLanes> first{};
  std::iota(first.begin(), first.end(), 0);
  __m512i numbers = _mm512_loadu_si512(first.data());
  size_t count = 0;
  for (const uint64_t word : bits.words) {
    for (const uint32_t mask : {static_cast<uint32_t>(word), static_cast<uint32_t>(word >> 32)}) {
      _mm512_storeu_si512(&rows[count], _mm512_mask_compress_epi16(numbers, mask, numbers));
      numbers = _mm512_add_epi16(numbers, _mm512_set1_epi16(kLanes));
      count += std::popcount(mask);
    }
  }
  return count;
}

[[gnu::target("arch=x86-64-v4")]] void pick_by_compressing(const RowBits& bits,
                                                           const RowWords& words,
                                                           PickedWords& picked) {
  int64_t* out = picked.data();
  for (size_t word = 0; word < bits.words.size(); ++word) {
    if (bits.words[word] == 0) continue;
    for (size_t i = 0; i < 8; ++i) {
      const uint8_t mask = bits.group(8 * word + i);
      const __m512i lanes = _mm512_load_si512(&words[(8 * word + i) * kFilterLanes]);
      _mm512_storeu_si512(out, _mm512_mask_compress_epi64(lanes, mask, lanes));
      out += std::popcount(mask);
    }
  }
}
#endif

CW_VECTOR_CLONES size_t count_bits(const uint64_t* words, size_t end) {
  size_t total = end % 64 == 0 ? 0 : std::popcount(words[end / 64] << (64 - end % 64));
#pragma clang loop vectorize(disable)
  for (size_t i = 0; i < end / 64; ++i)
    total += std::popcount(words[i]);
  return total;
}

}  // namespace

size_t RowBits::count(size_t end) const {
  return count_bits(words.data(), end);
}

const RowPicker& RowPicker::portable() {
  static constexpr RowPicker kPortable{list_by_table, pick_by_list};
  return kPortable;
}

const RowPicker& RowPicker::best() {
  static const RowPicker kBest = [] {
    RowPicker picker = portable();
#if defined(__x86_64__)
    if (__builtin_cpu_supports("x86-64-v4")) {
      picker.pick = pick_by_compressing;
      if (__builtin_cpu_supports("avx512vbmi2")) picker.list = list_by_compressing;
    }
#endif
    return picker;
  }();
  return kBest;
}

}  // namespace chunkwise::codegen
