// Copies packed rows to the hands that they were routed to, without unpacking them. It reads each
// column once from end to end, and writes each number straight to its last place. Pure.
#pragma once

#include <vector>

#include "base/packed_rows.h"

namespace chunkwise::rows {

// `routes` have a hand below `hands` for each of the batches' rows in turn. Each hand has its rows
// in that order, and one with none has no bytes. Throws kInvalidInput if a batch is unsound.
std::vector<PackedRows> scatter(const Schema& schema, std::span<const PackedRows> batches,
                                std::span<const uint32_t> routes, size_t hands, bool with_samples);

}  // namespace chunkwise::rows
