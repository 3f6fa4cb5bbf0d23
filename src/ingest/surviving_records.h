// What some writes make of keys that had no records before them.
#pragma once

#include "ingest/delivery.h"

namespace chunkwise {

// `writes` are slices of the table's batches, in commit order. The result has nothing that they or
// the table's expiries have overwritten or deleted, so it cannot undo a purge.
ChunkBatches surviving_records(const TableInfo& table, std::span<const DeliveredWrite> writes);

}  // namespace chunkwise
