// Copies rows to the hands that they were routed to. It reads each column once from end to end,
// which is several times quicker than picking each hand's rows out of memory. Pure.
#pragma once

#include <vector>

#include "base/record_batch.h"

namespace chunkwise::rows {

// `batches` have all of the schema's columns, and `routes` a hand below `hands` for each of their
// rows in turn. Each hand has its rows in that order.
std::vector<RecordBatch> scatter(const Schema& schema, std::span<const RecordBatch> batches,
                                 std::span<const uint32_t> routes, size_t hands);

RecordBatch concatenate(const Schema& schema, std::span<const RecordBatch> batches);

}  // namespace chunkwise::rows
