// Records that own their columns: a client's write, or a page on its way to a driver or client.
#pragma once

#include <span>
#include <vector>

#include "base/column_batch.h"
#include "base/fields.h"

namespace chunkwise {

// The buffers behind one ColumnView.
struct ColumnData {
  ColumnIndex index = 0;
  ColumnType type = ColumnType::kInt;
  bool nullable = false;
  Bytes values;
  Bytes nulls;
  std::vector<uint32_t> offsets;
  Bytes text;

  void append(const Field& field);
  ColumnView view() const;

  CW_FIELDS(index, type, nullable, values, nulls, offsets, text)
};

struct RecordBatch {
  uint64_t size = 0;
  std::vector<ColumnData> columns;  // Some or all of the schema's.

  static RecordBatch with_columns(const Schema& schema, std::span<const ColumnIndex> columns);
  static RecordBatch with_all_columns(const Schema& schema);

  // Appends rows [begin, end) of `from`, which has at least this batch's columns.
  void append(const ColumnBatch& from, size_t begin, size_t end);

  // Valid until this batch changes or moves.
  ColumnBatch view(const Schema& schema) const;

  // For batches from outside: throws kInvalidInput unless every buffer fits `schema` and `size`,
  // every str is UTF-8 and every decimal and timestamp is one that Python can hold.
  void validate(const Schema& schema) const;

  CW_FIELDS(size, columns)
};

}  // namespace chunkwise
