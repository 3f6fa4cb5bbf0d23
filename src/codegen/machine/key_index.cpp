#include "codegen/machine/key_index.h"

#include <algorithm>
#include <bit>

#include "base/vector_clones.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kLeastSlots = 256;
constexpr size_t kMostToSort = 10'000;

// A second probe is a mispredicted branch, so tables are sparse until the cache matters more.
size_t slots_for(size_t keys) {
  return std::bit_ceil(std::max({kLeastSlots, std::min<size_t>(32 * keys, 8192),
                                 std::min<size_t>(4 * keys, 32768), 2 * keys}));
}

// `Words` is their number, as a constant for the usual ones.
template <class Words>
[[gnu::always_inline]] inline void probe_all(KeyIndexState index, Words words,
                                             const int64_t* const* arrays,
                                             std::span<const uint16_t> rows,
                                             uint32_t* __restrict groups, RowBits& missing) {
  std::array<const int64_t*, kMaxTallyArrays> keys;  // NOLINT: a copy can stay in registers.
  std::copy_n(arrays, size_t{words}, keys.begin());
  const auto entry_at = [&](size_t slot) { return index.entries + slot * (1 + words); };
#pragma unroll 2
  for (size_t position = 0; position < rows.size(); ++position) {
    const size_t row = rows[position];
    const auto holds_key = [&](const uint64_t* entry) {
      uint64_t difference = 0;
      for (size_t i = 0; i < words; ++i)
        difference |= entry[1 + i] ^ keys[i][row];
      return difference == 0;
    };
    uint64_t hash = 0;
    for (size_t i = 0; i < words; ++i)
      hash = (hash + keys[i][row]) * kHashMultiplier;
    size_t slot = hash >> index.shift;
    uint64_t occupant = *entry_at(slot);
    if (!holds_key(entry_at(slot)) || occupant == 0) [[unlikely]] {
      while (*entry_at(slot) != 0 && !holds_key(entry_at(slot)))
        slot = (slot + 1) & index.mask;
      occupant = *entry_at(slot);
      if (occupant == 0) missing.set(row);
    }
    groups[position] = occupant - 1;
  }
}

template <size_t kCount>
constexpr std::integral_constant<size_t, kCount> kWords;

CW_VECTOR_CLONES void find_all_in(const KeyIndexState& index, size_t words,
                                  const int64_t* const* keys, std::span<const uint16_t> rows,
                                  uint32_t* groups, RowBits& missing) {
  switch (words) {
    case 1:
      return probe_all(index, kWords<1>, keys, rows, groups, missing);
    case 2:
      return probe_all(index, kWords<2>, keys, rows, groups, missing);
    case 3:
      return probe_all(index, kWords<3>, keys, rows, groups, missing);
    default:
      return probe_all(index, words, keys, rows, groups, missing);
  }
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
  if (slots_for(++used_) <= state_.mask + 1) return;
  const std::vector<uint64_t> old = std::move(entries_);
  allocate(2 * slots_for(used_));
  // Frequent keys tend to come early, and so get the slots that are tried first.
  std::vector<const uint64_t*> in_order;
  for (const uint64_t* from = old.data(); from != old.data() + old.size(); from += stride_) {
    if (from[0] != 0) in_order.push_back(from);
  }
  if (used_ < kMostToSort) std::ranges::sort(in_order, {}, [](const uint64_t* e) { return *e; });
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

void KeyIndex::find_all(const int64_t* const* keys, std::span<const uint16_t> rows,
                        uint32_t* groups, RowBits& missing) const {
  find_all_in(state_, stride_ - 1, keys, rows, groups, missing);
}

void KeyIndex::clear() {
  // The next stretch is likely to have as many keys as this one.
  if (used_ > 0)
    allocate(std::min<size_t>(state_.mask + 1, 2 * slots_for(std::exchange(used_, 0))));
}

}  // namespace chunkwise::codegen
