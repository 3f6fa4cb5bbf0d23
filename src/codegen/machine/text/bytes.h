// Works on text sixteen bytes at a time. The text must be an Atom's, or part of one, because these
// read into the padding that follows it.
#pragma once

#include <emmintrin.h>

#include <bit>
#include <cstring>
#include <string_view>

#include "codegen/machine/objects.h"

namespace chunkwise::codegen {

static_assert(sizeof(__m128i) == kTextPadding);
inline constexpr size_t kNowhere = std::string_view::npos;

inline __m128i load_lanes(const char* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

// The top bits of the first `count` lanes, or of all.
inline unsigned bits_of_lanes(__m128i lanes, size_t count) {
  return _mm_movemask_epi8(lanes) & ((1U << std::min(count, kTextPadding)) - 1);
}

inline __m128i lanes_equal_to(const char* bytes, char byte) {
  return _mm_cmpeq_epi8(load_lanes(bytes), _mm_set1_epi8(byte));
}

inline bool same_bytes(const char* left, const char* right, size_t count) {
  if (count > kTextPadding) return std::memcmp(left, right, count) == 0;
  const __m128i same = _mm_cmpeq_epi8(load_lanes(left), load_lanes(right));
  return bits_of_lanes(same, count) == (1U << count) - 1;
}

inline bool starts_with(std::string_view text, std::string_view part) {
  return text.size() >= part.size() && same_bytes(text.data(), part.data(), part.size());
}

inline bool ends_with(std::string_view text, std::string_view part) {
  return text.size() >= part.size() &&
         same_bytes(text.end() - part.size(), part.data(), part.size());
}

inline int64_t count_characters(std::string_view text) {
  int64_t count = std::ssize(text);
  for (size_t at = 0; at < text.size(); at += kTextPadding) {
    const __m128i continues = _mm_cmplt_epi8(load_lanes(&text[at]), _mm_set1_epi8(-0x40));
    if (const unsigned bits = bits_of_lanes(continues, text.size() - at); bits != 0)
      count -= std::popcount(bits);
  }
  return count;
}

// Tries places by the part's first and last bytes, which is several times quicker than memmem on
// the short parts that jobs look for.
inline size_t find_part(std::string_view text, std::string_view part) {
  constexpr int kMostMisses = 64;
  if (part.empty()) return 0;
  int misses = 0;
  for (size_t at = 0; at + part.size() <= text.size(); at += kTextPadding) {
    const __m128i likely = _mm_and_si128(lanes_equal_to(&text[at], part.front()),
                                         lanes_equal_to(&text[at + part.size() - 1], part.back()));
    unsigned places = bits_of_lanes(likely, text.size() - part.size() - at + 1);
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
  if (part.size() != 1 || text.size() > kTextPadding) return text.rfind(part);
  const unsigned places = bits_of_lanes(lanes_equal_to(text.data(), part[0]), text.size());
  return places == 0 ? kNowhere : std::bit_width(places) - 1;
}

// Flips the case of the 26 letters from `first`. It writes into the padding of `out`.
inline void flip_letters(std::string_view text, char first, char* out) {
  for (size_t at = 0; at < text.size(); at += kTextPadding) {
    const __m128i bytes = load_lanes(&text[at]);
    const __m128i is_letter =
        _mm_and_si128(_mm_cmpgt_epi8(bytes, _mm_set1_epi8(static_cast<char>(first - 1))),
                      _mm_cmplt_epi8(bytes, _mm_set1_epi8(static_cast<char>(first + 26))));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(out + at),
                     _mm_xor_si128(bytes, _mm_and_si128(is_letter, _mm_set1_epi8(0x20))));
  }
}

// It writes into the padding of `out`, and returns the end of the copy.
inline char* copy_text(std::string_view text, char* out) {
  for (size_t at = 0; at < text.size(); at += kTextPadding)
    _mm_storeu_si128(reinterpret_cast<__m128i*>(out + at), load_lanes(&text[at]));
  return out + text.size();
}

}  // namespace chunkwise::codegen
