#include "codegen/machine/selection.h"

#include <cstring>
#include <numeric>

#include "base/probe.h"

namespace chunkwise::codegen {
namespace {

constexpr int kBlocksWithoutFilter = 15;

using GroupRows = uint16_t __attribute__((vector_size(2 * kFilterLanes)));

// For each byte, which of its bits are set.
struct BitPositions {
  std::array<std::array<uint16_t, kFilterLanes>, 256> positions{};
  std::array<uint8_t, 256> counts{};

  constexpr BitPositions() {
    for (size_t byte = 0; byte < counts.size(); ++byte) {
      for (uint16_t bit = 0; bit < kFilterLanes; ++bit) {
        if ((byte >> bit & 1) != 0) positions[byte][counts[byte]++] = bit;
      }
    }
  }
};

constexpr BitPositions kBits;

}  // namespace

size_t list_rows(const RowBits& bits, size_t groups, RowList& rows) {
  size_t count = 0;
  GroupRows offset{};
  for (size_t group = 0; group < groups; ++group, offset += kFilterLanes) {
    const uint8_t byte = bits.group(group);
    const GroupRows positions = std::bit_cast<GroupRows>(kBits.positions[byte]) + offset;
    std::memcpy(&rows[count], &positions, sizeof positions);
    count += kBits.counts[byte];
  }
  return count;
}

Selection::Selection() {
  std::iota(every_row_.begin(), every_row_.end(), 0);
}

void Selection::begin_block(Frame& frame, size_t rows, bool has_filter) {
  size_ = static_cast<int64_t>(rows);
  frame.selection = every_row_.data();
  frame.filter_groups = has_filter && unfiltered_blocks_-- <= 0 ? size_ / kFilterLanes : 0;
}

int64_t Selection::narrow(Frame& frame) {
  const int64_t groups = size_ / kFilterLanes;
  auto count = static_cast<int64_t>(list_rows(frame.filter_bits, groups, survivors_));
  for (int64_t row = groups * kFilterLanes; row < size_; ++row)
    survivors_[count++] = row;
  frame.selection = survivors_.data();
  return size_ = count;
}

int64_t Selection::apply_filter(Frame& frame) {
  frame.filter_groups = 0;
  const int64_t rows = size_;
  // A stretch's first block passes whole while tables fill; two such blocks in a row are a trend.
  const bool useless = narrow(frame) > rows - rows / 16;
  unfiltered_blocks_ = useless && was_useless_ ? kBlocksWithoutFilter : 0;
  was_useless_ = useless;
  if (size_ < rows / 8) CW_PROBE("codegen.sparse_block");
  return size_;
}

}  // namespace chunkwise::codegen
