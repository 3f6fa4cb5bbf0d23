// A table in memory, handed out in batches of random sizes.
#pragma once

#include <random>

#include "base/record_source.h"
#include "base/round.h"

namespace chunkwise {

class MemoryTable : public RecordSource {
 public:
  // `records` are in key order.
  MemoryTable(Schema schema, RecordBatch records);

  const Schema& schema() const { return schema_; }
  size_t size() const { return keys_.size(); }
  Key key_at(size_t row, size_t key_columns) const;
  std::vector<size_t> rows_in(const KeySet& keys) const;
  RecordBatch copy(std::span<const size_t> rows, std::span<const ColumnIndex> columns) const;

  // Later scans leave out the records outside `bounds`, as if each were a block.
  void skip_outside(std::span<const ColumnBounds> bounds);

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override;

  std::mt19937_64 random;

 private:
  Schema schema_;
  RecordBatch records_;
  ColumnBatch view_;
  std::vector<Key> keys_;
  std::vector<bool> skipped_;
};

}  // namespace chunkwise
