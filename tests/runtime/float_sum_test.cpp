#include "runtime/float_sum.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

#include "runtime/collector.h"

namespace chunkwise {
namespace {

struct SplitSum {
  double sum = 0;
  size_t listed = 0;
};

SplitSum sum_in_pieces(const std::vector<double>& addends, size_t piece) {
  Collector merged({.fold = Fold::kSum, .operands = 1}, 0, {});
  double guess = 0;
  for (size_t first = 0; first < addends.size(); first += piece) {
    CallTable table{.ticks = {0},
                    .operands = {ValueColumn(std::vector<int64_t>{0})},
                    .addend_rows = std::vector<uint32_t>(piece)};
    table.addends =
        ValueColumn(std::vector<double>(addends.begin() + first, addends.begin() + first + piece));
    CallTable rough = table;
    make_rough_sums()->finish(rough);
    make_summariser(std::span(&guess, 1))->finish(table);
    guess += rough.rough.at(0);
    merged.absorb(table, first);
  }
  const CallTable table = merged.take();
  SplitSum result{.listed = table.addends.size()};
  auto run = table.runs.begin();
  for (size_t i = 0; i < table.addends.size(); ++i) {
    if (run != table.runs.end() && run->position == i) {
      result.sum = advance(result.sum, *run++).value();
    } else {
      result.sum += table.addends.at(i).as_float();
    }
  }
  return result;
}

void expect_exact_and_small(const std::function<double(std::mt19937_64&)>& draw) {
  std::mt19937_64 random(7);
  std::vector<double> addends(400'000);
  double expected = 0;
  for (double& addend : addends) {
    addend = draw(random);
    expected += addend;
  }
  const SplitSum split = sum_in_pieces(addends, 4000);
  EXPECT_EQ(Value::real(split.sum), Value::real(expected));
  EXPECT_LT(split.listed, addends.size() / 10);
}

TEST(FloatSum, Amounts) {
  expect_exact_and_small(
      [](auto& random) { return std::floor(std::lognormal_distribution(7.8, 1.3)(random)) / 100; });
}

TEST(FloatSum, RunsOfNeighbouringPiecesBecomeOne) {
  EXPECT_LT(sum_in_pieces(std::vector(400'000, 0.1), 400).listed, 60);
}

TEST(FloatSum, RunsCountInTheGuessForALaterPiece) {
  for (const double addend : {0.1, -0.1}) {
    CallTable table{.addend_rows = std::vector<uint32_t>(10'000)};
    table.addends = ValueColumn(std::vector(10'000, addend));
    double sum = 3000 * addend;
    make_summariser(std::span(&sum, 1))->finish(table);
    ASSERT_FALSE(table.runs.empty());
    add_roughly(table, std::array{0U}, std::span(&sum, 1));
    EXPECT_NEAR(sum, 13'000 * addend, 1e-8);
  }
}

TEST(FloatSum, AddendsThatTie) {
  expect_exact_and_small(
      [](auto& random) { return std::ldexp(static_cast<double>(random() >> 24), -30); });
}

TEST(FloatSum, RareTiesOfEitherSign) {
  for (const double sign : {1.0, -1.0}) {
    expect_exact_and_small([sign](auto& random) {
      return sign * std::ldexp(static_cast<double>(random() >> 18) - 0x1p44, -30);
    });
  }
}

TEST(FloatSum, ZeroMean) {
  expect_exact_and_small([](auto& random) { return std::normal_distribution()(random); });
}

TEST(FloatSum, EveryMagnitude) {
  expect_exact_and_small([](auto& random) {
    return std::ldexp(std::normal_distribution()(random), static_cast<int>(random() % 120) - 60);
  });
}

TEST(FloatSum, ZerosCollapse) {
  expect_exact_and_small([](auto& random) { return random() % 2 == 0 ? 0.0 : -0.0; });
}

TEST(FloatSum, NansCollapse) {
  expect_exact_and_small([](auto& random) { return random() % 1000 == 0 ? NAN : 1.5; });
}

// Rows come in runs, with others strewn among them. One has ties, and one goes through zero.
TEST(FloatSum, GroupsThatShareSlicesKeepTheirOwnOrder) {
  constexpr uint32_t kGroups = 12;
  std::mt19937_64 random(11);
  for (const uint64_t strays : {1, 2, 30}) {
    std::vector<double> starts(kGroups, 5000.25);
    std::vector<double> expected = starts;
    CallTable table{.ticks = std::vector<uint64_t>(kGroups)};
    for (size_t i = 0; i < 200'000; ++i) {
      const uint32_t row =
          random() % strays == 0 ? random() % (i % 3 == 0 ? kGroups : 3) : i / 700 % kGroups;
      double addend = std::lognormal_distribution(3.0, 1.3)(random) * (row == 2 ? -1 : 1);
      if (row == 1 && random() % 50 == 0)
        addend = std::ldexp(1.0, -30 - static_cast<int>(random() % 12));
      table.addend_rows.push_back(row);
      table.addends.push_back(Value::real(addend));
      expected[row] += addend;
    }
    CallTable rough = table;
    make_rough_sums()->finish(rough);
    make_summariser(starts)->finish(table);
    std::vector<double> sums = starts;
    auto run = table.runs.begin();
    for (size_t i = 0; i < table.addends.size(); ++i) {
      double& sum = sums[table.addend_rows[i]];
      const bool is_run = run != table.runs.end() && run->position == i;
      sum = is_run ? advance(sum, *run++).value() : sum + table.addends.at(i).as_float();
    }
    EXPECT_EQ(sums, expected);
    for (uint32_t row = 0; row < kGroups; ++row)
      EXPECT_NEAR(starts[row] + rough.rough[row], expected[row], 1e-4);
  }
}

TEST(FloatSum, RefusesAStartInAnotherPowerOfTwo) {
  CallTable table{.ticks = {0}, .addend_rows = {0, 0}};
  table.addends = ValueColumn(std::vector{0.1, 0.2});
  const double guess = 100;
  make_summariser(std::span(&guess, 1))->finish(table);
  EXPECT_EQ(advance(101, table.runs.at(0)), 101 + 0.1 + 0.2);
  EXPECT_EQ(advance(127.9, table.runs.at(0)), std::nullopt);
  EXPECT_EQ(advance(-100, table.runs.at(0)), std::nullopt);
}

}  // namespace
}  // namespace chunkwise
