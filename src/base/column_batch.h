// A run of records in key order, by column: what the store hands to a piece program. These are
// views; whoever produced them says how long they live.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <variant>
#include <vector>

#include "base/schema.h"

namespace chunkwise {

// One field: None, bool, int or timestamp, float, or the bytes of a str, bytes or decimal.
using Field = std::variant<std::monostate, bool, int64_t, double, std::string_view>;

// Native code reads this struct directly.
struct ColumnView {
  // int, timestamp (microseconds since 1970): int64_t. float: double. bool: uint8_t, 0 or 1.
  // str (UTF-8), bytes, decimal (its text): uint32_t codes into the dictionary below.
  // Where a field is None its value is readable but means nothing.
  const void* values = nullptr;
  const uint8_t* nulls = nullptr;  // 1 for None. Set exactly when the column is nullable.

  // Entry c is text[offsets[c], offsets[c + 1]). Entries may repeat or go unused.
  const uint32_t* offsets = nullptr;
  const char* text = nullptr;
  uint32_t dictionary_size = 0;
  // A decimal column's values are int64_t words (decimal_word.h), and there is no dictionary. Only
  // a cursor that has been allowed to gives such a view, and field() cannot read it.
  bool decimal_words = false;

  // Within one cursor, batches with the same non-zero id have the same dictionary.
  uint64_t dictionary_id = 0;

  std::string_view entry(uint32_t code) const {
    return {text + offsets[code], offsets[code + 1] - offsets[code]};
  }

  Field field(ColumnType type, size_t row) const {
    if (nulls != nullptr && nulls[row] != 0) return {};
    switch (type) {
      case ColumnType::kInt:
      case ColumnType::kTimestamp:
      case ColumnType::kDatetime:
      case ColumnType::kDate:
      case ColumnType::kTimedelta:
        return static_cast<const int64_t*>(values)[row];
      case ColumnType::kFloat:
        return static_cast<const double*>(values)[row];
      case ColumnType::kBool:
        return static_cast<const uint8_t*>(values)[row] != 0;
      default:
        return entry(static_cast<const uint32_t*>(values)[row]);
    }
  }
};

// A hint: stored bytes that later batches will need, about as many as the current one took.
class BytesAhead {
 public:
  virtual ~BytesAhead() = default;
  virtual std::span<const std::string_view> bytes_ahead() = 0;
};

// Columns of a batch that are read from storage only if, and where, they are asked for.
class LateColumns {
 public:
  virtual ~LateColumns() = default;
  virtual std::span<const ColumnIndex> late_columns() const = 0;
  // Once for each column and batch. Only `rows`, which rise, may be read in the view; with none,
  // all may. Throws kCorrupt.
  virtual ColumnView read_late(ColumnIndex column, std::span<const uint16_t> rows) = 0;
};

struct ColumnBatch {
  size_t size = 0;
  std::vector<ColumnView> columns;  // By ColumnIndex; only the columns asked for are set.
  BytesAhead* ahead = nullptr;
  LateColumns* late = nullptr;  // Those are not set in `columns`.
};

}  // namespace chunkwise
