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

class GroupIndex {
 public:
  GroupIndex(size_t keys, std::span<const Class> classes) : classes_(classes), keys_(keys) {}

  size_t size() const { return size_; }

  // The group of `keys`, which is size() - 1 if it is new. Throws CannotFold.
  uint32_t insert(std::span<const Value> keys);
  // Likewise for each row of `table`.
  std::vector<uint32_t> insert_all(const CallTable& table);

  // The keys of each group's first call.
  const std::vector<ValueColumn>& keys() const { return keys_; }
  // Leaves the index empty.
  std::vector<ValueColumn> take_keys();

 private:
  template <class Matches, class Add>
  uint32_t find_or_add(uint64_t hash, Matches matches, Add add);
  std::vector<uint32_t> insert_each(const CallTable& table);
  void reserve(size_t groups);
  // The group that has each hash, if any. Its keys may yet differ.
  void find_likely(std::span<const uint64_t> hashes, std::span<uint32_t> groups) const;

  std::span<const Class> classes_;
  std::vector<ValueColumn> keys_;
  size_t size_ = 0;
  // A group plus one, under the low half of its hash; zero is free. The size is a power of two.
  std::vector<uint64_t> slots_;
};

}  // namespace chunkwise
