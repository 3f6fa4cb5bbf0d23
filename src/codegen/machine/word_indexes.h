// For a dict, set, list or tuple that never changes, and keys that are ints or dates: arrays from
// which compiled code, and its vector loops, find a key with two reads. One thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "codegen/machine/machine.h"

namespace chunkwise::codegen {

// What compiled code reads.
struct WordIndex {
  struct Entry {
    int64_t key = 0;
    Cell value;
  };
  static constexpr uint32_t kAbsent = 0;
  // In a slot: ask find(). As an entry: the one in which find() may put its answer.
  static constexpr uint32_t kAsk = 1;

  const uint32_t* slots = nullptr;  // The numbers of entries.
  Entry* entries = nullptr;
  uint64_t multiplier = kHashMultiplier;
  uint64_t shift = 63;
  uint64_t none = kAsk;  // In place of a slot, for the key None.
};

class WordIndexes {
 public:
  explicit WordIndexes(Machine& machine) : machine_(machine) {}

  // The container must last as long as this does.
  const WordIndex& of(Cell container, Tag key);
  // One that has every key asked for.
  const WordIndex& blank() const { return blank_.index; }
  // The number of the key's entry.
  uint32_t find(const WordIndex& index, Cell container, Cell key);

 private:
  struct Arrays {
    Arrays();
    Arrays(const Arrays&) = delete;

    WordIndex index;
    std::vector<uint32_t> slots;
    std::vector<WordIndex::Entry> entries;
    absl::flat_hash_map<int64_t, uint32_t> crowded;  // The keys that share a slot.
    bool is_whole = false;
  };

  static void fill(Arrays& arrays, Cell container, Tag key);
  static size_t place(Arrays& arrays);

  Machine& machine_;
  Arrays blank_;
  std::map<std::pair<int64_t, Tag>, std::unique_ptr<Arrays>> arrays_;
};

}  // namespace chunkwise::codegen
