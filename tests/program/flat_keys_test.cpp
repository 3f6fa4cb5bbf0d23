#include "program/flat_keys.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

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

}  // namespace
}  // namespace chunkwise
