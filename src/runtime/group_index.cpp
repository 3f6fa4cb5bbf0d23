#include "runtime/group_index.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "program/compare.h"

namespace chunkwise {

void GroupIndex::reserve(size_t groups) {
  if (groups * 2 <= slots_.size()) return;
  slots_.assign(std::bit_ceil(std::max<size_t>(groups * 3, 16)), 0);
  const size_t mask = slots_.size() - 1;
  for (uint32_t group = 0; group < size(); ++group) {
    size_t slot = hashes_[group] & mask;
    while (slots_[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots_[slot] = group + 1;
  }
}

template <class Matches, class Add>
uint32_t GroupIndex::find_or_add(uint64_t hash, Matches matches, Add add) {
  if ((size() + 1) * 2 > slots_.size()) reserve(size() + 1);
  const size_t mask = slots_.size() - 1;
  size_t slot = hash & mask;
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    if (matches(slots_[slot] - 1)) return slots_[slot] - 1;
  }
  add();
  hashes_.push_back(hash);
  slots_[slot] = size();
  return size() - 1;
}

uint32_t GroupIndex::insert(std::span<const Value> keys) {
  uint64_t hash = 0;
  for (const Value& key : keys) {
    const auto part = hash_key(key, classes_);
    if (!part) throw CannotFold("a key is NaN, or only CPython can tell its equals");
    hash = std::rotl(hash, 23) * 3 + *part;
  }
  const auto matches = [&](uint32_t group) {
    if (hashes_[group] != hash) return false;
    for (size_t i = 0; i < keys.size(); ++i) {
      if (!same_key(keys_[i].at(group), keys[i], classes_)) return false;
    }
    return true;
  };
  return find_or_add(hash, matches, [&] {
    for (size_t i = 0; i < keys.size(); ++i) {
      keys_[i].push_back(keys[i]);
    }
  });
}

std::vector<uint32_t> GroupIndex::insert_all(const CallTable& table) {
  std::vector<uint32_t> groups(table.size());
  if (groups.empty()) return groups;
  reserve(std::max(size(), groups.size()));

  // Most large tables are keyed by one int.
  if (keys_.size() == 1 && keys_[0].integers() != nullptr && table.keys[0].integers() != nullptr) {
    std::vector<int64_t>& known = *keys_[0].integers();
    for (size_t row = 0; row < groups.size(); ++row) {
      const int64_t key = (*table.keys[0].integers())[row];
      groups[row] = find_or_add(
          hash_integer(key), [&](uint32_t group) { return known[group] == key; },
          [&] { known.push_back(key); });
    }
    return groups;
  }

  std::vector<Value> keys(keys_.size());
  for (size_t row = 0; row < groups.size(); ++row) {
    for (size_t i = 0; i < keys.size(); ++i) {
      keys[i] = table.keys[i].at(row);
    }
    groups[row] = insert(keys);
  }
  return groups;
}

std::vector<ValueColumn> GroupIndex::take_keys() {
  hashes_.clear();
  slots_.clear();
  return std::exchange(keys_, std::vector<ValueColumn>(keys_.size()));
}

}  // namespace chunkwise
