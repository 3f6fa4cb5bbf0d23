// A batch of a scratch table's rows in one buffer, where each number takes only the bytes that its
// column's range needs. Rows are kept, sent and spilled so, and unpacked only where they are in the
// processor's cache: moving them is bound by memory, not by arithmetic. Pure.
#pragma once

#include "base/record_batch.h"

namespace chunkwise {

// One that comes from elsewhere may be anything: reading it throws kInvalidInput if it is unsound.
struct PackedRows {
  uint64_t size = 0;
  uint64_t plain_bytes = 0;  // As a RecordBatch.
  Bytes bytes;
  // The key columns of about one row in a thousand, or of more in a small batch.
  uint64_t sampled = 0;
  Bytes sample;
  int64_t start = 0;  // The first row's last key column, if that is an int.

  // `rows` have all of the schema's columns.
  static PackedRows of(const Schema& schema, const RecordBatch& rows, bool with_sample = true);

  // Its buffers are sound, but its texts and times have not been validated.
  RecordBatch unpack(const Schema& schema) const;
  RecordBatch unpack_sample(const Schema& schema) const;

  // Adds `distance` to an int column, without unpacking it. `bytes` may have been taken out.
  void move_positions(const Schema& schema, ColumnIndex position, int64_t distance);

  CW_FIELDS(size, plain_bytes, bytes, sampled, sample, start)
};

// Puts the batches' rows in the columns that `rows` has, in place of its own and in their memory.
void unpack_into(RecordBatch& rows, const Schema& schema, std::span<const PackedRows> batches);

}  // namespace chunkwise
