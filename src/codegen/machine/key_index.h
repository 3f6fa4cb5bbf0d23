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
  // The keys of groups below this one will not be looked for again.
  void forget_below(uint32_t group);

  // The groups of some calls, with an array of `keys` for each word. It lists the calls whose keys
  // are new as `missing`.
  void find_all(const PickedWords* keys, std::span<uint32_t> groups,
                std::vector<uint16_t>& missing);

 private:
  void allocate(size_t slots);
  void rebuild(size_t slots, uint32_t first_group);
  bool fit_array(std::span<const int64_t> keys);

  KeyIndexState& state_;
  size_t stride_;
  size_t used_ = 0;
  uint32_t first_group_ = 0;
  std::vector<uint64_t> entries_;

  // For keys of one word that lie close together: the groups that find_all() has found, by their
  // distance from the base. Its size is a power of two.
  std::vector<uint32_t> array_;
  uint64_t array_base_ = 0;
  int refits_ = 0;
};

}  // namespace chunkwise::codegen
