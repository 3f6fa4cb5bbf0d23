#include "base/narrow_vectors.h"

#if defined(__x86_64__)
#include <immintrin.h>

#include <algorithm>

namespace chunkwise::packed {
namespace {

constexpr size_t kVectorBytes = 64;
constexpr size_t kRowsAtOnce = 8;
constexpr size_t kMostVectors = 4;

#define CW_WITH_BYTE_MOVES [[gnu::target("avx512f,avx512bw,avx512dq,avx512vbmi,bmi2")]]

// Bytes past `size` are not touched.
CW_WITH_BYTE_MOVES inline __m512i load_some(const char* from, size_t index, size_t size) {
  const size_t left = std::min(size - std::min(size, index * kVectorBytes), kVectorBytes);
  return _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, left), from + index * kVectorBytes);
}

// Eight rows take as many bytes as one has bits, so all eights are laid out alike.
template <size_t kVectors>
CW_WITH_BYTE_MOVES void read_eights(NarrowRows rows, Lane lane, uint64_t* numbers) {
  const __m512i zero = _mm512_setzero_si512();
  const __m512i bits = _mm512_add_epi64(
      _mm512_mul_epu32(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(rows.row_bits)),
      _mm512_set1_epi64(lane.offset));
  const __m512i shifts = _mm512_and_si512(bits, _mm512_set1_epi64(7));
  // A place that wraps around is past the lane's bits.
  const __m512i places = _mm512_add_epi8(_mm512_multishift_epi64_epi8(_mm512_set1_epi8(3), bits),
                                         _mm512_set1_epi64(0x0706050403020100));
  const __mmask64 are_high = _mm512_movepi8_mask(places);
  const __m512i mask = _mm512_set1_epi64(static_cast<int64_t>(_bzhi_u64(UINT64_MAX, lane.bits)));
  const __m512i base = _mm512_set1_epi64(static_cast<int64_t>(lane.base));
  __m512i before = _mm512_set1_epi64(static_cast<int64_t>(lane.before));
  const char* from = rows.bytes;
  size_t left = (size_t{rows.size} * rows.row_bits + 7) / 8;
  for (size_t row = 0; row < rows.size; row += kRowsAtOnce) {
    __m512i bytes[kVectors];  // NOLINT(*-avoid-c-arrays)
    const bool are_inside = left >= kVectors * kVectorBytes;
    for (size_t i = 0; i < kVectors; ++i) {
      bytes[i] =
          are_inside ? _mm512_loadu_si512(from + i * kVectorBytes) : load_some(from, i, left);
    }
    __m512i some = kVectors == 1 ? _mm512_permutexvar_epi8(places, bytes[0])
                                 : _mm512_permutex2var_epi8(bytes[0], places, bytes[1 % kVectors]);
    if constexpr (kVectors == kMostVectors) {
      some = _mm512_mask_blend_epi8(are_high, some,
                                    _mm512_permutex2var_epi8(bytes[2], places, bytes[3]));
    }
    some = _mm512_add_epi64(_mm512_and_si512(_mm512_srlv_epi64(some, shifts), mask), base);
    if (lane.has_differences) {
      some = _mm512_add_epi64(some, _mm512_alignr_epi64(some, zero, 7));
      some = _mm512_add_epi64(some, _mm512_alignr_epi64(some, zero, 6));
      some = _mm512_add_epi64(some, _mm512_alignr_epi64(some, zero, 4));
      const __m512i total = _mm512_permutexvar_epi64(_mm512_set1_epi64(7), some);
      some = _mm512_add_epi64(some, before);
      before = _mm512_add_epi64(before, total);
    }
    if (row + kRowsAtOnce > rows.size) {
      return _mm512_mask_storeu_epi64(numbers + row, _bzhi_u32(UINT8_MAX, rows.size - row), some);
    }
    _mm512_storeu_si512(numbers + row, some);
    from += rows.row_bits;
    left -= rows.row_bits;
  }
}

}  // namespace

bool read_with_vectors(const NarrowRows& rows, const Lane& lane, uint64_t* numbers) {
  static const bool kCanMoveBytes =
      __builtin_cpu_supports("x86-64-v4") && __builtin_cpu_supports("avx512vbmi");
  if (!kCanMoveBytes || rows.row_bits > kMostVectors * kVectorBytes) return false;
  (rows.row_bits <= kVectorBytes       ? read_eights<1>
   : rows.row_bits <= 2 * kVectorBytes ? read_eights<2>
                                       : read_eights<kMostVectors>)(rows, lane, numbers);
  return true;
}

}  // namespace chunkwise::packed
#else
bool chunkwise::packed::read_with_vectors(const NarrowRows&, const Lane&, uint64_t*) {
  return false;
}
#endif
