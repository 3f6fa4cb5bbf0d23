// The append_identity (program/compare.h) of the usual scalars, written in place. Pure.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>

#include "program/value.h"

namespace chunkwise {

inline constexpr size_t kMostWordIdentityBytes = 1 + sizeof(uint64_t);

// The tag of a number also says how many bytes follow, and is no Kind.
constexpr size_t number_tag(Kind kind, size_t bytes) {
  constexpr size_t kFirstTag = 32;
  return kFirstTag + static_cast<size_t>(kind) * kMostWordIdentityBytes + bytes;
}

// Whether write_word_identity() takes the Value::number() of this kind as it is.
inline bool has_word_identity(Kind kind) {
  return kind == Kind::kBool || kind == Kind::kInt ||
         (kind >= Kind::kTimestamp && kind <= Kind::kTimedelta);
}

// It may touch kMostWordIdentityBytes, and returns its end. Short identities are quicker to move
// and to sort, and leading zeros tell nothing.
inline char* write_word_identity(char* out, Kind kind, uint64_t number) {
  const size_t bytes = (std::bit_width(number) + 7) / 8;
  const uint64_t big_endian = __builtin_bswap64(std::rotr(number, static_cast<int>(8 * bytes)));
  *out = static_cast<char>(number_tag(kind == Kind::kBool ? Kind::kInt : kind, bytes));
  std::memcpy(out + 1, &big_endian, sizeof big_endian);
  return out + 1 + bytes;
}

// No text that is written here holds the byte that ends it.
inline char* write_str_identity(char* out, std::string_view text, Kind kind = Kind::kStr) {
  *out = static_cast<char>(kind);
  out = std::ranges::copy(text, out + 1).out;
  *out = '\xff';
  return out + 1;
}

}  // namespace chunkwise
