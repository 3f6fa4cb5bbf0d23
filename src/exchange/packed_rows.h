// The form in which rows spill: ints and text codes take only the bytes that their range needs.
// Pure.
#pragma once

#include "base/record_batch.h"

namespace chunkwise::exchange {

// Appends `rows` to `out`, whose size is a multiple of eight before and after.
void pack_rows(Bytes& out, RecordBatch rows);

// `bytes` are what one call of pack_rows appended, aligned to eight. They are not checked.
RecordBatch unpack_rows(std::string_view bytes);

}  // namespace chunkwise::exchange
