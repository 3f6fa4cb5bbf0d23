// The keys that were written or deleted between two snapshots. It reads only the blocks that have
// a newer version than the first. It does no I/O, so it runs on any thread.
#pragma once

#include "storage/view.h"

namespace chunkwise {

// The key columns of the versions in `keys` with epochs in (after, view.snapshot]: all of those
// before the page's `resume`, and perhaps some more. They are in no order and may repeat, and may
// somewhat pass the limits. Expiries write no versions.
//
// Merges forget what happened through the retention epoch, so the answer counts only if that is
// later found to be still at most `after`. Throws kCorrupt.
// With `columns`, it has those of each change in place of its key.
Page read_changed_keys(const View& view, const KeyInterval& keys, Epoch after, uint64_t max_records,
                       size_t max_bytes, std::span<const ColumnIndex> columns = {});

}  // namespace chunkwise
