#include "base/key.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/error.h"

namespace chunkwise {
namespace {

using namespace std::string_view_literals;

Schema keyed_by(std::string_view type) {
  return Schema::make({Column::parse("k", type), Column::parse("n", "int")}, {"k", "n"});
}

Key key_of(const Schema& schema, std::vector<Field> fields) {
  return make_key(schema, fields);
}

void expect_ascending(std::string_view type, const std::vector<Field>& values) {
  const Schema schema = keyed_by(type);
  for (size_t i = 0; i + 1 < values.size(); ++i) {
    const Key prefix = key_of(schema, {values[i]});
    const Key last = key_of(schema, {values[i], INT64_MAX});
    const Key next = key_of(schema, {values[i + 1]});
    EXPECT_LT(last, next) << describe(schema, last);
    EXPECT_TRUE(KeyInterval::with_prefix(prefix).contains(last));
    EXPECT_FALSE(KeyInterval::with_prefix(prefix).contains(next));
    EXPECT_EQ(leading_prefix(schema, last.bytes), prefix.bytes);
    EXPECT_TRUE(may_straddle(schema, last));
    EXPECT_FALSE(may_straddle(schema, prefix));
  }
}

TEST(Key, EveryTypeSortsAsPythonDoes) {
  expect_ascending("int", {INT64_MIN, -256L, -1L, 0L, 255L, 256L, INT64_MAX});
  expect_ascending("float", {-HUGE_VAL, -1.5, -5e-324, 0.0, 5e-324, 2.0, HUGE_VAL});
  expect_ascending("bool", {false, true});
  expect_ascending("bytes", {""sv, "\0"sv, "\0\0"sv, "\0\1"sv, "\1"sv, "a"sv, "a\0"sv, "\xff"sv});
  expect_ascending("decimal", {"-Infinity"sv, "-1E+3"sv, "-12.5"sv, "-12"sv, "-0.001"sv, "0"sv,
                               ".001"sv, "0.01"sv, "1"sv, "1.05"sv, "10"sv, "Infinity"sv});
}

TEST(Key, EqualValuesAreOneKey) {
  EXPECT_EQ(key_of(keyed_by("float"), {-0.0}), key_of(keyed_by("float"), {0.0}));
  EXPECT_EQ(key_of(keyed_by("decimal"), {"1.50"sv}), key_of(keyed_by("decimal"), {"015e-1"sv}));
  EXPECT_EQ(key_of(keyed_by("decimal"), {"-0.0"sv}), key_of(keyed_by("decimal"), {"0"sv}));
}

TEST(Key, RefusesNoneNanAndOtherTypes) {
  EXPECT_THROW(key_of(keyed_by("int"), {Field{}}), Error);
  EXPECT_THROW(key_of(keyed_by("int"), {1.0}), Error);
  EXPECT_THROW(key_of(keyed_by("float"), {std::nan("")}), Error);
  EXPECT_THROW(key_of(keyed_by("decimal"), {"NaN"sv}), Error);
}

TEST(Key, DescribesItself) {
  EXPECT_EQ(describe(keyed_by("str"), key_of(keyed_by("str"), {"a\0b"sv, -7L})), "('a\\x00b', -7)");
  EXPECT_EQ(describe(keyed_by("decimal"), key_of(keyed_by("decimal"), {"-12.5"sv})), "(-0.125E2)");
  EXPECT_EQ(describe(keyed_by("int"), KeyInterval{Key{"\x80"}}), "[(<80>), end)");
}

TEST(KeySet, AgreesWithMembership) {
  std::mt19937 random(1);
  const auto letter = [](uint32_t n) { return Key{Bytes(1, static_cast<char>('a' + n))}; };
  const auto interval = [&] {
    KeyInterval drawn{letter(random() % 12), letter(random() % 12)};
    if (random() % 8 == 0) drawn.end.reset();
    return drawn;
  };
  for (int trial = 0; trial < 2000; ++trial) {
    const std::vector parts = {interval(), interval(), interval()};
    const KeySet set(parts);
    const KeySet other({interval(), interval()});
    const KeyInterval window = interval();
    EXPECT_EQ(set.overlaps(window), !set.intersect(window).empty());
    for (uint32_t n = 0; n < 13; ++n) {
      const Key key = letter(n);
      const bool in = parts[0].contains(key) || parts[1].contains(key) || parts[2].contains(key);
      ASSERT_EQ(set.contains(key), in);
      ASSERT_EQ(set.intersect(other).contains(key), in && other.contains(key));
      ASSERT_EQ(set.intersect(window).contains(key), in && window.contains(key));
      ASSERT_EQ(set.subtract(window).contains(key), in && !window.contains(key));
    }
  }
}

}  // namespace
}  // namespace chunkwise
