// Numbers groups in the order of their first calls, telling keys apart as a dict would.
#pragma once

#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

#include "runtime/calls.h"

namespace chunkwise {

// A fold's guard does not hold. The collector adds which sink it was.
struct CannotFold : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// For each row, a hash of its keys that is the same for equal ones. Throws CannotFold.
std::vector<uint64_t> hash_keys(const CallTable& table, std::span<const Class> classes);

// The groups' hashes, for one who keeps their keys. The low bits of a hash must be good.
class GroupSlots {
 public:
  size_t size() const { return hashes_.size(); }

  // Returns the group with this hash that `matches`, or else calls `add` and returns a new one.
  template <class Matches, class Add>
  uint32_t find_or_add(uint64_t hash, const Matches& matches, const Add& add) {
    if ((size() + 1) * 2 > slots_.size()) reserve(size() + 1);
    const size_t mask = slots_.size() - 1;
    size_t slot = hash & mask;
    for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
      const uint32_t group = slots_[slot] - 1;
      if (hashes_[group] == hash && matches(group)) return group;
    }
    add();
    hashes_.push_back(hash);
    slots_[slot] = size();
    return size() - 1;
  }

  void reserve(size_t groups);
  // Only after reserve().
  void prefetch(uint64_t hash) const { __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]); }
  void clear() {
    hashes_.clear();
    slots_.clear();
  }

 private:
  std::vector<uint64_t> hashes_;
  std::vector<uint32_t> slots_;  // A group plus one; zero is free. The size is a power of two.
};

class GroupIndex {
 public:
  GroupIndex(size_t keys, std::span<const Class> classes) : classes_(classes), keys_(keys) {}

  size_t size() const { return slots_.size(); }

  // The group of `keys`, which is size() - 1 if it is new. Throws CannotFold.
  uint32_t insert(std::span<const Value> keys);
  // Likewise for each row of `table`.
  std::vector<uint32_t> insert_all(const CallTable& table);

  // The keys of each group's first call.
  const std::vector<ValueColumn>& keys() const { return keys_; }
  // Leaves the index empty.
  std::vector<ValueColumn> take_keys();

 private:
  std::span<const Class> classes_;
  std::vector<ValueColumn> keys_;
  GroupSlots slots_;
};

}  // namespace chunkwise
