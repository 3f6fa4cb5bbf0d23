// Chooses an encoding for one column of one block, and writes it. Thread-safe.
#pragma once

#include "storage/segment_format.h"

namespace chunkwise {

// Appends the column block to `out`, and describes it; its offset is from the start of `out`.
ColumnBlock encode_column(Bytes& out, const Column& column, const ColumnView& view, size_t records,
                          bool compress);

// The same for a column of the key, which is left so that a search can read any row in place.
ColumnBlock encode_key_column(Bytes& out, const Column& column, const ColumnView& view,
                              size_t records);

}  // namespace chunkwise
