#include "codegen/machine/key_index.h"

#include <algorithm>
#include <bit>

namespace chunkwise::codegen {
namespace {

constexpr size_t kLeastSlots = 256;

// A second probe is a mispredicted branch, so tables are sparse until the cache matters more.
size_t slots_for(size_t keys) {
  return std::max(kLeastSlots, std::bit_ceil(keys * (keys < 8192 ? 4 : 2)));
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
  for (const uint64_t* from = old.data(); from != old.data() + old.size(); from += stride_) {
    if (from[0] == 0) continue;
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

void KeyIndex::clear() {
  // The next stretch is likely to have as many keys as this one.
  if (used_ > 0)
    allocate(std::min<size_t>(state_.mask + 1, 2 * slots_for(std::exchange(used_, 0))));
}

}  // namespace chunkwise::codegen
