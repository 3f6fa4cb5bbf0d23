// Where a heap's atoms are: interned in a set, or loose in an arena.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "codegen/machine/objects.h"

namespace chunkwise::codegen {

class AtomSet {
 public:
  AtomSet() = default;
  AtomSet(const AtomSet&) = delete;
  ~AtomSet();

  // The one atom with this tag and these bytes, and whether it is new.
  std::pair<Atom&, bool> intern(Tag tag, std::string_view bytes);
  // Makes all the atoms so far permanent.
  void keep_for_good();
  // Drops the atoms that are not marked, and returns the size of the others.
  size_t sweep();

 private:
  void link(Atom& atom);
  void rebuild(size_t slots);

  std::vector<Atom*> live_;
  size_t permanent_ = 0;  // These come first, and stay marked.
  // Open addressing, at most half full. A slot is an address under the top bits of its hash.
  std::vector<uint64_t> slots_ = std::vector<uint64_t>(64);
};

// Memory that is given out in a row, and taken back all at once.
class Arena {
 public:
  // Null if the current chunk has no room. At least kTextPadding more bytes may be touched.
  char* take(size_t bytes) {
    bytes = (bytes + alignof(Atom) - 1) & -alignof(Atom);
    return bytes <= static_cast<size_t>(end_ - next_) ? std::exchange(next_, next_ + bytes)
                                                      : nullptr;
  }
  void add_chunk(size_t least_bytes);
  void clear();
  size_t bytes() const { return bytes_; }

  // It stays in the second-level cache.
  static constexpr size_t kChunkBytes = size_t{64} << 10;

 private:
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): a chunk is not zeroed.
  std::vector<std::unique_ptr<char[]>> chunks_;
  char* next_ = nullptr;
  char* end_ = nullptr;
  size_t bytes_ = 0;
};

}  // namespace chunkwise::codegen
