#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "runtime/group_index.h"

namespace chunkwise {
namespace {

// Some of these are equal as keys, though of different kinds.
Value random_scalar(std::mt19937& random, unsigned kind) {
  const int number = static_cast<int>(random() % 4);
  const std::array all = {
      Value::integer(number),
      Value::real(number / 2.0),
      Value::boolean(number % 2 == 1),
      Value::str(std::string(number, 'a')),
      Value::of_text(Kind::kBytes, std::string(number, 'a')),
      Value::of_text(Kind::kDecimal, fmt::format("{}.{}", number, random() % 2 * 5)),
      Value::of_number(Kind::kDate, number),
      Value::none()};
  return all.at(kind % all.size());
}

// As a native engine makes them: flat, or of tuples by item.
ValueColumn random_column(std::mt19937& random, size_t size, unsigned kind, bool of_tuples) {
  if (of_tuples) {
    return ValueColumn::of_items(
        {random_column(random, size, kind, false), random_column(random, size, kind / 8, false)});
  }
  Scalars scalars;
  const bool has_nones = random() % 3 == 0;
  while (scalars.size() < size) {
    CW_CHECK(scalars.push_back(has_nones && random() % 3 == 0 ? Value::none()
                                                              : random_scalar(random, kind)));
  }
  return ValueColumn::of_scalars(std::move(scalars));
}

TEST(ValueColumn, FlatOnesAreAppendedSentAndGroupedAsTheirValuesAre) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    ValueColumn all;
    std::vector<Value> values;
    GroupIndex by_column(1, {});
    GroupIndex by_value(1, {});
    for (int part = 0; part < 4; ++part) {
      const size_t size = 1 + random() % 12;
      const ValueColumn column = random_column(random, size, random() % 4 == 0 ? random() : seed,
                                               (seed % 3 == 0) != (random() % 10 == 0));
      all.append(decode<ValueColumn>(encode(column)));
      const auto groups = by_column.insert_all({std::vector<uint64_t>(size), {column}});
      for (size_t row = 0; row < size; ++row) {
        ASSERT_EQ(groups[row], by_value.insert({&values.emplace_back(column.at(row)), 1})) << seed;
      }
    }
    ASSERT_EQ(all.size(), values.size());
    for (size_t row = 0; row < values.size(); ++row) {
      ASSERT_TRUE(all.at(row) == values[row]) << seed;
    }
    for (size_t group = 0; group < by_value.size(); ++group) {
      ASSERT_TRUE(by_column.keys()[0].at(group) == by_value.keys()[0].at(group)) << seed;
    }
  }
}

TEST(ValueColumn, AMalformedOneIsRefused) {
  const Scalars past_its_entries{Kind::kStr, {1}, {}, {0, 1}, "a"};
  EXPECT_THROW(decode<ValueColumn>(encode(ValueColumn(past_its_entries))), Error);
  const ValueColumn uneven = ValueColumn::of_items(
      {ValueColumn(std::vector<int64_t>(2)), ValueColumn(std::vector<int64_t>(1))});
  EXPECT_THROW(decode<ValueColumn>(encode(uneven)), Error);
}

}  // namespace
}  // namespace chunkwise
