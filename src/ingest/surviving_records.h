// What some writes make of keys whose earlier records are lost.
#pragma once

#include "ingest/delivery.h"

namespace chunkwise {

struct SalvageCounts {
  uint64_t records = 0;
  uint64_t deletes = 0;
  uint64_t outdated = 0;     // Records that a later, lost write may have replaced or deleted.
  uint64_t beside_load = 0;  // Those of them that were written while a lost load was under way.
  uint64_t updates = 0;      // Of records that are lost.
};

struct Survivors {
  ChunkBatches batches;
  SalvageCounts counts;
};

// `writes` are in commit order: slices of the table's batches, and the chunks that are lost, by
// name. Each record of the result is its key's newest, and each delete its key's last change that
// is known. It names no key that was deleted before the table's last purge.
Survivors surviving_records(const TableInfo& table, std::span<const DeliveredWrite> writes);

}  // namespace chunkwise
