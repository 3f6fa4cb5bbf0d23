// Where a heap's atoms are: interned in a set, or loose in an arena.
#pragma once

#include <array>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "machine/blocks.h"
#include "machine/objects.h"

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
    if (mark.next == next_) return;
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
  explicit AtomSet(Blocks& blocks) : blocks_(blocks) {}
  AtomSet(const AtomSet&) = delete;

  // The one atom with this tag and these bytes. If there are at most kShortBytes of them, that many
  // must be readable.
  Atom& intern(Tag tag, std::string_view bytes);
  static constexpr size_t kShortBytes = 16;
  // A hint that intern() will soon be given these bytes, which need no padding.
  void prefetch(std::string_view bytes) const;
  // Interns some entries of a dictionary, which then wait for the cache together.
  void intern_all(Tag tag, const char* text, const uint32_t* offsets,
                  std::span<const uint32_t> codes, int64_t* words);
  // The size of the atoms that have been made since this was last asked.
  size_t take_added_bytes() { return std::exchange(added_bytes_, 0); }
  // Gives an interned atom its `value`.
  void remember(Atom& atom, Value value) const;

  // These go just before their namesakes in Blocks. sweep() returns the size of the set itself.
  void keep_for_good() { permanent_ = live_.size(); }
  size_t sweep();

 private:
  struct Live {
    Atom* atom;
    uint64_t hash;
  };

  Atom& find_or_add(Tag tag, std::string_view bytes, uint64_t hash);
  Atom& add(Tag tag, std::string_view bytes, uint64_t hash, size_t slot);
  void rebuild(size_t slots);

  Blocks& blocks_;
  std::vector<Live> live_;
  size_t permanent_ = 0;  // These come first.
  size_t added_bytes_ = 0;
  std::vector<Atom*> long_;  // Those whose bytes are in a buffer.
  mutable std::vector<std::pair<const Atom*, std::unique_ptr<Value>>> values_;
  // Open addressing, at most half full. A slot is an address under the top bits of its hash.
  std::vector<uint64_t> slots_ = std::vector<uint64_t>(1024);
};

}  // namespace chunkwise::codegen
