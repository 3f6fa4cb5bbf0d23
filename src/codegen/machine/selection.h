// Which rows of a block the body runs on: those whose bits a vector loop has set, or all of them.
#pragma once

#include <cstdint>

#include "codegen/abi.h"

namespace chunkwise::codegen {

class Selection {
 public:
  Selection();

  // Selects every row, and asks for the filter unless it has lately passed nearly everything.
  // With `only`, which must last through the block, no other rows will be selected.
  void begin_block(Frame& frame, size_t rows, bool has_filter, const RowBits* only = nullptr);
  // Narrows the selection to the frame's filter_bits and the rows after the last whole group, and
  // returns its size.
  int64_t narrow(Frame& frame);
  // The same for the filter's bits, which also says whether the filter pays.
  int64_t apply_filter(Frame& frame);

  int64_t size() const { return size_; }
  // What it would have been without `only`.
  int64_t passed() const { return passed_; }

 private:
  RowList every_row_{};
  RowList survivors_{};
  int64_t size_ = 0;
  int64_t passed_ = 0;
  const RowBits* only_ = nullptr;
  int64_t unfiltered_blocks_ = 0;
  bool was_useless_ = false;
};

}  // namespace chunkwise::codegen
