// A window over a hot key's records makes a carry of many thousand items, and every link has two.
// Between pieces such a deque travels *sealed*: as compressed bytes, which merges and the driver
// only compare and pass on.
#pragma once

#include <span>
#include <vector>

#include "program/value.h"

namespace chunkwise {

// Both leave alone what is so already. Unsealing throws kCorrupt.
std::vector<Value> seal(std::vector<Value> carry);
std::vector<Value> unseal(std::vector<Value> carry);

// The items in the longest container of a sealed carry; zero if none is long.
uint64_t window_in(std::span<const Value> carry);

// Sealed carries that differ in this are not the same.
uint64_t digest_of(const std::vector<Value>& carry);

}  // namespace chunkwise
