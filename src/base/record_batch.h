// Records that own their columns: a client's write, or a page on its way to a driver or client.
#pragma once

#include <span>
#include <vector>

#include "base/column_batch.h"
#include "base/fields.h"

namespace chunkwise {

// Rows [begin, end) of a batch.
struct BatchRows {
  const ColumnBatch* batch = nullptr;
  size_t begin = 0;
  size_t end = 0;
};

// The buffers behind one ColumnView. `offsets` may be empty while the dictionary is.
struct ColumnData {
  ColumnIndex index = 0;
  ColumnType type = ColumnType::kInt;
  bool nullable = false;
  Bytes values;
  Bytes nulls;
  std::vector<uint32_t> offsets;
  Bytes text;

  // Throws kInvalidInput if `field` is not of this column's type.
  void append(const Field& field);
  // Appends the value that stands where a field means nothing: None, zero or no text.
  void append_blank();
  void append(const ColumnView& from, size_t begin, size_t end);
  void append(const ColumnView& from, std::span<const uint32_t> rows);

  // A batch that lacks this column gives blanks.
  void append(std::span<const BatchRows> runs);
  void clear();  // Keeps the memory.

  ColumnView view() const;
  // Whether `size` rows can be read from it.
  bool has_sound_buffers(uint64_t size) const;

  CW_FIELDS(index, type, nullable, values, nulls, offsets, text)
};

struct RecordBatch {
  uint64_t size = 0;
  std::vector<ColumnData> columns;  // Some or all of the schema's.

  static RecordBatch with_columns(const Schema& schema, std::span<const ColumnIndex> columns);
  static RecordBatch with_all_columns(const Schema& schema);

  // Appends rows [begin, end) of `from`, which has at least this batch's columns.
  void append(const ColumnBatch& from, size_t begin, size_t end);

  // The given rows, in the order given.
  RecordBatch select(std::span<const uint32_t> rows) const;

  // The bytes in its buffers.
  size_t byte_size() const;

  // Valid until this batch changes or moves.
  ColumnBatch view(const Schema& schema) const;

  // For batches from outside: throws kInvalidInput unless every buffer fits `schema` and `size`,
  // every str is UTF-8 and every decimal and timestamp is one that Python can hold.
  void validate(const Schema& schema) const;

  CW_FIELDS(size, columns)
};

}  // namespace chunkwise
