#include "machine/selection.h"

#include <numeric>

#include "base/probe.h"

namespace chunkwise::codegen {
namespace {

constexpr int kBlocksWithoutFilter = 15;

}  // namespace

Selection::Selection() {
  std::iota(every_row_.begin(), every_row_.end(), 0);
}

std::span<const uint16_t> Selection::narrow(Frame& frame) {
  frame.selection = survivors_.data();
  return {survivors_.data(), RowPicker::best().list(frame.filter_bits, survivors_)};
}

void Selection::note_filtered(size_t passed, size_t rows) {
  // A stretch's first block passes whole while tables fill; two such blocks in a row are a trend.
  const bool useless = passed > rows - rows / 16;
  unfiltered_blocks_ = useless && was_useless_ ? kBlocksWithoutFilter : 0;
  was_useless_ = useless;
  if (passed < rows / 8) CW_PROBE("codegen.sparse_block");
}

}  // namespace chunkwise::codegen
