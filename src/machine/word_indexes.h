// For a dict, set, list or tuple that never changes, and keys that are ints or dates: a cuckoo
// table, in which compiled code and its vector loops find a key with two reads and no branch. One
// thread.
#pragma once

#include <map>
#include <vector>

#include "machine/machine.h"

namespace chunkwise::codegen {

// What compiled code reads.
struct WordIndex {
  static constexpr int64_t kAbsent = -1;  // In place of a slot.

  // A key is in one of two slots: its product with a multiplier, shifted right. A free slot repeats
  // some other.
  std::array<uint64_t, 2> multipliers = {1, 1};
  uint64_t shift = 63;
  const int64_t* keys = nullptr;
  const int64_t* tags = nullptr;  // Of a dict's values.
  const int64_t* words = nullptr;
  int64_t none = 0;       // The slot of the key None.
  uint64_t is_whole = 0;  // Otherwise find() must be asked.
};

class WordIndexes {
 public:
  explicit WordIndexes(Machine& machine) : machine_(machine) {}

  // The container must last as long as this does.
  const WordIndex& of(Cell container, Tag key);
  // The one that is not whole.
  const WordIndex& blank() const { return blank_.index; }
  // A slot of that one, which has the key's value until the next call.
  int64_t find(Cell container, Cell key);

 private:
  struct Arrays {
    Arrays();
    Arrays(const Arrays&) = delete;

    // False if words do not settle what it holds.
    bool fill(const Machine& machine, Cell container, Tag key);
    void resize(size_t slots, size_t values);

    WordIndex index;
    std::vector<int64_t> keys;
    std::vector<int64_t> tags;
    std::vector<int64_t> words;
  };

  Machine& machine_;
  Arrays blank_;
  std::map<std::pair<int64_t, Tag>, std::unique_ptr<Arrays>> arrays_;  // Null unless whole.
};

}  // namespace chunkwise::codegen
