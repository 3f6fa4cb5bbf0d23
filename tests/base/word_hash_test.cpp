#include "base/word_hash.h"

#include <gtest/gtest.h>

#include <bit>
#include <functional>
#include <vector>

namespace chunkwise {
namespace {

// Linear probing in a table that ends half full. Random hashes take 1.5 probes for a key.
void expect_few_probes(const std::function<uint64_t(uint64_t)>& hash_of_key) {
  for (const int bits : {9, 13}) {
    std::vector<bool> taken(size_t{1} << bits);
    const size_t keys = taken.size() / 2;
    size_t probes = keys;
    for (uint64_t key = 0; key < keys; ++key) {
      size_t slot = hash_of_key(key) >> (64 - bits);
      for (; taken[slot]; slot = (slot + 1) % taken.size())
        ++probes;
      taken[slot] = true;
    }
    EXPECT_LT(probes, 3 * keys);
  }
}

TEST(WordHash, SpreadsEvenlySpacedKeys) {
  // A minute, an hour and a day in microseconds; a Fibonacci number; multipliers that make ids.
  std::vector<uint64_t> steps = {60'000'000, 3'600'000'000, 86'400'000'000,
                                 832'040,    2'654'435'761, kHashMultiplier};
  for (uint64_t step = 1; step < 400; ++step)
    steps.push_back(step);
  for (int shift = 0; shift < 52; ++shift)
    steps.push_back(uint64_t{1} << shift);
  for (const uint64_t step : steps) {
    SCOPED_TRACE(step);
    expect_few_probes([&](uint64_t key) { return hash_word(key * step); });
    expect_few_probes([&](uint64_t key) { return hash_word(1'000'000'000 + key * step); });
  }
}

TEST(WordHash, SpreadsGridsOfIntsAndOfFloats) {
  const auto pair = [](uint64_t a, uint64_t b) {
    return hash_of_state(stir_word(stir_word(0, a), b));
  };
  const auto bits = [](uint64_t n) { return std::bit_cast<uint64_t>(static_cast<double>(n)); };
  for (const uint64_t width : {2, 24, 64, 1000}) {
    SCOPED_TRACE(width);
    expect_few_probes([&](uint64_t key) { return pair(key / width, key % width); });
    expect_few_probes([&](uint64_t key) { return pair(bits(key / width), bits(key % width)); });
  }
}

}  // namespace
}  // namespace chunkwise
