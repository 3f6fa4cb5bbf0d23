// Reads a lane of narrow rows (narrow_rows.h) eight rows at a time, on processors that can move any
// byte of a vector to any place. Pure.
#pragma once

#include "base/narrow_rows.h"

namespace chunkwise::packed {

// Gives the lane's counts, with their differences added up. False, with nothing read, if the rows
// are too wide or this processor cannot.
bool read_with_vectors(const NarrowRows& rows, const Lane& lane, uint64_t* numbers);

}  // namespace chunkwise::packed
