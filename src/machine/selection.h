// Which rows of a block the body runs on: those whose bits a vector loop has set, or all of them.
#pragma once

#include <cstdint>
#include <span>

#include "machine/abi.h"

namespace chunkwise::codegen {

class Selection {
 public:
  Selection();

  void select_all(Frame& frame) const { frame.selection = every_row_.data(); }
  // Selects the rows of the frame's filter_bits.
  std::span<const uint16_t> narrow(Frame& frame);

  // Asked once for each block: false while the filter has lately passed nearly everything.
  bool wants_filter() { return unfiltered_blocks_-- <= 0; }
  void note_filtered(size_t passed, size_t rows);

 private:
  RowList every_row_{};
  RowList survivors_{};
  int64_t unfiltered_blocks_ = 0;
  bool was_useless_ = false;
};

}  // namespace chunkwise::codegen
