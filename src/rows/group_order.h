// The key order of a bucket, whose key is a word, or a word or a hashed text and then a position.
// Its rows mostly come in the order of their positions. So one count of their leading words' high
// bits puts nearly all in their places, and the few bins that mix keys are sorted again. Pure.
#pragma once

#include "base/column_batch.h"
#include "base/unset.h"

namespace chunkwise::rows {

// Whether its rows have such a key.
bool are_grouped_best(const Schema& schema);

// The rows' numbers in key order. If the leading key is text, its entries must all differ. Throws
// kInvalidInput if two have the same key.
void group_order(const Schema& schema, const ColumnBatch& rows, packed::Unset<uint32_t>& order);

}  // namespace chunkwise::rows
