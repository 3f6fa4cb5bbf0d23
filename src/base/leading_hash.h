// The hash by which a scratch table may order its leading key (Column::is_hashed). It is the same
// on every node. No two ints have the same one, but two texts may. Pure.
#pragma once

#include "base/column_batch.h"

namespace chunkwise {

constexpr bool can_be_hashed(ColumnType type) {
  return is_word(type) || type == ColumnType::kStr || type == ColumnType::kBytes;
}

// SplitMix64's finaliser.
constexpr int64_t leading_hash(int64_t word) {
  auto bits = static_cast<uint64_t>(word);
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return static_cast<int64_t>(bits ^ bits >> 31);
}

int64_t leading_hash(std::string_view text);

// Of as many rows as there are `hashes`.
void find_leading_hashes(ColumnType type, const ColumnView& column, std::span<int64_t> hashes);

}  // namespace chunkwise
