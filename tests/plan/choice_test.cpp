#include "plan/choice.h"

#include <gtest/gtest.h>

namespace chunkwise {
namespace {

constexpr uint64_t kRecordsPerNode = 1'250'000;

// One record in `sparseness` makes a row.
Estimate on(uint64_t nodes, uint64_t sparseness, bool is_regrouped = false) {
  return {nodes * kRecordsPerNode, nodes, nodes * kRecordsPerNode / sparseness, is_regrouped};
}

int sweeps_before_building(const Estimate& recipe) {
  int sweeps = 0;
  while (choose_for_sweep(recipe, 1, sweeps * cost_of_sweep(recipe)).way == Way::kRunDemand) {
    ++sweeps;
  }
  return sweeps;
}

int lookups_before_building(const Estimate& recipe, const auto& cost_of_trip) {
  int trips = 0;
  for (double spent = 0;
       choose_for_lookup(recipe, cost_of_trip(trips), spent).way != Way::kBuild;) {
    spent += cost_of_trip(trips++);
  }
  return trips;
}

TEST(Choice, TheLastReaderAlwaysSweeps) {
  EXPECT_EQ(choose_for_sweep(on(64, 1000), 0, 1e18).way, Way::kRunDemand);
}

TEST(Choice, WhatMayBeSmallIsTriedInTheDriverFirst) {
  EXPECT_EQ(choose_for_sweep({kRecordsPerNode}, 1, 0).way, Way::kBuildIfSmall);
}

TEST(Choice, AListThatFewRecordsPassIsBuiltAndOneThatMostPassIsNot) {
  for (const uint64_t nodes : {1, 64, 1000}) {
    EXPECT_EQ(sweeps_before_building(on(nodes, 100)), 0);
    EXPECT_GE(sweeps_before_building(on(nodes, 1)), 8);
    EXPECT_LE(sweeps_before_building(on(nodes, 1)), 40);
  }
}

TEST(Choice, ManyReadersHaveItBuiltAtTheFirst) {
  EXPECT_EQ(choose_for_sweep(on(64, 10), 1, 0).way, Way::kRunDemand);
  EXPECT_EQ(choose_for_sweep(on(64, 10), 6, 0).way, Way::kBuild);
}

TEST(Choice, ALoopThatIsDearToRunIsBuiltSooner) {
  Estimate dear = on(64, 1);
  dear.steps_per_record = 400;
  EXPECT_EQ(sweeps_before_building(dear), 0);
}

TEST(Choice, NothingIsRegroupedTwice) {
  EXPECT_EQ(sweeps_before_building(on(64, 1, true)), 0);
}

TEST(Choice, AChainOfLookupsScansOnlyAFewTimes) {
  const Estimate recipe = on(1000, 1, true);
  const int trips =
      lookups_before_building(recipe, [&](int n) { return cost_of_search(recipe, n); });
  EXPECT_GE(trips, 2);
  EXPECT_LE(trips, 5);
}

TEST(Choice, ALargerClusterDoesNotLetTheDriverWalkForLonger) {
  const auto trips_on = [](uint64_t nodes) {
    const Estimate recipe = on(nodes, 1);
    return lookups_before_building(recipe, [&](int) { return cost_of_seeking(recipe, 32, 1000); });
  };
  EXPECT_GE(trips_on(64), 100);
  EXPECT_NEAR(trips_on(1000), trips_on(64), 1);
}

TEST(Choice, KeysAreSoughtByAPassOnlyIfBuildingWouldRegroupMuchOfTheTable) {
  EXPECT_TRUE(is_worth_finding_keys(on(64, 1, true)));
  EXPECT_FALSE(is_worth_finding_keys(on(64, 100, true)));
  EXPECT_FALSE(is_worth_finding_keys({kRecordsPerNode}));
}

}  // namespace
}  // namespace chunkwise
