// The holders of new ranges: those that a command carries, and those that it implies.
#include <gmock/gmock.h>

#include "balance/world.h"
#include "base/checksum.h"
#include "io/random.h"

namespace chunkwise::balance {
namespace {

using Nodes = std::vector<NodeId>;

std::vector<Nodes> holders_of(const World& world, TableId table) {
  std::vector<Nodes> holders;
  for (const Range* range : world.layout.ranges_in(table)) {
    holders.push_back(range->nodes());
  }
  return holders;
}

// The figure is that of release 0.3, and must never change.
TEST(Sets, ReleasedCommandsPlaceTheirRangesAsTheyDid) {
  Random random(1);
  std::string placed;
  for (int round = 0; round < 300; ++round) {
    World world(0, 0, static_cast<uint32_t>(3 + random.below(30)));
    const uint64_t nodes = 1 + random.below(80);
    const uint64_t racks = random.below(7);
    for (uint64_t node = 0; node < nodes; ++node) {
      world.join(racks > 0 ? fmt::format("r{}", random.below(racks)) : "", 1 + round % 3);
    }
    if (round % 4 == 0) world.commit(DrainNode{NodeId{1}});
    for (uint64_t table = 1; table <= 3; ++table) {
      CreateTable create{TableId{table}, fmt::format("t{}", table)};
      for (uint64_t cut = 1, ranges = 1 + random.below(2 * nodes); cut < ranges; ++cut) {
        create.cuts.push_back(key_at(cut));
      }
      if (table == 2) create.avoid = {NodeId{2}};
      world.commit(create);
      if (table == 3) world.commit(PresplitTable{create.id, create.cuts, {NodeId{3}}});
      for (const Nodes& holders : holders_of(world, create.id)) {
        for (const NodeId node : holders) {
          placed += fmt::format("{} ", node.value);
        }
      }
    }
  }
  EXPECT_EQ(checksum(placed), 5070568551211522594U);
}

TEST(Sets, ACommandsHoldersCountUnlessTheyNoLongerFit) {
  World world(8);
  const Nodes first{NodeId{8}, NodeId{2}, NodeId{5}};
  const Nodes second{NodeId{7}, NodeId{1}, NodeId{4}};
  const TableId table = world.create(0);
  const std::vector<Key> cuts{key_at(1), key_at(2), key_at(3)};
  world.commit(PresplitTable{table, cuts, {}, {first, second}});
  EXPECT_THAT(holders_of(world, table), testing::ElementsAre(first, first, second, second));

  world.commit(DrainNode{NodeId{8}});
  for (const Nodes& stale : {first, {NodeId{1}, NodeId{2}, NodeId{9}}, {NodeId{1}}}) {
    const std::vector<Nodes> implied = implied_runs(world.layout, cuts.size() + 1, {});
    world.commit(PresplitTable{table, cuts, {}, {second, stale}});
    EXPECT_EQ(holders_of(world, table), implied);
  }
}

// The most sets that work must pass through, to get from one node to another.
size_t diameter(const std::vector<Nodes>& sets, size_t nodes) {
  size_t most = 0;
  for (uint32_t start = 1; start <= nodes; ++start) {
    std::set<NodeId> reached{NodeId{start}};
    size_t steps = 0;
    for (; reached.size() < nodes && steps < nodes; ++steps) {
      const std::set<NodeId> before = reached;
      for (const Nodes& set : sets) {
        if (std::ranges::any_of(set, [&](NodeId node) { return before.contains(node); })) {
          reached.insert(set.begin(), set.end());
        }
      }
    }
    most = std::max(most, steps);
  }
  return most;
}

TEST(Sets, WorkReachesEveryNodeOfACellThroughAFewSets) {
  for (const size_t domains : {0, 3, 4, 8}) {
    for (size_t nodes = 9; nodes <= 32; ++nodes) {
      World world(nodes, domains);
      const size_t steps = diameter(holders_of(world, world.create(0, nodes)), nodes);
      EXPECT_LE(steps, 4) << nodes << " nodes in " << domains;
      RecordProperty(fmt::format("steps_{}_{}", nodes, domains),
                     fmt::format("{}, implied {}", steps,
                                 diameter(implied_runs(world.layout, nodes, {}), nodes)));
    }
  }
}

TEST(Sets, NoneHasTwoOfTheRelaysAndTheLogsMembers) {
  for (const size_t domains : {0, 8}) {
    for (size_t nodes = 24; nodes <= 32; ++nodes) {
      World world(nodes, domains);
      const auto has_duties = [&](NodeId node) {
        return node.value <= 5 || node.value + 2 > nodes;
      };
      for (const Nodes& set : holders_of(world, world.create(0, nodes))) {
        EXPECT_LE(std::ranges::count_if(set, has_duties), 1) << nodes << " nodes in " << domains;
      }
    }
  }
}

}  // namespace
}  // namespace chunkwise::balance
