// The storage behind a KeyIndexState. Compiled code probes it, and writes a new key's words into
// the free entry where the probe ends.
#pragma once

#include <span>
#include <vector>

#include "machine/abi.h"

namespace chunkwise::codegen {

class KeyIndex {
 public:
  KeyIndex(KeyIndexState& state, uint32_t words);

  // Takes the entry that compiled code has filled in. Entries may move.
  void commit(uint64_t* entry, uint32_t group);
  void clear();
  // The keys of groups below this one will not be looked for again.
  void forget_below(uint32_t group);

  static constexpr uint32_t kMissing = UINT32_MAX;

  // The groups of some calls or of one, with an array of `keys` for each word.
  void find_all(const PickedWords* keys, std::span<uint32_t> groups) const;
  uint32_t find(const PickedWords* keys, size_t call) const;

 private:
  void allocate(size_t slots);
  void free_used();
  void rebuild(size_t slots, uint32_t first_group);

  KeyIndexState& state_;
  size_t stride_;
  std::vector<uint64_t*> used_;  // Entries, in the order that they were taken.
  uint32_t first_group_ = 0;
  std::vector<uint64_t> entries_;
  std::vector<uint64_t> moving_;
};

}  // namespace chunkwise::codegen
