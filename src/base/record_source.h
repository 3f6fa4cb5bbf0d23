// Records of one table at one snapshot, as a piece program reads them. Not thread-safe.
#pragma once

#include <memory>
#include <span>

#include "base/column_batch.h"
#include "base/key.h"

namespace chunkwise {

class BatchCursor {
 public:
  virtual ~BatchCursor() = default;

  // The next non-empty batch, valid until the next call, or null at the end. Throws kCorrupt.
  virtual const ColumnBatch* next() = 0;

  // From now on, columns of decimals outside the key may come as words, which is much quicker.
  virtual void allow_decimal_words() {}

  // From now on, batches may leave these columns to their LateColumns.
  virtual void allow_late(std::span<const ColumnIndex> /*columns*/) {}

  // The key of a record in the current batch, whichever columns were asked for.
  virtual Key key_at(size_t row) = 0;
};

class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // The live records in `keys`, in key order. The cursor must not outlive this source.
  virtual std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                            std::span<const ColumnIndex> columns) = 0;
};

}  // namespace chunkwise
