// The layout of a delta: all that a replica has above its bottom layers, in the columns that jobs
// read, with each record's place among the bottom's rows already found. It lives in shared memory
// and is only ever appended to, so workers read it at any snapshot while the node adds writes.
//
//   header | roots, leaves, rows and text, as they were made | unused | footer | trailer
//
// A leaf is one batch of a scan: some rows of one bottom block, and rows of its own between them. A
// write appends its fields to the leaf's rows, then a new version of the leaf, then a root that
// lists every leaf at its epoch. The footer is a segment's, so a delta is opened, handed to workers
// and planned over as any layer is. It is never stored or sent. These are views; all is
// thread-safe.
#pragma once

#include <atomic>

#include "storage/block_index.h"

namespace chunkwise::delta {

using Offset = uint32_t;  // From the start of the image. 0 is none.

inline constexpr uint32_t kNoLayer = UINT32_MAX;
// In a text's code: the rest is not an entry of the block's dictionary, but of the leaf's own.
inline constexpr uint32_t kOwnEntry = 1U << 31;

struct Text {
  Offset at = 0;
  uint32_t size = 0;
};

// Where a column's arrays are in any leaf's rows, in units of their capacity. The keys are at 0.
struct Arrays {
  uint32_t values = 0;  // Or codes. 0 if the delta lacks the column.
  uint32_t nulls = 0;
  uint32_t entries = 0;  // A Text for each.
  uint32_t words = 0;    // Of decimals, or 0 for one that has none.
};

// Arrays follow.
struct Header {
  std::atomic<Offset> newest_root;
  uint32_t columns = 0;
  uint32_t bottom_layers = 0;  // They come just before it in a view.
  Epoch last_expiry;           // The records that expiries through this one delete are left out.
};

inline const Header& header_of(const Segment& delta) {
  return *reinterpret_cast<const Header*>(delta.image()->bytes().data());
}

// The leaves' offsets follow, in key order.
struct Root {
  Epoch epoch;
  Offset previous = 0;
  uint32_t leaves = 0;
};

// One of a leaf's own rows, and its place in the batch.
struct OwnRow {
  uint16_t row = 0;
  uint16_t to = 0;
};

// Its Moves follow, from `begin` on, and then its OwnRows. Both rise by place.
struct Leaf {
  Text first_key;  // It has the keys from here to the next leaf's.
  uint32_t layer = kNoLayer;
  uint32_t block = 0;
  uint32_t begin = 0;
  Offset rows = 0;
  uint32_t capacity = 0;
  uint32_t records = 0;
  uint32_t moves = 0;
  uint32_t own = 0;
};

// A leaf and its lists, wherever those are.
struct LeafView {
  const char* image = nullptr;
  const Leaf* leaf = nullptr;
  std::span<const Move> moves;
  std::span<const OwnRow> own;

  static LeafView at(const char* image, Offset offset) {
    const auto* leaf = reinterpret_cast<const Leaf*>(image + offset);
    const auto* moves = reinterpret_cast<const Move*>(leaf + 1);
    return {image,
            leaf,
            {moves, leaf->moves},
            {reinterpret_cast<const OwnRow*>(moves + leaf->moves), leaf->own}};
  }

  template <class T>
  const T* array(uint32_t place) const {
    return reinterpret_cast<const T*>(image + leaf->rows + size_t{place} * leaf->capacity);
  }
  std::string_view text(Text text) const { return {image + text.at, text.size}; }
  std::string_view first_key() const { return text(leaf->first_key); }
  std::string_view own_key(OwnRow row) const { return text(array<Text>(0)[row.row]); }
  // Just past its last row of the block.
  uint32_t end() const {
    return leaf->begin + (moves.empty() ? 0 : moves.back().from + moves.back().count);
  }

  // How many of its records are below `key`. `block` is open on its block, if it has one.
  uint32_t rank(BlockIndex& block, std::string_view key) const;
  void read_key(BlockIndex& block, uint32_t place, Bytes& key) const;
  bool has_key_at(BlockIndex& block, uint32_t place, std::string_view key) const;

 private:
  const OwnRow* own_at(uint32_t place) const;
  uint32_t block_row_at(uint32_t place) const;
};

// The last of `leaves` that starts at or below `key`, or else the first.
size_t find_leaf(const char* image, std::span<const Offset> leaves, std::string_view key);

}  // namespace chunkwise::delta
