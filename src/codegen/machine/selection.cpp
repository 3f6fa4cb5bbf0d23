#include "codegen/machine/selection.h"

#include <cstring>
#include <numeric>
#include <utility>

namespace chunkwise::codegen {
namespace {

constexpr int kBlocksWithoutFilter = 15;

using Lanes = uint16_t __attribute__((vector_size(2 * kFilterLanes)));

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

Selection::Selection() {
  std::iota(every_row_.begin(), every_row_.end(), 0);
}

void Selection::begin_block(Frame& frame, size_t rows, bool has_filter) {
  size_ = static_cast<int64_t>(rows);
  frame.selection = every_row_.data();
  frame.filter_groups = has_filter && unfiltered_blocks_-- <= 0 ? size_ / kFilterLanes : 0;
}

int64_t Selection::fill(Frame& frame) {
  const int64_t groups = std::exchange(frame.filter_groups, 0);
  int64_t count = 0;
  Lanes offset{};
  for (int64_t group = 0; group < groups; ++group, offset += kFilterLanes) {
    const uint8_t bits = frame.filter_bits[group];
    const Lanes positions = std::bit_cast<Lanes>(kBits.positions[bits]) + offset;
    std::memcpy(&survivors_[count], &positions, sizeof positions);
    count += kBits.counts[bits];
  }
  for (int64_t row = groups * kFilterLanes; row < size_; ++row)
    survivors_[count++] = row;
  frame.selection = survivors_.data();

  // A stretch's first block passes whole while tables fill; two such blocks in a row are a trend.
  const bool useless = count > size_ - size_ / 16;
  unfiltered_blocks_ = useless && was_useless_ ? kBlocksWithoutFilter : 0;
  was_useless_ = useless;
  return size_ = count;
}

}  // namespace chunkwise::codegen
