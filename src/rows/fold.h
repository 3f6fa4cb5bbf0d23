// Folds rows that are about to be sent, as a RowFolds allows. Pure.
#pragma once

#include "base/scratch.h"

namespace chunkwise::rows {

// That fold_hands reads or changes.
std::vector<ColumnIndex> columns_to_fold(const RowFolds& folds);

// Takes rows out of `order` and `ends`, which are as for pack_each(), and adds them to the sums in
// `rows`. It does nothing if few of many would go.
void fold_hands(const Schema& schema, const RowFolds& folds, RecordBatch& rows,
                std::vector<uint32_t>& order, std::span<uint32_t> ends);

}  // namespace chunkwise::rows
