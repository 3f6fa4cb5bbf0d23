// What scans have worked out about the blocks of one segment, by digest. Thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

namespace chunkwise {

template <class T>
class BlockCache {
 public:
  using Ptr = std::shared_ptr<const T>;

  // It keeps the `most` latest used of each kind for each block.
  BlockCache(size_t blocks, size_t most) : blocks_(blocks), most_(most) {}

  // Null if it is not here.
  Ptr find(size_t block, uint64_t name) {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find(blocks_[block], name, &Entry::name);
    if (found == blocks_[block].end()) return nullptr;
    found->used = ++clock_;
    return found->value;
  }

  // It replaces any of that name.
  void keep(size_t block, uint64_t name, uint32_t kind, Ptr value) {
    const std::scoped_lock lock(mutex_);
    std::vector<Entry>& entries = blocks_[block];
    std::erase_if(entries, [&](const Entry& other) { return other.name == name; });
    Entry entry{name, kind, ++clock_, std::move(value)};
    if (std::cmp_less(std::ranges::count(entries, kind, &Entry::kind), most_)) {
      entries.push_back(std::move(entry));
      return;
    }
    const auto staleness = [&](const Entry& other) {
      return other.kind == kind ? clock_ - other.used : 0;
    };
    *std::ranges::max_element(entries, {}, staleness) = std::move(entry);
  }

  // For a scan that is in `block` and goes on. It has pushed all of this out of the processor's
  // caches since it was last here, so each step of the way is asked for a block earlier.
  void prefetch_after(size_t block) {
    const std::scoped_lock lock(mutex_);
    if (block + 4 < blocks_.size()) __builtin_prefetch(&blocks_[block + 4]);
    if (block + 3 < blocks_.size()) {
      for (const Entry& entry : blocks_[block + 3])
        __builtin_prefetch(&entry);
    }
    if (const T* likely = latest(block + 2)) likely->prefetch_self();
    if (const T* likely = latest(block + 1)) likely->prefetch_contents();
  }

 private:
  struct Entry {
    uint64_t name = 0;
    uint32_t kind = 0;
    uint32_t used = 0;
    Ptr value;
  };

  const T* latest(size_t block) const {
    if (block >= blocks_.size() || blocks_[block].empty()) return nullptr;
    return std::ranges::max_element(blocks_[block], {}, &Entry::used)->value.get();
  }

  std::mutex mutex_;
  std::vector<std::vector<Entry>> blocks_;
  size_t most_;
  uint32_t clock_ = 0;
};

}  // namespace chunkwise
