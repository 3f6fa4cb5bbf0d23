// Lays one sink's calls out as the rows of an output, a column at a time. Pure.
#pragma once

#include <map>
#include <optional>

#include "runtime/outputs.h"

namespace chunkwise {

// Rows that are only packed may have Decimals as words in columns of ints.
enum class RowUse : uint8_t { kRead, kPacked };

// A call's keys, then its operands.
const ValueColumn& argument_of(const CallTable& calls, size_t index);

// None if a call does not fit its columns. Adds what the boxes hold to `boxes`. Throws FoldFailed.
std::optional<RecordBatch> make_rows(const Program& program, const Output& output,
                                     const CallTable& calls, std::map<ColumnIndex, Type>& boxes,
                                     RowUse use);

}  // namespace chunkwise
