// Folds rows that are about to be sent, as a RowFolds allows. Pure.
#pragma once

#include "base/scratch.h"

namespace chunkwise::rows {

// Folds the rows of each of `count` hands, and removes those that go from `rows` and `hands`. While
// few go, it leaves most hands as they are. `rows` have all of the schema's columns.
void fold(const Schema& schema, const RowFolds& folds, size_t count, RecordBatch& rows,
          std::vector<uint32_t>& hands);

}  // namespace chunkwise::rows
