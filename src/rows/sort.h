// Sorts rows by their key, a column at a time and without encoding the keys. Pure.
#pragma once

#include <vector>

#include "base/record_batch.h"

namespace chunkwise::rows {

// The rows' numbers in key order. Throws kInvalidInput if two have the same key, or one has a NaN.
std::vector<uint32_t> key_order(const Schema& schema, const ColumnBatch& rows);

}  // namespace chunkwise::rows
