// Reads the columns of some packed batches, as if they were one. Not thread-safe.
#pragma once

#include "base/chunk_format.h"
#include "base/packed_rows.h"
#include "base/packed_texts.h"

namespace chunkwise::packed {

// The batches may be anything. All of it throws kInvalidInput if they are unsound.
class RowReader {
 public:
  explicit RowReader(const Schema& schema);

  // Their bytes must stay until the next call.
  void open(std::span<const PackedView> batches);
  uint32_t size() const { return size_; }

  // Whether it is a decimal column, and no batch has text for it.
  bool has_decimal_words(ColumnIndex index) const;

  // These fill size() values. Words are also those of a column that has_decimal_words().
  void read_words(ColumnIndex index, uint64_t* words);
  void read_bools(ColumnIndex index, uint8_t* bools) { read_flags(values_lane(index), bools); }
  void read_nulls(ColumnIndex index, uint8_t* nulls) { read_flags(values_lane(index) - 1, nulls); }

  // In place of the column's own rows, and in their memory. `as_words` makes it a column of ints.
  void read(ColumnIndex index, ColumnData& column, bool as_words = false);

 private:
  struct Block {
    NarrowRows rows;
    uint64_t moved_column = 0;
    uint64_t moved_by = 0;
  };

  struct Chunk {
    size_t end = 0;  // Of its blocks.
    uint32_t rows = 0;
  };

  struct Entries {
    std::string_view bytes;
    uint32_t count = 0;
    Coding coding = Coding::kCodes;
    NarrowRows codes;  // With Coding::kApart, as is the next.
    Lane lane;
  };

  struct Place {
    size_t lane = 0;  // That of its values.
    size_t text = 0;  // Among the text columns.
  };

  size_t values_lane(ColumnIndex index) const { return places_[index].lane; }
  const Lane& lane_at(size_t block, size_t lane) const { return lanes_[block * row_lanes_ + lane]; }
  const Entries& entries_at(size_t chunk, ColumnIndex index) const {
    return entries_[chunk * row_texts_ + places_[index].text];
  }
  void open_chunk(Reader& in, const PackedView& batch, uint64_t most_rows);
  std::span<uint64_t> read_lane(size_t block, size_t lane);
  void read_flags(size_t lane, uint8_t* __restrict flags);
  void read_decimals(size_t block, ColumnIndex index, uint64_t* words);
  void append_decimal_texts(size_t block, ColumnIndex index, ColumnData& column);
  void read_texts(ColumnIndex index, ColumnData& column);

  const Schema& schema_;
  std::vector<Place> places_;  // By column.
  size_t row_lanes_ = 0;
  size_t row_texts_ = 0;
  uint32_t size_ = 0;
  std::vector<Block> blocks_;
  std::vector<Chunk> chunks_;
  std::vector<Lane> lanes_;       // By block and lane.
  std::vector<Entries> entries_;  // By chunk and text column.
  TextReader texts_;
  Unset<uint64_t> numbers_;
  Unset<uint64_t> decimals_;
};

}  // namespace chunkwise::packed
