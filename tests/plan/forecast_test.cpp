#include "plan/forecast.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>
#include <unordered_map>

namespace chunkwise {
namespace {

constexpr uint64_t kScale = 512;

// What is foreseen from `sampled` keys, over the number of groups in kScale times as many.
template <class Draw>
double error_of(uint64_t sampled, Draw draw) {
  std::mt19937_64 random(1);
  std::unordered_map<uint64_t, unsigned> parts;
  for (uint64_t i = 0; i < sampled * kScale; ++i) {
    parts[draw(double(random() >> 11) * 0x1p-53)] |= i < sampled ? 1U << i % 4 : 0;
  }
  Captures captures{};
  for (const auto& [key, seen_in] : parts) {
    if (seen_in != 0) ++captures[std::popcount(seen_in) - 1];
  }
  return foresee_groups(captures, kScale) / double(parts.size());
}

TEST(Forecast, IsWithinAFactorOfThreeForEvenAndSkewedKeys) {
  for (const double keys : {50.0, 2'000.0, 50'000.0, 1e6}) {
    const double even = error_of(2000, [&](double u) { return uint64_t(u * keys); });
    const double skewed = error_of(2000, [&](double u) { return uint64_t(std::pow(keys, u)); });
    EXPECT_LT(std::abs(std::log(even)), std::log(3)) << keys;
    EXPECT_LT(std::abs(std::log(skewed)), std::log(3)) << keys;
  }
}

TEST(Forecast, AFewGroupsWithNoRepeatDoNotStandForEndlesslyMany) {
  EXPECT_LT(foresee_groups({16, 0, 0, 0}, 1e6), 1000);
  EXPECT_EQ(foresee_groups({}, 1e6), 0);
}

}  // namespace
}  // namespace chunkwise
