// Finds between which two cuts each row's key lies, mostly without encoding it. Pure.
#pragma once

#include "base/key.h"

namespace chunkwise::rows {

// A row's hand is the number of cuts at or below its key.
void route(const Schema& schema, const ColumnBatch& rows, std::span<const Key> cuts,
           std::span<uint32_t> hands);

}  // namespace chunkwise::rows
