// An index of overlapping chunks, as a tree in which the parts of each entry tile it exactly.
// The chunks are hints: they may be stale, repeated or missing, and the tree still tiles all keys.
// Immutable, so any thread may read it.
#pragma once

#include <span>
#include <vector>

#include "catalog/chunk.h"

namespace chunkwise::catalog {

class Catalog {
 public:
  // Names a set of holders. Few distinct sets exist, so the planner balances sets, not chunks.
  using Group = uint32_t;
  static constexpr Group kNobody = 0;

  struct Entry {
    KeyInterval keys;
    double cost = 0;      // Of reading it as one chunk.
    double cheapest = 0;  // Of the cheapest cover of it, which may be made of its parts.
    Group group = kNobody;
    uint32_t first_part = 0;
    uint32_t part_count = 0;
    ChunkSize size = ChunkSize::kSpan;
    uint32_t chunks = 1;     // How many chunks of that size it stands for.
    bool mixed = false;      // Some part of it has other holders.
    bool synthetic = false;  // A run of neighbours, which the catalog joined by itself.
  };

  explicit Catalog(std::vector<Chunk> chunks);

  const Entry& root() const { return entries_.back(); }
  std::span<const Entry> parts(const Entry& entry) const {
    return std::span(entries_).subspan(entry.first_part, entry.part_count);
  }
  const Holders& holders(Group group) const { return groups_[group]; }
  size_t holder_count() const { return holder_count_; }

 private:
  class Builder;

  std::vector<Entry> entries_;
  std::vector<Holders> groups_;
  size_t holder_count_ = 0;
};

}  // namespace chunkwise::catalog
