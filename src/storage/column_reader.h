// Decodes one column of one block at a time, reusing its buffers. Not thread-safe.
#pragma once

#include "storage/packed_array.h"
#include "storage/segment.h"

namespace chunkwise {

// The parts of a column block, in place.
struct ColumnParts {
  PackedArray values;
  PackedArray nulls;
  const uint32_t* offsets = nullptr;
  const char* text = nullptr;  // Perhaps compressed.

  ColumnParts() = default;
  ColumnParts(const char* bytes, const ColumnBlock& block, size_t records);

  // The size that the block's description implies.
  static uint64_t size_of(const ColumnBlock& block, size_t records);
};

class ColumnReader {
 public:
  // A column that was added after the segment was written reads as None. Throws kCorrupt.
  void open(const Segment& segment, size_t block, ColumnIndex index, const Column& column);

  // Valid until the next call; the dictionary is valid until another block is opened.
  ColumnView read(size_t begin, size_t end);

  // See Scratch.
  void keep_small() {
    for (Scratch* each : {&values_, &nulls_, &offsets_, &text_}) {
      each->keep_small();
    }
  }

  // As they are stored.
  const ColumnParts& parts() const { return parts_; }

  bool has_decimal_words() const { return decimal_words_; }
  // If it has them.
  ColumnView read_decimal_words(size_t begin, size_t end);

  bool sorted_dictionary() const { return block_->sorted_dictionary; }

 private:
  void read_ahead(const Segment& segment, size_t block, ColumnIndex index);
  void decompress(const ColumnBlock& block);

  void write_decimals();

  const ColumnBlock* block_ = nullptr;
  const char* last_end_ = nullptr;   // Of the last block's bytes.
  const char* asked_end_ = nullptr;  // Of those that the disk has been asked for.
  size_t value_width_ = 0;
  size_t records_ = 0;
  bool nullable_ = false;
  bool decimal_words_ = false;
  bool decimals_written_ = false;  // As text, an entry for each row.
  ColumnParts parts_;
  Scratch values_;
  Scratch nulls_;
  Scratch offsets_;
  Scratch text_;
};

}  // namespace chunkwise
