// What a node can still read of keys that it has no whole copy of. A plain value.
#pragma once

#include "base/key.h"
#include "base/record_batch.h"
#include "storage/expiry.h"

namespace chunkwise {

// Each key that it names is exactly as it was at `through`. Of any other, nothing is known.
struct Remains {
  Epoch through;
  std::vector<RecordBatch> changed;  // Keys. Those that are not among the records were deleted.
  std::vector<RecordBatch> records;
  std::vector<RecordBatch> updates;  // A part of a load may have these instead.
  uint64_t bytes = 0;  // If that is more than was asked for, the batches are left out.

  CW_FIELDS(through, changed, records, updates, bytes)
};

struct RemainsWanted {
  TableId table;
  Schema schema;
  Expiries expiries;
  Epoch purged;  // No key is named that was deleted by then.
  KeySet keys;
  Epoch at_least;  // Copies that end earlier are passed over.
  uint64_t most_bytes = 0;

  CW_FIELDS(table, schema, expiries, purged, keys, at_least, most_bytes)
};

}  // namespace chunkwise
