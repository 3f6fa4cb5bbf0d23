// Finds records with equal keys, at eight bytes a record. Two keys share a hash by chance about
// once in 4,000 sets of 100 million.
#pragma once

#include "base/record_batch.h"

namespace chunkwise {

// A hash of each record's key, in the records' order. Throws kInvalidInput for a None or NaN key.
std::vector<uint64_t> key_hashes(const Schema& schema, const RecordBatch& records);

}  // namespace chunkwise
