// A trial (journal/hash-buckets.md). With CHUNKWISE_BUCKET_TRIAL naming a file, a node also takes
// each large table's real rows through other designs, checks them, and adds their times to the
// file.
#pragma once

#include "base/packed_rows.h"

namespace chunkwise::exchange {

bool has_bucket_trial();
// `batches` are in the order of their pieces.
void run_bucket_trial(const Schema& schema, std::span<const PackedRows> batches);

}  // namespace chunkwise::exchange
