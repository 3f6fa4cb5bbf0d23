// Where a heap's atoms are: interned in a set, or loose in an arena.
#pragma once

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "codegen/machine/objects.h"

namespace chunkwise::codegen {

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

  struct Mark {
    char* next;
    char* end;
    size_t bytes;
    size_t chunks;
  };
  Mark mark() const { return {next_, end_, bytes_, chunks_.size()}; }
  // Takes back what has been given out since.
  void rewind(const Mark& mark) {
    if (mark.chunks == 0) return clear();
    if (mark.chunks < chunks_.size()) chunks_.resize(mark.chunks);
    next_ = mark.next;
    end_ = mark.end;
    bytes_ = mark.bytes;
  }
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

class AtomSet {
 public:
  AtomSet() = default;
  AtomSet(const AtomSet&) = delete;
  ~AtomSet();

  // The one atom with this tag and these bytes, and whether it is new. If there are at most
  // kShortBytes of them, that many must be readable.
  std::pair<Atom&, bool> intern(Tag tag, std::string_view bytes);
  static constexpr size_t kShortBytes = 16;

  // Whether looking an atom up is likely to miss the cache.
  bool is_large() const { return live_.size() > kCachedAtoms; }
  // Fetches what interning these will need, all at once. They are as for intern().
  void prefetch(Tag tag, std::span<const std::string_view> texts) const;
  static constexpr size_t kMostPrefetched = 64;

  // Makes all the atoms so far permanent.
  void keep_for_good();
  // Drops the atoms that are not marked, and returns the size of the others.
  size_t sweep();

 private:
  static constexpr size_t kCachedAtoms = 4096;
  static constexpr size_t kSizeClasses = 16;  // By length, in steps of kShortBytes.

  Atom& add(std::string_view bytes, uint64_t hash, size_t slot);
  char* allocate(size_t length);
  void destroy(Atom* atom);
  void link(Atom& atom);
  void rebuild(size_t slots);

  Arena arena_;
  std::array<char*, kSizeClasses> spare_{};  // Each place starts with the address of the next.
  std::vector<Atom*> live_;
  size_t permanent_ = 0;  // These come first, and stay marked.
  // Open addressing, at most half full. A slot is an address under the top bits of its hash.
  std::vector<uint64_t> slots_ = std::vector<uint64_t>(64);
};

}  // namespace chunkwise::codegen
