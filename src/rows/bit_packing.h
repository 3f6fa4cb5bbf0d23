// A denser form of a PackedRows' bytes, for the network. Its arrays go in blocks of 128 numbers,
// each with its own base and width in bits, and as differences where those are smaller, as a
// hand's positions are. That costs far less than sending the bytes that it saves. Pure.
#pragma once

#include "base/packed_rows.h"

namespace chunkwise::rows {

// Throws kInvalidInput if the rows are unsound.
Bytes pack_bits(const Schema& schema, const PackedRows& rows);

// The rows' `bytes` again. Throws kCorrupt.
Bytes unpack_bits(std::string_view dense);

}  // namespace chunkwise::rows
