#include "storage/delta_format.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"

namespace chunkwise::delta {
namespace {

void require(bool condition, std::string_view part) {
  if (!condition) throw Error(ErrorCode::kCorrupt, "a delta is damaged in {}", part);
}

const Root& root_at(std::string_view image, Offset offset) {
  require(offset != 0 && offset % alignof(Root) == 0 && offset + sizeof(Root) <= image.size(),
          "a root's place");
  const auto* root = reinterpret_cast<const Root*>(image.data() + offset);
  require(checksum_of_rest(root, sizeof(Root)) == root->checksum, "a root");
  return *root;
}

}  // namespace

uint32_t checksum_of(std::string_view bytes) {
  return static_cast<uint32_t>(checksum(bytes));
}

uint32_t checksum_of_rest(const void* start, size_t bytes) {
  return checksum_of(
      std::string_view(static_cast<const char*>(start), bytes).substr(sizeof(uint32_t)));
}

std::string_view text_at(std::string_view image, Text text) {
  require(size_t{text.at} + text.size <= image.size(), "a text's place");
  const std::string_view bytes(image.data() + text.at, text.size);
  require(checksum_of(bytes) == text.checksum, "a text");
  return bytes;
}

std::string_view first_key_at(std::string_view image, Offset leaf) {
  return text_at(image, reinterpret_cast<const Leaf*>(image.data() + leaf)->first_key);
}

std::span<const Offset> leaves_at(std::string_view image, Epoch snapshot, Epoch newest) {
  const auto& head = *reinterpret_cast<const Head*>(image.data());
  const Root* root = &root_at(image, head.newest_root.load(std::memory_order_acquire));
  require(root->epoch >= newest, "its head");
  while (root->epoch > snapshot) {
    root = &root_at(image, root->previous);
  }
  const std::span leaves(reinterpret_cast<const Offset*>(root + 1), root->leaves);
  const std::string_view bytes(reinterpret_cast<const char*>(root + 1), leaves.size_bytes());
  require(checksum_of(bytes) == root->leaves_checksum, "a list of leaves");
  return leaves;
}

LeafView LeafView::unchecked(std::string_view image, Offset offset) {
  const auto* leaf = reinterpret_cast<const Leaf*>(image.data() + offset);
  const auto* moves = reinterpret_cast<const Move*>(leaf + 1);
  const auto* own = reinterpret_cast<const OwnRow*>(moves + leaf->moves);
  const auto* checksums = reinterpret_cast<const uint32_t*>(own + leaf->own);
  return {image, leaf, {moves, leaf->moves}, {own, leaf->own}, {checksums, leaf->columns}};
}

LeafView LeafView::at(std::string_view image, Offset offset) {
  const auto* leaf = reinterpret_cast<const Leaf*>(image.data() + offset);
  const size_t bytes = leaf->bytes();
  require(offset + bytes <= image.size() && checksum_of_rest(leaf, bytes) == leaf->checksum,
          "a leaf");
  return unchecked(image, offset);
}

uint32_t LeafView::checksum_of_rows(const DeltaColumn& column, uint32_t begin, uint32_t end) const {
  constexpr size_t kSliceBytes = 128;
  uint64_t sum = 0;
  const auto add = [&](uint32_t place, size_t width) {
    if (place == 0) return;
    const std::string_view bytes(array<char>(place), end * width);
    for (size_t at = begin * width / kSliceBytes * kSliceBytes; at < bytes.size();
         at += kSliceBytes) {
      sum ^= checksum(bytes.substr(at, kSliceBytes), uint64_t{place} << 32 | at);
    }
  };
  add(column.values, column.value_bytes);
  add(column.nulls, 1);
  add(column.words, sizeof(int64_t));
  return static_cast<uint32_t>(sum);
}

void LeafView::check(const DeltaColumn& column) const {
  require(checksum_of_rows(column, 0, leaf->used) == checksums[column.number], "a leaf's rows");
}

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

size_t find_leaf(std::string_view image, std::span<const Offset> leaves, std::string_view key) {
  const auto after = std::ranges::partition_point(
      leaves.subspan(1), [&](Offset leaf) { return first_key_at(image, leaf) <= key; });
  return after - leaves.begin() - 1;
}

}  // namespace chunkwise::delta
