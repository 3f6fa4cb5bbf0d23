// The storage behind a KeyIndexState. Compiled code probes it, and writes a new key's words into
// the free entry where the probe ends.
#pragma once

#include <span>
#include <vector>

#include "codegen/abi.h"

namespace chunkwise::codegen {

class KeyIndex {
 public:
  KeyIndex(KeyIndexState& state, uint32_t words);

  // Takes the entry that compiled code has filled in. Entries may move.
  void commit(uint64_t* entry, uint32_t group);
  void clear();

  // The group of each row, whose words are in `keys`. It marks the rows with new keys as `missing`.
  void find_all(const int64_t* const* keys, std::span<const uint16_t> rows, uint32_t* groups,
                RowBits& missing) const;

 private:
  void allocate(size_t slots);

  KeyIndexState& state_;
  size_t stride_;
  size_t used_ = 0;
  std::vector<uint64_t> entries_;
};

}  // namespace chunkwise::codegen
