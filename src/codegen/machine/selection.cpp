#include "codegen/machine/selection.h"

#include <numeric>

#include "base/probe.h"

namespace chunkwise::codegen {
namespace {

constexpr int kBlocksWithoutFilter = 15;

}  // namespace

Selection::Selection() {
  std::iota(every_row_.begin(), every_row_.end(), 0);
}

void Selection::begin_block(Frame& frame, size_t rows, bool has_filter, const RowBits* only) {
  only_ = only;
  passed_ = size_ = static_cast<int64_t>(rows);
  frame.selection = every_row_.data();
  frame.filter_groups = has_filter && unfiltered_blocks_-- <= 0 ? size_ / kFilterLanes : 0;
  if (only == nullptr || frame.filter_groups > 0) return;
  frame.filter_bits = *only;
  narrow(frame);
}

int64_t Selection::narrow(Frame& frame) {
  const int64_t groups = size_ / kFilterLanes;
  frame.filter_bits.clear_from(groups);
  auto count = static_cast<int64_t>(RowPicker::best().list(frame.filter_bits, survivors_));
  for (int64_t row = groups * kFilterLanes; row < size_; ++row)
    survivors_[count++] = row;
  frame.selection = survivors_.data();
  return size_ = count;
}

int64_t Selection::apply_filter(Frame& frame) {
  frame.filter_groups = 0;
  const int64_t rows = size_;
  frame.filter_bits.clear_from(rows / kFilterLanes);
  passed_ = static_cast<int64_t>(frame.filter_bits.count()) + rows % kFilterLanes;
  if (only_ != nullptr) frame.filter_bits &= *only_;
  narrow(frame);
  // A stretch's first block passes whole while tables fill; two such blocks in a row are a trend.
  const bool useless = passed_ > rows - rows / 16;
  unfiltered_blocks_ = useless && was_useless_ ? kBlocksWithoutFilter : 0;
  was_useless_ = useless;
  if (size_ < rows / 8) CW_PROBE("codegen.sparse_block");
  return size_;
}

}  // namespace chunkwise::codegen
