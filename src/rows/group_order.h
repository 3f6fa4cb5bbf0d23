// The key order of a bucket: rows with a word or a hashed text, and then a position. It numbers the
// groups, sorts only those, and puts each row in its group's place. Pure.
#pragma once

#include "base/column_batch.h"

namespace chunkwise::rows {

// Whether they have such a key, and are not nearly in order already.
bool are_grouped_best(const Schema& schema, const ColumnBatch& rows);

// The rows' numbers in key order. If the leading key is text, its entries must all differ.
std::vector<uint32_t> group_order(const Schema& schema, const ColumnBatch& rows);

}  // namespace chunkwise::rows
