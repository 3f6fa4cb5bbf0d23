// Keys, and sets of them. A Key is a primary key, or a prefix of one, encoded so that bytes compare
// as Python compares the tuples. A prefix sorts before every key that it starts. A hashed column's
// field has its hash in front, as an int.
#pragma once

#include <compare>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/column_batch.h"
#include "base/fields.h"
#include "base/schema.h"

namespace chunkwise {

struct Key {
  Bytes bytes;  // Empty is the least key.

  // The least key above this one.
  Key successor() const { return {bytes + '\0'}; }

  auto operator<=>(const Key&) const = default;
  CW_FIELDS(bytes)
};

inline constexpr size_t kMaxKeyBytes = 4096;

// An int or timestamp is big-endian with its sign bit flipped. This reads the one that starts
// `key`.
inline constexpr size_t kIntKeyBytes = 8;
inline int64_t read_key_int(std::string_view key) {
  uint64_t big_endian = 0;
  std::memcpy(&big_endian, key.data(), kIntKeyBytes);
  return static_cast<int64_t>(__builtin_bswap64(big_endian)) ^ INT64_MIN;
}

// Appends one field's encoding. Throws kInvalidInput for None, NaN or a field of another type.
void append_key_field(Bytes& out, const Column& column, const Field& field);

// Appends the key of one record. `batch` has the key columns.
void append_key(Bytes& out, const Schema& schema, const ColumnBatch& batch, size_t row);

// Encodes the first fields.size() key columns. Throws kInvalidInput for None or NaN.
Key make_key(const Schema& schema, std::span<const Field> fields);

// The encoding of the leading key's value alone, or all of `key` if it stops short of that.
std::string_view leading_prefix(const Schema& schema, std::string_view key);

// The start of `key` that has as many fields as the schema's key, or all of it if it has fewer.
std::string_view key_prefix(const Schema& schema, std::string_view key);

// False when no value of the leading key can have records on both sides of `cut`.
bool may_straddle(const Schema& schema, const Key& cut);

// For people: "(17, 1767225600)".
std::string describe(const Schema& schema, const Key& key);

// The keys in [begin, end). The default is all keys.
struct KeyInterval {
  Key begin;
  std::optional<Key> end;  // None: no upper bound.

  // Every key that starts with `prefix`.
  static KeyInterval with_prefix(const Key& prefix);

  bool empty() const { return end && *end <= begin; }
  bool contains(const Key& key) const { return begin <= key && (!end || key < *end); }
  bool contains(const KeyInterval& other) const;  // An empty interval is in every other.
  bool overlaps(const KeyInterval& other) const;
  KeyInterval intersect(const KeyInterval& other) const;
  KeyInterval hull(const KeyInterval& other) const;  // Both, and any keys between them.

  bool operator==(const KeyInterval&) const = default;
  CW_FIELDS(begin, end)
};

// For people: "[(17), end)".
std::string describe(const Schema& schema, const KeyInterval& interval);

// Sorted intervals that are non-empty and neither overlap nor touch. The default is no keys.
class KeySet {
 public:
  KeySet() = default;
  explicit KeySet(KeyInterval interval) : KeySet(std::vector{std::move(interval)}) {}
  explicit KeySet(std::vector<KeyInterval> intervals);  // In any order; they may overlap.
  static KeySet all() { return KeySet(KeyInterval{}); }

  const std::vector<KeyInterval>& intervals() const { return intervals_; }
  bool empty() const { return intervals_.empty(); }
  bool contains(const Key& key) const;
  bool overlaps(const KeyInterval& interval) const;
  KeySet intersect(const KeyInterval& interval) const;
  KeySet intersect(const KeySet& other) const;
  KeySet subtract(const KeyInterval& interval) const;

  bool operator==(const KeySet&) const = default;

  template <class Archive>
  void save(Archive& archive) const {
    archive(intervals_);
  }
  template <class Archive>
  void load(Archive& archive) {
    std::vector<KeyInterval> intervals;
    archive(intervals);
    *this = KeySet(std::move(intervals));
  }

 private:
  std::vector<KeyInterval> intervals_;
};

}  // namespace chunkwise
