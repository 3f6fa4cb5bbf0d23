#include "codegen/machine/key_index.h"

#include <algorithm>
#include <bit>

#include "base/probe.h"
#include "base/vector_clones.h"

namespace chunkwise::codegen {
namespace {

constexpr uint32_t kMissing = UINT32_MAX;
constexpr size_t kLeastSlots = 256;
constexpr size_t kMostToSort = 10'000;
constexpr size_t kLeastForgotten = 1024;
constexpr size_t kLongestArray = 1 << 16;
// Keys that keep leaving the array, such as the leading key, are better off without one.
constexpr int kMostRefits = 6;

// A second probe is a mispredicted branch, so tables are sparse until the cache matters more.
size_t slots_for(size_t keys) {
  return std::bit_ceil(std::max({kLeastSlots, std::min<size_t>(32 * keys, 8192),
                                 std::min<size_t>(4 * keys, 32768), 2 * keys}));
}

// `Words` is their number, as a constant for the usual ones.
template <class Words>
[[gnu::always_inline]] inline uint32_t probe(KeyIndexState index, Words words,
                                             const PickedWords* keys, size_t position) {
  const auto entry_at = [&](size_t slot) { return index.entries + slot * (1 + words); };
  const auto holds_key = [&](const uint64_t* entry) {
    uint64_t difference = 0;
    for (size_t i = 0; i < words; ++i)
      difference |= entry[1 + i] ^ keys[i][position];
    return difference == 0;
  };
  uint64_t hash = 0;
  for (size_t i = 0; i < words; ++i)
    hash = (hash + keys[i][position]) * kHashMultiplier;
  size_t slot = hash >> index.shift;
  // A free entry may seem to hold the key, and then rightly gives kMissing.
  while (!holds_key(entry_at(slot)) && *entry_at(slot) != 0) [[unlikely]]
    slot = (slot + 1) & index.mask;
  return static_cast<uint32_t>(*entry_at(slot)) - 1;
}

template <class Words>
[[gnu::always_inline]] inline void probe_all(KeyIndexState index, Words words,
                                             const PickedWords* keys, size_t count,
                                             uint32_t* __restrict groups) {
#pragma unroll 4
  for (size_t position = 0; position < count; ++position)
    groups[position] = probe(index, words, keys, position);
}

template <size_t kCount>
constexpr std::integral_constant<size_t, kCount> kWords;

CW_VECTOR_CLONES void find_all_in(const KeyIndexState& index, size_t words, const PickedWords* keys,
                                  size_t count, uint32_t* groups) {
  switch (words) {
    case 1:
      return probe_all(index, kWords<1>, keys, count, groups);
    case 2:
      return probe_all(index, kWords<2>, keys, count, groups);
    case 3:
      return probe_all(index, kWords<3>, keys, count, groups);
    default:
      return probe_all(index, words, keys, count, groups);
  }
}

CW_VECTOR_CLONES bool all_found(const uint32_t* groups, size_t count) {
  uint32_t greatest = 0;
  for (size_t i = 0; i < count; ++i)
    greatest = std::max(greatest, groups[i]);
  return greatest != kMissing;
}

// They are usually few, so it halves its way to them.
template <class Visit>
void for_each_missing(std::span<const uint32_t> groups, Visit visit, size_t first = 0) {
  constexpr size_t kFew = 32;
  if (all_found(groups.data(), groups.size())) return;
  if (groups.size() > kFew) {
    const size_t half = std::bit_floor(groups.size() - 1);
    for_each_missing(groups.first(half), visit, first);
    return for_each_missing(groups.subspan(half), visit, first + half);
  }
  for (size_t i = 0; i < groups.size(); ++i) {
    if (groups[i] == kMissing) visit(first + i);
  }
}

// The bits that are set in any key's distance from `base`.
CW_VECTOR_CLONES uint64_t distance_bits(const int64_t* keys, size_t count, uint64_t base) {
  uint64_t bits = 0;
  for (size_t i = 0; i < count; ++i)
    bits |= keys[i] - base;
  return bits;
}

}  // namespace

KeyIndex::KeyIndex(KeyIndexState& state, uint32_t words) : state_(state), stride_(1 + words) {
  allocate(kLeastSlots);
}

void KeyIndex::allocate(size_t slots) {
  entries_.assign(slots * stride_, 0);
  state_ = {entries_.data(), static_cast<uint64_t>(std::countl_zero(slots) + 1), slots - 1};
}

void KeyIndex::commit(uint64_t* entry, uint32_t group) {
  entry[0] = uint64_t{group} + 1;
  if (slots_for(++used_) > state_.mask + 1) rebuild(2 * slots_for(used_), first_group_);
}

void KeyIndex::forget_below(uint32_t group) {
  // Each slot that is cleared must pay for itself.
  constexpr size_t kSlotsPerForgotten = 8;
  if (group - first_group_ < std::max(kLeastForgotten, state_.mask / kSlotsPerForgotten)) return;
  CW_PROBE("codegen.keys_forgotten");
  rebuild(state_.mask + 1, first_group_ = group);
}

void KeyIndex::rebuild(size_t slots, uint32_t first_group) {
  const std::vector<uint64_t> old = std::move(entries_);
  allocate(slots);
  // Frequent keys tend to come early, and so get the slots that are tried first.
  std::vector<const uint64_t*> in_order;
  for (const uint64_t* from = old.data(); from != old.data() + old.size(); from += stride_) {
    if (from[0] > first_group) in_order.push_back(from);
  }
  used_ = in_order.size();
  if (used_ < kMostToSort && first_group == 0)
    std::ranges::sort(in_order, {}, [](const uint64_t* e) { return *e; });
  for (const uint64_t* from : in_order) {
    uint64_t hash = 0;
    for (size_t i = 1; i < stride_; ++i)
      hash = (hash + from[i]) * kHashMultiplier;
    size_t slot = hash >> state_.shift;
    while (entries_[slot * stride_] != 0)
      slot = (slot + 1) & state_.mask;
    for (size_t i = 0; i < stride_; ++i)
      entries_[slot * stride_ + i] = from[i];
  }
}

// Moves or widens the array, if that lets it hold `keys`. It is then empty.
bool KeyIndex::fit_array(std::span<const int64_t> keys) {
  if (distance_bits(keys.data(), keys.size(), array_base_) < array_.size()) return true;
  if (++refits_ > kMostRefits) return false;
  const auto [least, greatest] = std::ranges::minmax(keys);
  const uint64_t spread = static_cast<uint64_t>(greatest) - least;
  if (spread >= kLongestArray / 2) return false;
  array_.assign(std::bit_ceil(std::max<size_t>(2 * spread + 1, kLeastSlots)), kMissing);
  array_base_ = least - (array_.size() - spread) / 2;
  return true;
}

void KeyIndex::find_all(const PickedWords* keys, std::span<uint32_t> groups,
                        std::vector<uint16_t>& missing) {
  missing.clear();
  const size_t count = groups.size();
  if (stride_ != 2 || refits_ > kMostRefits || !fit_array({keys->data(), count})) {
    find_all_in(state_, stride_ - 1, keys, count, groups.data());
    return for_each_missing(groups, [&](size_t i) { missing.push_back(i); });
  }
  CW_PROBE("codegen.keys_in_array");
  uint32_t* const array = array_.data();
  const uint64_t base = array_base_;
#pragma unroll 8
  for (size_t i = 0; i < count; ++i)
    groups[i] = array[(*keys)[i] - base];
  for_each_missing(groups, [&](size_t i) {
    groups[i] = array[(*keys)[i] - base] = probe(state_, kWords<1>, keys, i);
    if (groups[i] == kMissing) missing.push_back(i);
  });
}

void KeyIndex::clear() {
  array_.clear();
  refits_ = 0;
  first_group_ = 0;
  // The next stretch is likely to have as many keys as this one.
  if (used_ > 0)
    allocate(std::min<size_t>(state_.mask + 1, 2 * slots_for(std::exchange(used_, 0))));
}

}  // namespace chunkwise::codegen
