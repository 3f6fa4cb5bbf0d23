// Scans a delta (delta_format.h) with its bottom layers. It compares no keys, but at the ends of
// the wanted intervals.
#pragma once

#include "base/record_source.h"
#include "storage/view.h"

namespace chunkwise {

// `delta` is one of the view's layers, and has all of `keys`. `view` and `bounds` must outlive the
// cursor. Its dictionaries' ids are above `last_id`.
std::unique_ptr<BatchCursor> scan_delta(const View& view, const Layer& delta, KeySet keys,
                                        std::span<const ColumnIndex> columns,
                                        std::span<const ColumnBounds> bounds, size_t batch_records,
                                        uint64_t last_id);

}  // namespace chunkwise
