// Python's ordering, equality and hashing of Values, for the merges. Each says when it cannot be
// sure, and the caller then gives up the compression that needed it. Without the program's
// `classes`, nothing is sure about an object.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>

#include "program/program.h"
#include "program/value.h"

namespace chunkwise {

inline bool is_small_integer(const Value& value) {
  return value.kind() == Kind::kInt || value.kind() == Kind::kBool;
}

// As Python's `<` and `==`. Unordered where Python would raise, or the order is not total (NaN).
std::partial_ordering compare(const Value& left, const Value& right,
                              std::span<const Class> classes = {});

// Whether `key` has the shape of `model`, and keys of that shape are totally ordered and identical
// whenever they are equal.
bool is_plain_like(const Value& key, const Value& model);

// Containers tell NaNs apart by identity, which a Value does not keep. A record's do not count,
// since it is known by its key.
bool holds_nan(const Value& value);

// Equal for equal keys, and the same in every process. None for a value that cannot be a dict key
// here: one that is mutable, holds a NaN, or has an equality that only CPython knows.
std::optional<uint64_t> hash_key(const Value& key, std::span<const Class> classes = {});

inline uint64_t mix_hash(uint64_t state, uint64_t bits) {
  const auto product = static_cast<unsigned __int128>(state ^ bits) * 0x9e3779b97f4a7c15;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// hash_key of an int.
inline uint64_t hash_integer(int64_t value) {
  return mix_hash(0x2545f4914f6cdd1d, value);
}

// hash_key of a str or bytes.
uint64_t hash_text(Kind kind, std::string_view text);

// Appends bytes that are the same exactly when keys are equal (1, 1.0 and True are), and are the
// start of no other key's. They are in no useful order. False where hash_key gives none, and for a
// function, since programs number those differently.
bool append_identity(Bytes& out, const Value& key, std::span<const Class> classes = {});
// None unless it is an int's.
std::optional<int64_t> integer_with_identity(std::string_view identity);
// As for a str or bytes.
void append_text_identity(Bytes& out, Kind kind, std::string_view text);
// A tuple's is those of its items, between these.
inline constexpr char kTupleIdentityBegin = static_cast<char>(Kind::kTuple);
inline constexpr char kTupleIdentityEnd = '\xff';

// Python's `==` on two values that hash_key accepts.
bool same_key(const Value& left, const Value& right, std::span<const Class> classes = {});

}  // namespace chunkwise
