#include "program/flat_keys.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "program/compare.h"
#include "program/decimal.h"

namespace chunkwise {
namespace {

Bytes identity_of(const Value& key) {
  Bytes identity;
  EXPECT_TRUE(append_identity(identity, key));
  return identity;
}

// A long spelling has no word, so it is worked out as a fraction.
TEST(FlatKeys, NumbersAreOneKeyExactlyWhenTheyAreEqual) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    const int64_t number = static_cast<int64_t>(random()) >> (9 + random() % 55);
    const int exponent = -static_cast<int>(random() % (trial % 2 == 0 ? 3 : 18));
    const std::string text = decimal_text(fmt::to_string(number), exponent);
    const std::vector<Value> keys = {
        Value::of_text(Kind::kDecimal, text),
        Value::of_text(Kind::kDecimal, fmt::format("{}{:020}E{}", number, 0, exponent - 20)),
        Value::of_text(Kind::kDecimal, decimal_text(fmt::to_string(number + 1), exponent)),
        Value::of_text(Kind::kDecimal, decimal_text(fmt::to_string(number), exponent - 1)),
        Value::real(std::stod(text)),
        Value::integer(number),
        Value::integer(number / 10)};
    for (const Value& one : keys) {
      for (const Value& other : keys) {
        const bool is_same = same_key(one, other);
        ASSERT_EQ(identity_of(one).starts_with(identity_of(other)), is_same) << text;
        ASSERT_TRUE(!is_same || hash_key(one) == hash_key(other)) << text;
      }
    }
  }
}

// hang-1681
TEST(FlatKeys, NeighboursThatShareTheirNearestDoubleHaveOtherHashes) {
  constexpr int64_t kCount = 500;
  constexpr int64_t kLarge = int64_t{1} << 50;
  std::set<uint64_t> hashes;
  for (int64_t i = 0; i < kCount; ++i) {
    const Value wide = Value::wide_integer((__int128{0x20010db8} << 96) + i);
    const std::array keys = {
        wide, Value::wide_integer(-(__int128{1} << 80) - i),
        Value::of_text(Kind::kDecimal, fmt::format("1{:020}.5", i)),
        Value::of_text(Kind::kDecimal, fmt::format("0.1{:030}", i)),
        Value::of_text(Kind::kBuilt, "fractions.Fraction",
                       {Value::integer(kLarge + i), Value::integer(kLarge + i + 1)})};
    for (const Value& key : keys)
      hashes.insert(hash_key(key).value());
    EXPECT_EQ(hash_key(wide), hash_key(Value::of_text(Kind::kDecimal, Bytes(wide.text()) + ".0")));
  }
  EXPECT_EQ(hashes.size(), 5 * kCount);
  EXPECT_EQ(hash_key(Value::wide_integer(__int128{3} << 90)), hash_key(Value::real(0x3p90)));
  const Value fifth =
      Value::of_text(Kind::kBuilt, "fractions.Fraction", {Value::integer(-1), Value::integer(5)});
  EXPECT_EQ(hash_key(fifth), hash_key(Value::of_text(Kind::kDecimal, "-0.20")));
}

}  // namespace
}  // namespace chunkwise
