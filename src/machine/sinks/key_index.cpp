#include "machine/sinks/key_index.h"

#include <algorithm>
#include <bit>

#include "base/probe.h"
#include "base/vector_clones.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kLeastSlots = 256;
constexpr size_t kLeastLargeSlots = 32768;
constexpr size_t kLeastForgotten = 1024;

// A second probe is a mispredicted branch, so tables are sparse until the cache matters more.
size_t slots_for(size_t keys) {
  return std::bit_ceil(std::max({kLeastSlots, std::min<size_t>(32 * keys, 8192),
                                 std::min<size_t>(4 * keys, kLeastLargeSlots), 2 * keys}));
}

// `Words` is their number, as a constant for the usual ones.
template <class Words>
[[gnu::always_inline]] inline size_t first_slot(KeyIndexState index, Words words,
                                                const PickedWords* keys, size_t position) {
  uint64_t hash = 0;
  for (size_t i = 0; i < words; ++i)
    hash = stir_word(hash, keys[i][position]);
  return hash_of_state(hash) >> index.shift;
}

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
  size_t slot = first_slot(index, words, keys, position);
  // A free entry may seem to hold the key, and then rightly gives kMissing.
  while (!holds_key(entry_at(slot)) && *entry_at(slot) != 0) [[unlikely]]
    slot = (slot + 1) & index.mask;
  return static_cast<uint32_t>(*entry_at(slot)) - 1;
}

template <class Words>
[[gnu::always_inline]] inline void probe_all(KeyIndexState index, Words words,
                                             const PickedWords* keys, size_t count,
                                             uint32_t* __restrict groups) {
  constexpr size_t kAhead = 24;
  size_t position = 0;
  for (size_t next = 0; index.mask + 1 >= kLeastLargeSlots && next < count; ++next) {
    __builtin_prefetch(index.entries + first_slot(index, words, keys, next) * (1 + words));
    if (next < kAhead) continue;
    groups[position] = probe(index, words, keys, position);
    ++position;
  }
#pragma unroll 4
  for (; position < count; ++position)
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

}  // namespace

KeyIndex::KeyIndex(KeyIndexState& state, uint32_t words) : state_(state), stride_(1 + words) {
  allocate(kLeastSlots);
}

void KeyIndex::allocate(size_t slots) {
  used_.clear();
  entries_.clear();
  entries_.resize(slots * stride_);
  state_ = {entries_.data(), static_cast<uint64_t>(std::countl_zero(slots) + 1), slots - 1};
}

void KeyIndex::commit(uint64_t* entry, uint32_t group) {
  entry[0] = uint64_t{group} + 1;
  used_.push_back(entry);
  if (32 * used_.size() <= state_.mask) return;
  const size_t slots = slots_for(used_.size());
  if (slots > state_.mask + 1) rebuild(slots < kLeastLargeSlots ? 2 * slots : slots, first_group_);
}

void KeyIndex::forget_below(uint32_t group) {
  // Each key that is moved must pay for itself.
  if (group - first_group_ < std::max(kLeastForgotten, used_.size() * 2 / 3)) return;
  CW_PROBE("codegen.keys_forgotten");
  rebuild(state_.mask + 1, first_group_ = group);
}

// A free entry may keep its key's words.
void KeyIndex::free_used() {
  for (uint64_t* const entry : used_) {
    entry[0] = 0;
  }
  used_.clear();
}

// Frequent keys tend to come early, and so get the slots that are tried first.
void KeyIndex::rebuild(size_t slots, uint32_t first_group) {
  moving_.resize((used_.size() + 1) * stride_);
  uint64_t* end = moving_.data();
  for (const uint64_t* const entry : used_) {
    if (entry[0] <= first_group) continue;
    for (size_t i = 0; i < stride_; ++i)
      *end++ = entry[i];
  }
  slots == state_.mask + 1 ? free_used() : allocate(slots);
  for (const uint64_t* from = moving_.data(); from != end; from += stride_) {
    uint64_t hash = 0;
    for (size_t i = 1; i < stride_; ++i)
      hash = stir_word(hash, from[i]);
    size_t slot = hash_of_state(hash) >> state_.shift;
    while (entries_[slot * stride_] != 0)
      slot = (slot + 1) & state_.mask;
    uint64_t* const entry = used_.emplace_back(&entries_[slot * stride_]);
    for (size_t i = 0; i < stride_; ++i)
      entry[i] = from[i];
  }
  if (moving_.size() > kLeastLargeSlots) moving_ = std::vector<uint64_t>();
}

void KeyIndex::find_all(const PickedWords* keys, std::span<uint32_t> groups) const {
  find_all_in(state_, stride_ - 1, keys, groups.size(), groups.data());
}

uint32_t KeyIndex::find(const PickedWords* keys, size_t call) const {
  return probe(state_, stride_ - 1, keys, call);
}

void KeyIndex::clear() {
  first_group_ = 0;
  // The next stretch is likely to have as many keys as this one.
  if (used_.empty()) return;
  const size_t slots = std::min<size_t>(state_.mask + 1, slots_for(used_.size()));
  if (slots > kLeastLargeSlots || slots <= state_.mask) return allocate(slots);
  free_used();
}

}  // namespace chunkwise::codegen
