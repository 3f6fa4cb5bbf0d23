// Which rows of a block the body runs on: those whose bits the filter has set, or all of them.
#pragma once

#include <array>
#include <cstdint>

#include "codegen/abi.h"

namespace chunkwise::codegen {

class Selection {
 public:
  Selection();

  // Selects every row, and asks for the filter unless it has lately passed nearly everything.
  void begin_block(Frame& frame, size_t rows, bool has_filter);
  // Narrows the selection to the frame's filter_bits, and returns its size.
  int64_t fill(Frame& frame);

  int64_t size() const { return size_; }

 private:
  std::array<uint16_t, kBlockRows> every_row_{};
  std::array<uint16_t, kBlockRows + kFilterLanes> survivors_{};
  int64_t size_ = 0;
  int64_t unfiltered_blocks_ = 0;
  bool was_useless_ = false;
};

}  // namespace chunkwise::codegen
