#include "storage/delta_format.h"

#include <algorithm>

namespace chunkwise::delta {

uint32_t LeafView::rank(BlockIndex& block, std::string_view key) const {
  const auto is_below = [&](OwnRow row) { return own_key(row) < key; };
  // Keys rise while a delta is made.
  const auto after =
      own.empty() || is_below(own.back()) ? own.end() : std::ranges::partition_point(own, is_below);
  auto below = static_cast<uint32_t>(after - own.begin());
  if (moves.empty()) return below;
  const uint32_t row = block.lower_bound(leaf->begin, end(), key) - leaf->begin;
  for (const Move& move : moves) {
    if (move.from >= row) break;
    below += std::min(move.count, row - move.from);
  }
  return below;
}

const OwnRow* LeafView::own_at(uint32_t place) const {
  const auto row = std::ranges::lower_bound(own, place, {}, &OwnRow::to);
  return row != own.end() && row->to == place ? &*row : nullptr;
}

uint32_t LeafView::block_row_at(uint32_t place) const {
  const Move& move = *std::prev(std::ranges::upper_bound(moves, place, {}, &Move::to));
  return leaf->begin + move.from + place - move.to;
}

void LeafView::read_key(BlockIndex& block, uint32_t place, Bytes& key) const {
  if (const OwnRow* row = own_at(place)) {
    key = own_key(*row);
  } else {
    block.read_key(block_row_at(place), key);
  }
}

bool LeafView::has_key_at(BlockIndex& block, uint32_t place, std::string_view key) const {
  const OwnRow* row = own_at(place);
  return row != nullptr ? own_key(*row) == key : block.compare(block_row_at(place), key) == 0;
}

size_t find_leaf(const char* image, std::span<const Offset> leaves, std::string_view key) {
  const auto after = std::ranges::partition_point(
      leaves.subspan(1), [&](Offset leaf) { return LeafView::at(image, leaf).first_key() <= key; });
  return after - leaves.begin() - 1;
}

}  // namespace chunkwise::delta
