// A table's typed columns and primary key.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"

namespace chunkwise {

// In a job a timestamp is a datetime in UTC, and a decimal is a Decimal with its digits as written.
enum class ColumnType : uint8_t {
  kInt,
  kFloat,
  kStr,
  kBool,
  kBytes,
  kTimestamp,
  kDecimal,
  // Only scratch tables have these, with the numbers that program/value.h gives them.
  kDatetime,
  kDate,
  kTimedelta,
};

// Whether the type's fields are int64_t, and compare as such.
constexpr bool is_word(ColumnType type) {
  return type == ColumnType::kInt || type == ColumnType::kTimestamp || type > ColumnType::kDecimal;
}

// Whether the type's fields are bytes in a dictionary.
constexpr bool is_text(ColumnType type) {
  return type == ColumnType::kStr || type == ColumnType::kBytes || type == ColumnType::kDecimal;
}

// The size of one element of a ColumnView's `values`.
constexpr size_t value_width(ColumnType type) {
  if (type == ColumnType::kBool) return 1;
  return is_text(type) ? 4 : 8;
}

// As users write it: "int", "timestamp".
std::string_view name_of(ColumnType type);

inline constexpr size_t kMaxColumns = 1024;
inline constexpr size_t kMaxKeyColumns = 16;
inline constexpr size_t kMaxNameBytes = 128;

using ColumnIndex = uint32_t;
using ColumnSet = std::bitset<kMaxColumns>;

struct Column {
  std::string name;
  ColumnType type = ColumnType::kInt;
  bool nullable = false;
  // In a key it sorts by its hash first (leading_hash.h), so equal values are neighbours but do not
  // rise. Only a scratch table's leading key may be so.
  bool is_hashed = false;

  // Reads a type such as "int" or "str?". Throws kInvalidInput.
  static Column parse(std::string name, std::string_view type);
  std::string type_name() const;  // The inverse of parse.

  bool operator==(const Column&) const = default;

  // The flags share a byte, so a stored table's columns have the bytes that they always had.
  template <class Archive>
  void save(Archive& archive) const {
    archive(name, type, static_cast<uint8_t>((nullable ? 1 : 0) | (is_hashed ? 2 : 0)));
  }
  template <class Archive>
  void load(Archive& archive) {
    uint8_t flags = 0;
    archive(name, type, flags);
    nullable = (flags & 1) != 0;
    is_hashed = (flags & 2) != 0;
  }
};

struct Schema {
  uint32_t version = 1;
  std::vector<Column> columns;
  std::vector<ColumnIndex> key;  // key[0] is the leading key.

  std::optional<ColumnIndex> find(std::string_view name) const {
    for (ColumnIndex i = 0; i < columns.size(); ++i) {
      if (columns[i].name == name) return i;
    }
    return std::nullopt;
  }

  bool is_hashed() const { return columns[key.front()].is_hashed; }

  // Throws kInvalidInput, listing the columns that exist.
  ColumnIndex index_of(std::string_view name) const;

  std::vector<ColumnIndex> all_columns() const;

  // A validated schema whose key is the named columns.
  static Schema make(std::vector<Column> columns, const std::vector<std::string>& key);

  // Throws kInvalidInput unless the names are distinct Python attribute names, the limits hold and
  // the key is one or more distinct columns that are never None.
  void validate() const;

  bool operator==(const Schema&) const = default;
  CW_FIELDS(version, columns, key)
};

// Throws kInvalidInput unless `name` is letters, digits, '_', '-' and '.', and starts with no mark.
void validate_table_name(std::string_view name);

}  // namespace chunkwise
