// A table's typed columns and primary key.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"

namespace chunkwise {

// In a job a timestamp is a datetime in UTC, and a decimal is a Decimal with its digits as written.
enum class ColumnType : uint8_t { kInt, kFloat, kStr, kBool, kBytes, kTimestamp, kDecimal };

using ColumnIndex = uint32_t;

struct Column {
  std::string name;
  ColumnType type = ColumnType::kInt;
  bool nullable = false;

  bool operator==(const Column&) const = default;
  CW_FIELDS(name, type, nullable)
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

  bool operator==(const Schema&) const = default;
  CW_FIELDS(version, columns, key)
};

}  // namespace chunkwise
