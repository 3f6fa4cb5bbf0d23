// A *sketch* is a few words of a row's leading key: the start of its hash, all of an int, or the
// start of its bytes. A run has those of a few rows (RowRun::hashes). Pure.
#pragma once

#include "base/key.h"
#include "base/record_batch.h"

namespace chunkwise {

// Zero if such a key has none.
size_t words_in_sketch(const Column& leading);

void append_sketch(std::vector<uint32_t>& out, const Column& leading, const Field& field);
// Those of a few of the rows, which have all of the columns.
void append_sketches(std::vector<uint32_t>& out, const Schema& schema, const RecordBatch& rows);

// About the least key with that sketch. An int is first moved by `distance`.
Key key_of_sketch(const Column& leading, std::span<const uint32_t> sketch, int64_t distance);

}  // namespace chunkwise
