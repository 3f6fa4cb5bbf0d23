// The storage behind a KeyIndexState. Compiled code probes it, and writes a new key's words into
// the free entry where the probe ends.
#pragma once

#include <vector>

#include "codegen/abi.h"

namespace chunkwise::codegen {

class KeyIndex {
 public:
  KeyIndex(KeyIndexState& state, uint32_t words);

  // Takes the entry that compiled code has filled in. Entries may move.
  void commit(uint64_t* entry, uint32_t group);
  void clear();

 private:
  void allocate(size_t slots);

  KeyIndexState& state_;
  size_t stride_;
  size_t used_ = 0;
  std::vector<uint64_t> entries_;
};

}  // namespace chunkwise::codegen
