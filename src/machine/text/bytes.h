// Works on text a window of 64 bytes at a time, so that the usual lengths take no branch that is
// hard to predict. The text must be padded, as an Atom's or any part of one is.
#pragma once

#include <emmintrin.h>

#include <bit>
#include <cstring>
#include <string_view>

#include "machine/objects.h"

namespace chunkwise::codegen {

using Bytes16 = __m128i;
inline constexpr size_t kWindow = kTextPadding;
inline constexpr size_t kNowhere = std::string_view::npos;

inline Bytes16 load_bytes(const char* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const Bytes16*>(bytes));
}

inline Bytes16 equal_to(Bytes16 bytes, char byte) {
  return _mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte));
}

// The range is within ASCII, and ends before its last character.
inline Bytes16 between(Bytes16 bytes, char first, char last) {
  return _mm_and_si128(_mm_cmpgt_epi8(bytes, _mm_set1_epi8(static_cast<char>(first - 1))),
                       _mm_cmplt_epi8(bytes, _mm_set1_epi8(static_cast<char>(last + 1))));
}

// A bit for each of the first `count` places, or a window's worth, where `test` sets the top bit.
template <class Test>
uint64_t places_where(const char* bytes, size_t count, Test test) {
  uint64_t places = 0;
#pragma unroll
  for (size_t at = 0; at < kWindow; at += sizeof(Bytes16))
    places |= uint64_t{static_cast<uint32_t>(_mm_movemask_epi8(test(bytes + at)))} << at;
  return places & (count < kWindow ? (uint64_t{1} << count) - 1 : UINT64_MAX);
}

template <class Test>
size_t find_where(std::string_view text, Test test) {
  for (size_t at = 0; at < text.size(); at += kWindow) {
    const uint64_t places = places_where(&text[at], text.size() - at,
                                         [&](const char* p) { return test(load_bytes(p)); });
    if (places != 0) return at + std::countr_zero(places);
  }
  return kNowhere;
}

// It writes into the padding of `out`.
template <class Change>
void transform_text(std::string_view text, char* out, Change change) {
  for (size_t window = 0; window < text.size(); window += kWindow) {
#pragma unroll
    for (size_t at = 0; at < kWindow; at += sizeof(Bytes16)) {
      _mm_storeu_si128(reinterpret_cast<Bytes16*>(out + window + at),
                       change(load_bytes(text.data() + window + at)));
    }
  }
}

// Likewise. Returns the end of the copy.
inline char* copy_text(std::string_view text, char* out) {
  if (text.size() <= sizeof(Bytes16)) {
    _mm_storeu_si128(reinterpret_cast<Bytes16*>(out), load_bytes(text.data()));
  } else {
    transform_text(text, out, [](Bytes16 bytes) { return bytes; });
  }
  return out + text.size();
}

// Flips the case of the 26 letters from `first`.
inline void flip_letters(std::string_view text, char first, char* out) {
  transform_text(text, out, [&](Bytes16 bytes) {
    const Bytes16 is_letter = between(bytes, first, static_cast<char>(first + 25));
    return _mm_xor_si128(bytes, _mm_and_si128(is_letter, _mm_set1_epi8(0x20)));
  });
}

inline bool same_bytes(const char* left, const char* right, size_t count) {
  if (count > sizeof(Bytes16)) return std::memcmp(left, right, count) == 0;
  const unsigned same = _mm_movemask_epi8(_mm_cmpeq_epi8(load_bytes(left), load_bytes(right)));
  return (~same & ((1U << count) - 1)) == 0;
}

inline bool starts_with(std::string_view text, std::string_view part) {
  return text.size() >= part.size() && same_bytes(text.data(), part.data(), part.size());
}

inline bool ends_with(std::string_view text, std::string_view part) {
  return text.size() >= part.size() &&
         same_bytes(text.end() - part.size(), part.data(), part.size());
}

inline size_t ascii_prefix(std::string_view text) {
  return std::min(find_where(text, [](Bytes16 bytes) { return bytes; }), text.size());
}

inline int64_t count_characters(std::string_view text) {
  const auto continues = [](const char* p) {
    return _mm_cmplt_epi8(load_bytes(p), _mm_set1_epi8(-0x40));
  };
  int64_t count = std::ssize(text);
  for (size_t at = 0; at < text.size(); at += kWindow)
    count -= std::popcount(places_where(&text[at], text.size() - at, continues));
  return count;
}

// Tries places by the part's first and last bytes, which is several times quicker than memmem on
// the short parts that jobs look for.
inline size_t find_part(std::string_view text, std::string_view part) {
  constexpr int kMostMisses = 64;
  if (part.empty()) return 0;
  if (part.size() == 1)
    return find_where(text, [&](Bytes16 bytes) { return equal_to(bytes, part[0]); });
  const auto is_likely = [&](const char* p) {
    return _mm_and_si128(equal_to(load_bytes(p), part.front()),
                         equal_to(load_bytes(p + part.size() - 1), part.back()));
  };
  int misses = 0;
  for (size_t at = 0; at + part.size() <= text.size(); at += kWindow) {
    uint64_t places = places_where(&text[at], text.size() - part.size() - at + 1, is_likely);
    for (; places != 0; places &= places - 1, ++misses) {
      const size_t place = at + std::countr_zero(places);
      if (same_bytes(&text[place], part.data(), part.size())) return place;
    }
    // memmem is linear, which this is not if nearly every place looks right.
    if (misses < kMostMisses) continue;
    const void* found = memmem(&text[at], text.size() - at, part.data(), part.size());
    return found == nullptr ? kNowhere : static_cast<const char*>(found) - text.data();
  }
  return kNowhere;
}

inline size_t find_last_part(std::string_view text, std::string_view part) {
  if (part.size() != 1 || text.size() > kWindow) return text.rfind(part);
  const uint64_t places = places_where(
      text.data(), text.size(), [&](const char* p) { return equal_to(load_bytes(p), part[0]); });
  return places == 0 ? kNowhere : std::bit_width(places) - 1;
}

}  // namespace chunkwise::codegen
