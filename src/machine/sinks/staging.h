// Where compiled code puts staged calls (SinkState::staged). Their ticks lie side by side, and so
// do their first cells, and so on. So a sink takes them in with the processor's vectors.
#pragma once

#include <algorithm>
#include <cstddef>

namespace chunkwise::codegen {

// How many calls of so many cells are staged at once, and so how far apart a call's own cells are.
// All stay in the first-level cache, and in different sets of it.
constexpr size_t staged_calls(size_t cells) {
  constexpr size_t kStagedCells = 1024;
  constexpr size_t kCellsInLine = 4;
  const size_t lines = std::max<size_t>(kStagedCells / kCellsInLine / (1 + cells), 8);
  return (lines | 1) * kCellsInLine;
}

}  // namespace chunkwise::codegen
