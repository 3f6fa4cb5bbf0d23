// The storage behind a MemoState: what one place in the code has given for the keys that it has
// seen. It is direct-mapped. Compiled code probes it, and the machine fills it.
#pragma once

#include <span>
#include <vector>

#include "machine/abi.h"
#include "machine/heap.h"

namespace chunkwise::codegen {

class MemoTable {
 public:
  MemoTable(MemoState& state, size_t keys);

  // Asked on each miss. Only keys that have lately missed before are worth their room.
  bool admits(std::span<const Cell> keys);
  // None of them may be loose.
  void store(std::span<const Cell> keys, Cell result);
  void mark(Heap& heap) const { heap.mark(cells_); }

 private:
  void allocate(int bits);
  void place(std::span<const Cell> keys, Cell result);

  MemoState& state_;
  size_t stride_;
  int bits_ = 0;
  size_t stores_ = 0;             // Since it last grew.
  std::vector<uint16_t> missed_;  // Parts of the hashes of keys.
  std::vector<Cell> cells_;
};

}  // namespace chunkwise::codegen
