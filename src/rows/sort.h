// Sorts rows by their key, a column at a time and without encoding the keys. Pure.
#pragma once

#include <vector>

#include "base/key.h"
#include "base/record_batch.h"

namespace chunkwise::rows {

// The rows' numbers in key order. Throws kInvalidInput if two have the same key, or one has a NaN.
std::vector<uint32_t> key_order(const Schema& schema, const ColumnBatch& rows);

// The first and the last row's key, if there are rows and their keys rise.
std::optional<std::pair<Key, Key>> ends_if_sorted(const Schema& schema, const ColumnBatch& rows);

// The least and the greatest key, if there are rows and the keys have no hash, float or decimal.
std::optional<std::pair<Key, Key>> extreme_keys(const Schema& schema, const ColumnBatch& rows);

}  // namespace chunkwise::rows
