// A window over a hot key's records makes a carry of many thousand items, and every link has two.
// Between pieces such a deque travels *sealed*: as compressed bytes, which merges and the driver
// only compare and pass on.
#pragma once

#include <vector>

#include "program/value.h"

namespace chunkwise {

// Both leave alone what is so already. Unsealing throws kCorrupt.
std::vector<Value> seal(std::vector<Value> carry);
std::vector<Value> unseal(std::vector<Value> carry);

}  // namespace chunkwise
