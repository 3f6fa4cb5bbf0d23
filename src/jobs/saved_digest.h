// The audit record's digest of saved records adds up a digest of each. So it is the same however
// they are ordered and cut into pages, and each node can take its own. Pure.
#pragma once

#include "base/result_part.h"

namespace chunkwise::jobs {

// Throws kInvalidInput.
RecordsDigest digest_records(const Schema& schema, const RecordBatch& records);

void add_to(RecordsDigest& sum, const RecordsDigest& more);

}  // namespace chunkwise::jobs
