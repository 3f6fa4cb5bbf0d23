#include "rows/head_search.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/choose.h"
#include "base/vector_clones.h"

namespace chunkwise::rows {
namespace {

// So many are compared with every head, several heads at a time.
constexpr size_t kFewKnown = 8;
constexpr int kTableBits = 12;

CW_VECTOR_CLONES void compare_each(const uint64_t* known, size_t known_count, const uint64_t* heads,
                                   size_t count, uint32_t* __restrict places) {
  std::fill_n(places, count, 0);
  for (size_t k = 0; k < known_count; ++k) {
    for (size_t i = 0; i < count; ++i) {
      places[i] +=
          static_cast<uint32_t>(known[k] < heads[i]) + static_cast<uint32_t>(known[k] <= heads[i]);
    }
  }
}

}  // namespace

HeadSearch::HeadSearch(std::vector<uint64_t> known)
    : count_(known.size()), known_(std::move(known)) {
  if (count_ <= kFewKnown) return;
  const uint64_t span = known_.back() - known_.front();
  shift_ = std::max<int>(std::bit_width(span), kTableBits) - kTableBits;
  below_.resize((span >> shift_) + 1);
  for (const uint64_t head : known_) {
    ++below_.at((head - known_.front()) >> shift_);
  }
  levels_ = std::bit_width(std::ranges::max(below_));
  std::exclusive_scan(below_.begin(), below_.end(), below_.begin(), uint32_t{0});
  known_.resize(count_ + (size_t{1} << levels_), UINT64_MAX);
}

void HeadSearch::find(std::span<const uint64_t> heads, uint32_t* __restrict places) const {
  const uint64_t* const known = known_.data();
  if (count_ <= kFewKnown) return compare_each(known, count_, heads.data(), heads.size(), places);
  const uint64_t least = known[0];
  const uint64_t span = known[count_ - 1] - least;
  for (size_t i = 0; i < heads.size(); ++i) {
    const auto distance = choose<uint64_t>(heads[i] < least ? 1 : 0, 0, heads[i] - least);
    places[i] = below_[choose<uint64_t>(distance > span ? 1 : 0, span, distance) >> shift_];
  }
  for (int level = levels_ - 1; level >= 0; --level) {
    const uint64_t* const probes = &known[(size_t{1} << level) - 1];
    for (size_t i = 0; i < heads.size(); ++i) {
      places[i] += static_cast<uint32_t>(probes[places[i]] < heads[i]) << level;
    }
  }
  for (size_t i = 0; i < heads.size(); ++i) {
    places[i] = 2 * places[i] + static_cast<uint32_t>(known[places[i]] == heads[i]);
  }
}

}  // namespace chunkwise::rows
