// Sorts rows by their key, a column at a time and without encoding the keys. Pure.
#pragma once

#include <vector>

#include "base/key.h"
#include "base/packed_rows.h"

namespace chunkwise::rows {

// The rows' numbers in key order. Throws kInvalidInput if two have the same key, or one has a NaN.
std::vector<uint32_t> key_order(const Schema& schema, const ColumnBatch& rows);

struct SortedRows {
  RecordBatch rows;
  std::vector<uint32_t> order;
};

// Likewise, and also if a batch is unsound or has a field that Python cannot hold.
SortedRows sort(const Schema& schema, std::span<const PackedRows> batches);

// The first and the last row's key, if there are rows and their keys rise.
std::optional<std::pair<Key, Key>> ends_if_sorted(const Schema& schema, const ColumnBatch& rows);

}  // namespace chunkwise::rows
