// Reads one column of a few rows of a block, touching and checking only the slices that hold them
// (slice_sums.h). Not thread-safe.
#pragma once

#include "storage/column_reader.h"

namespace chunkwise {

class FewRowsReader {
 public:
  // The batch's rows are those that the moves bring from the block, among others.
  struct Request {
    const Segment& segment;
    size_t block = 0;
    ColumnIndex index = 0;
    std::span<const Move> moves;
    uint32_t first_row = 0;    // What their `from` counts from.
    uint32_t first_place = 0;  // The `to` of the batch's first row.
    size_t batch_size = 0;
    bool decimal_words = false;  // Whether they are allowed.
  };

  // The other rows of the view mean nothing, and it is valid until the next call. None if the block
  // must be read whole, or that would cost little more. Throws kCorrupt.
  std::optional<ColumnView> read(const Request& request, std::span<const uint16_t> rows,
                                 const Column& column);
  // After that gave none, and `reader` has opened the block: it may then serve the next time.
  void learn_from(const Request& request, const ColumnReader& reader) const;

 private:
  static bool suits(const Request& request, size_t rows, const Column& column);
  bool find_in_block(const Request& request, std::span<const uint16_t> rows);
  void want(const void* begin, size_t size);
  void check_wanted(const Request& request);
  template <class T>
  const T* place(const PackedArray& array, const Request& request, std::vector<T>& out);
  void copy_entries(const ColumnParts& parts, const Request& request, ColumnView& view);

  std::vector<SingleMove> rows_;  // From the block to the batch.
  bool lacks_sums_ = false;
  const char* bytes_ = nullptr;  // Of the column block.
  std::span<const uint32_t> sums_;
  std::vector<bool> is_wanted_;  // By slice.
  std::vector<uint32_t> unchecked_;

  std::vector<int64_t> words_;
  std::vector<uint32_t> codes_;
  std::vector<uint8_t> bools_;
  std::vector<uint8_t> nulls_;
  std::vector<uint32_t> offsets_;
  Bytes text_;
};

}  // namespace chunkwise
