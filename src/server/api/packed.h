// Records by column, as the API's fast path carries them. docs/guide/http-api.md has the format.
#pragma once

#include "base/error.h"
#include "base/write_batch.h"

namespace chunkwise {

inline constexpr std::string_view kPackedType = "application/x-chunkwise-packed";

struct Operations {
  RecordBatch records;
  Bytes deletes;  // Empty, or a byte for each record.
};

Error too_many_records(size_t limit);

Bytes pack(const Schema& schema, const RecordBatch& records, std::string_view deletes = {});

// How many it claims to have.
uint32_t packed_records(std::string_view bytes);

// Throws kInvalidInput. The buffers are still to be checked, by RecordBatch::validate.
Operations unpack(const Schema& schema, std::string_view bytes);

}  // namespace chunkwise
