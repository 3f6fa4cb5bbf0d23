#include "machine/sinks/key_array.h"

#include <algorithm>

#include "base/probe.h"
#include "base/vector_clones.h"
#include "machine/sinks/key_index.h"

namespace chunkwise::codegen {
namespace {

constexpr int kMostBits = 16;
// An array up to this size is worth filling again for each block.
constexpr size_t kSmall = 512;
// Keys that keep leaving the array, such as the leading key, are better off without one.
constexpr int kMostRefits = 8;

// Puts each word's distance from `base` below the bits that its place has so far. Returns all the
// distances' bits.
CW_VECTOR_CLONES uint64_t add_axis(const int64_t* words, size_t count, uint64_t base, int bits,
                                   bool is_first, uint32_t* places) {
  uint64_t all = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t distance = words[i] - base;
    all |= distance;
    places[i] = (is_first ? 0 : places[i] << bits) | static_cast<uint32_t>(distance);
  }
  return all;
}

}  // namespace

void KeyArray::clear() {
  axes_.assign(axes_.size(), {});
  groups_.clear();
  refits_ = 0;
}

void KeyArray::forget() {
  if (groups_.size() > kSmall && ++refits_ > kMostRefits) return;
  std::ranges::fill(groups_, KeyIndex::kMissing);
}

bool KeyArray::place(const PickedWords* keys, size_t count) {
  for (size_t i = 0; i < axes_.size(); ++i) {
    const Axis& axis = axes_[i];
    if (add_axis(keys[i].data(), count, axis.base, axis.bits, i == 0, places_.data()) >>
            axis.bits !=
        0)
      return false;
  }
  return !groups_.empty();
}

bool KeyArray::refit(const PickedWords* keys, size_t count) {
  int total = 0;
  for (size_t i = 0; i < axes_.size(); ++i) {
    Axis& axis = axes_[i];
    const auto [least, greatest] = std::ranges::minmax(std::span(keys[i].data(), count));
    axis.least = std::min(axis.least, least);
    axis.greatest = std::max(axis.greatest, greatest);
    total += axis.bits = std::bit_width(static_cast<uint64_t>(axis.greatest) - axis.least);
  }
  if (total > kMostBits || ++refits_ > kMostRefits) {
    refits_ = kMostRefits + 1;
    return false;
  }
  for (Axis& axis : axes_) {
    const uint64_t spread = static_cast<uint64_t>(axis.greatest) - axis.least;
    // A wide axis is likely to get wider.
    if (spread >= 8 && total < kMostBits) ++axis.bits, ++total;
    axis.base = axis.least - ((uint64_t{1} << axis.bits) - 1 - spread) / 2;
  }
  groups_.assign(size_t{1} << total, KeyIndex::kMissing);
  return place(keys, count);
}

bool KeyArray::find_all(const PickedWords* keys, std::span<uint32_t> groups) {
  const size_t count = groups.size();
  if (refits_ > kMostRefits || !(place(keys, count) || refit(keys, count))) return false;
  CW_PROBE("codegen.keys_in_array");
  const uint32_t* const array = groups_.data();
#pragma unroll 8
  for (size_t i = 0; i < count; ++i)
    groups[i] = array[places_[i]];
  return true;
}

}  // namespace chunkwise::codegen
