// A batch of a scratch table's rows in one buffer, where each row takes only the bits that it and
// its neighbours need. Rows are kept, sent, spilled and handed to workers so, and are unpacked
// only where they are in the processor's cache. Pure.
#pragma once

#include <functional>

#include "base/key.h"
#include "base/record_batch.h"

namespace chunkwise {

// A sorted batch has at most this many, since a lookup unpacks them all.
inline constexpr uint32_t kSortedBatchRows = 4096;

// What is needed to read a batch's bytes.
struct PackedHead {
  uint64_t size = 0;
  uint64_t plain_bytes = 0;     // As a RecordBatch.
  uint64_t row_text_bytes = 0;  // About what a row's texts take where it cannot share them.
  uint64_t moved_column = 0;
  uint64_t moved_by = 0;  // It is added to that column, which is an int's.
};

struct PackedView : PackedHead {
  std::string_view bytes;
};

// One that comes from elsewhere may be anything: reading it throws kInvalidInput if it is unsound.
struct PackedRows : PackedHead {
  Bytes bytes;
  int64_t start = 0;  // About the first row's last key column, if that is an int.
  // It has all the rows' keys. A batch that lies between two cuts is passed on without being read.
  KeyInterval within;
  bool is_sorted = false;  // Then `within` runs from the first key to the last one's successor.

  // `rows` have all of the schema's columns.
  static PackedRows of(const Schema& schema, const RecordBatch& rows);

  PackedView view() const { return {*this, bytes}; }
  // Its buffers are sound, but its texts and times have not been validated.
  RecordBatch unpack(const Schema& schema) const;

  // Adds `distance` to an int column, once at most. `bytes` may have been taken out.
  void move_positions(const Schema& schema, ColumnIndex position, int64_t distance);

  CW_FIELDS(size, plain_bytes, row_text_bytes, moved_column, moved_by, bytes, start, within,
            is_sorted)
};

// Throws kInvalidInput.
uint32_t count_rows(const Schema& schema, std::span<const PackedView> batches);

// `key`, which ends in an int and then `spare` more bytes, with `distance` added to that int.
Key with_moved_end(Key key, int64_t distance, size_t spare = 0);

}  // namespace chunkwise
