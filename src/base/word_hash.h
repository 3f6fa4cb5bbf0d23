// The hash for tables in memory whose keys are words. Nothing stored or placed may depend on it.
//
// One multiplication is not enough. It maps evenly spaced keys, such as ids, times and addresses,
// to evenly spaced slots, and for some spacings those are all neighbours (journal/word-hash.md).
#pragma once

#include <cstdint>

namespace chunkwise {

inline constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
inline constexpr int kHashFold = 32;

// Takes one more word into a state that starts at zero.
constexpr uint64_t stir_word(uint64_t state, uint64_t word) {
  const uint64_t product = (state + word) * kHashMultiplier;
  return product ^ product >> kHashFold;
}

// Its high bits are the best.
constexpr uint64_t hash_of_state(uint64_t state) {
  return state * kHashMultiplier;
}

constexpr uint64_t hash_word(uint64_t word) {
  return hash_of_state(stir_word(0, word));
}

}  // namespace chunkwise
