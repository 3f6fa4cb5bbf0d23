// The layout of a delta: where each of a replica's records goes in a scan, with a copy of those
// that are scattered among others, in the columns that jobs read. The rest are read from its
// *base*: the bottom layers, and any above them that have solid blocks (held_layer.h). It lives in
// shared memory and is only ever appended to, so workers read it at any snapshot while the node
// adds writes.
//
//   head | roots, leaves, rows and text, as they were made | unused | footer | trailer
//
// A leaf is one batch of a scan: some rows of one block of the base, and rows of its own between
// them. A write appends its fields to the leaf's rows, then a new version of the leaf, then a root
// that lists every leaf at its epoch. The footer is a segment's, so a delta is opened, handed to
// workers and planned over as any layer is. It is never stored or sent.
//
// Each root, leaf and text has a checksum, and a leaf has one for each column of its rows. What
// reads them throws kCorrupt. These are views; all is thread-safe.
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
  uint32_t checksum = 0;
};

struct Head {
  std::atomic<Offset> newest_root;
};

// The leaves' offsets follow, in key order.
struct Root {
  uint32_t checksum = 0;  // Of its other fields.
  uint32_t leaves_checksum = 0;
  Epoch epoch;
  Offset previous = 0;
  uint32_t leaves = 0;
};

// One of a leaf's own rows, and its place in the batch.
struct OwnRow {
  uint16_t row = 0;
  uint16_t to = 0;
};

// Its Moves follow, from `begin` on, then its OwnRows, and then each column's checksum. The first
// two rise by place.
struct Leaf {
  uint32_t checksum = 0;  // Of the rest of it, with all that follows.
  Text first_key;         // It has the keys from here to the next leaf's.
  uint32_t layer = kNoLayer;
  uint32_t block = 0;
  uint32_t begin = 0;
  Offset rows = 0;  // An array of their keys, and then those of each DeltaColumn.
  uint32_t capacity = 0;
  uint32_t used = 0;  // Of the capacity, with rows that later writes have replaced.
  uint32_t records = 0;
  uint32_t moves = 0;
  uint32_t own = 0;
  uint32_t columns = 0;

  size_t bytes() const {
    return sizeof(Leaf) + moves * sizeof(Move) + own * sizeof(OwnRow) + columns * sizeof(uint32_t);
  }
};

uint32_t checksum_of(std::string_view bytes);
// Of a Root or a Leaf that takes this many bytes.
uint32_t checksum_of_rest(const void* start, size_t bytes);

std::string_view text_at(std::string_view image, Text text);
std::string_view first_key_at(std::string_view image, Offset leaf);
// `newest` is an epoch at which the delta is known to have a root.
std::span<const Offset> leaves_at(std::string_view image, Epoch snapshot, Epoch newest);

// A leaf and its lists, wherever those are.
struct LeafView {
  std::string_view image;
  const Leaf* leaf = nullptr;
  std::span<const Move> moves;
  std::span<const OwnRow> own;
  std::span<const uint32_t> checksums;

  static LeafView at(std::string_view image, Offset offset);
  // Only for prefetching.
  static LeafView unchecked(std::string_view image, Offset offset);

  // A column's checksum is the exclusive or of those of short slices of its arrays, so adding rows
  // changes it without a look at the others. This is the part from the slices of row `begin` on.
  uint32_t checksum_of_rows(const DeltaColumn& column, uint32_t begin, uint32_t end) const;
  // Call it before using the column's arrays.
  void check(const DeltaColumn& column) const;

  template <class T>
  const T* array(uint32_t place) const {
    return reinterpret_cast<const T*>(image.data() + leaf->rows + size_t{place} * leaf->capacity);
  }
  std::string_view text(Text text) const { return text_at(image, text); }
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
size_t find_leaf(std::string_view image, std::span<const Offset> leaves, std::string_view key);

}  // namespace chunkwise::delta
