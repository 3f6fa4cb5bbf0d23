// A cursor that can leave columns of a batch unread, and so unchecked, until they are asked for.
// It then reads all of the batch's rows (journal/late-columns.md). Not thread-safe.
#pragma once

#include <algorithm>
#include <vector>

#include "base/record_source.h"

namespace chunkwise {

class LateCursor : public BatchCursor, LateColumns {
 public:
  void allow_late(std::span<const ColumnIndex> columns) final {
    late_.assign(columns.begin(), columns.end());
  }

 protected:
  // A column of the current batch.
  virtual ColumnView read(ColumnIndex column) = 0;

  // For each new batch. `readers` have an index() for each column of the scan.
  void read_early(ColumnBatch& batch, const auto& readers) {
    skipped_.swap(unread_);
    unread_ = late_;
    batch.late = late_.empty() ? nullptr : static_cast<LateColumns*>(this);
    for (const auto& reader : readers) {
      const ColumnIndex column = reader.index();
      batch.columns[column] = std::ranges::count(late_, column) > 0 ? ColumnView() : read(column);
    }
  }

  // Whether the batch before did without it. The next is likely to, so it is not prefetched.
  bool was_skipped(ColumnIndex column) const { return std::ranges::count(skipped_, column) > 0; }

 private:
  std::span<const ColumnIndex> late_columns() const final { return late_; }

  ColumnView read_late(ColumnIndex column, std::span<const uint16_t> /*rows*/) final {
    std::erase(unread_, column);
    return read(column);
  }

  std::vector<ColumnIndex> late_;
  std::vector<ColumnIndex> unread_;
  std::vector<ColumnIndex> skipped_;
};

}  // namespace chunkwise
