// A PackedRows' bytes are *chunks*, and then kSlack zeros. A chunk is blocks of narrow rows, a
// zero, and then each text column's entries. Chunks owe nothing to their batch, so batches can be
// joined.
//
// A column has a lane for its None flags, if it may have any, and one for its words or its entries'
// codes. A Decimal has one more, for its places. Entries begin with four times their count plus
// their Coding. If there are any, their size in bytes and a TextWriter's bytes follow.
#pragma once

#include "base/schema.h"

namespace chunkwise::packed {

// What a text column's lane holds.
enum class Coding : uint8_t {
  kCodes,
  kInTurn,    // Nothing: each row has the next entry.
  kApart,     // Nothing: the codes come after the entries, as narrow rows of their own.
  kDecimals,  // Coefficients (decimal_word.h).
};
inline constexpr uint64_t kCodings = 4;

constexpr size_t lanes_of(const Column& column) {
  return (column.nullable ? 2 : 1) + (column.type == ColumnType::kDecimal ? 1 : 0);
}

}  // namespace chunkwise::packed
