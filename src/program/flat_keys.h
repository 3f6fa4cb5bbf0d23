// The hashes and identities of compare.h, for keys that are in columns and have no Values. Pure.
#pragma once

#include <bit>
#include <cstring>

#include "program/packing.h"

namespace chunkwise {

inline constexpr size_t kMostWordIdentityBytes = 1 + sizeof(uint64_t);

// The tag of a number also says how many bytes follow, and is no Kind.
constexpr size_t number_tag(Kind kind, size_t bytes) {
  constexpr size_t kFirstTag = 32;
  return kFirstTag + static_cast<size_t>(kind) * kMostWordIdentityBytes + bytes;
}

// Returns its end, and may spoil the rest of kMostWordIdentityBytes. Short identities are quicker
// to move and to sort, and leading zeros tell nothing.
inline char* write_word_identity(char* out, Kind kind, uint64_t word) {
  const size_t bytes = (std::bit_width(word) + 7) / 8;
  const uint64_t big_endian = __builtin_bswap64(std::rotr(word, static_cast<int>(8 * bytes)));
  *out = static_cast<char>(number_tag(kind, bytes));
  std::memcpy(out + 1, &big_endian, sizeof big_endian);
  return out + 1 + bytes;
}

// As write_word_identity, for a float or for a Decimal's word (base/decimal_word.h), in twice the
// room. Null if only append_identity can tell.
char* write_number_identity(char* out, Kind kind, int64_t word);
// None if only hash_key can tell.
std::optional<uint64_t> hash_number_word(Kind kind, int64_t word);

// If such keys hash and compare as the tuples of their items do: what their identities have before
// that tuple's.
std::optional<Bytes> identity_before_items(const Whole& whole, std::span<const Class> classes);

}  // namespace chunkwise
