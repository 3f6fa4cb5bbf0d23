// Reads the live records of a view. It needs only the view's images, so it runs in a sandboxed
// worker as well as in a node. Not thread-safe, but any number of scanners may share a view.
#pragma once

#include "base/record_source.h"
#include "storage/view.h"

namespace chunkwise {

// A few columns of these fit the first-level cache. It is a little over half a block, so that half
// a block with its newer records is still one batch.
inline constexpr size_t kBatchRecords = 2432;
inline constexpr size_t kPageBytes = size_t{8} << 20;

class Scanner final : public RecordSource {
 public:
  // Scans may leave out records that are outside `bounds`.
  explicit Scanner(View view, std::vector<ColumnBounds> bounds = {},
                   size_t batch_records = kBatchRecords);

  // Throws kStale if `keys` reach outside the view. Starting anywhere costs a few binary searches.
  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override;

 private:
  View view_;
  std::vector<ColumnBounds> bounds_;
  size_t batch_records_;
};

// The request's first records, up to its `max_records` and about `max_bytes`, and at least one if
// there is any. `resume` is none once the request's keys are exhausted.
Page read_page(RecordSource& source, const Schema& schema, const PageRequest& request,
               size_t max_bytes = kPageBytes);
inline Page read_page(const View& view, const PageRequest& request, size_t max_bytes = kPageBytes) {
  Scanner scanner(view);
  return read_page(scanner, view.schema, request, max_bytes);
}

}  // namespace chunkwise
