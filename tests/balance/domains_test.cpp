// Ranges across failure domains, whatever the cells.
#include <gmock/gmock.h>

#include <ranges>

#include "balance/world.h"
#include "io/random.h"

namespace chunkwise::balance {
namespace {

constexpr uint64_t kGiB = uint64_t{1} << 30;
constexpr uint32_t kProtocolByCell = 2;

using Racks = std::vector<std::pair<std::string, size_t>>;

void add_racks(World& world, const Racks& racks, uint32_t protocol = kProtocol) {
  for (const auto& [rack, count] : racks) {
    for (size_t i = 0; i < count; ++i) {
      world.join(rack, protocol);
    }
  }
}

size_t misplaced(const World& world, size_t domains = kCopies) {
  return std::ranges::count_if(world.layout.ranges(), [&](const auto& entry) {
    return world.distinct(entry.second, &NodeInfo::domain) < domains;
  });
}

// False if it never comes to rest. No step may take a range out of a domain that it needs.
bool settle_step_by_step(World& world, size_t domains) {
  for (int round = 0; round < 2000; ++round) {
    const std::vector<Action> actions = world.plan();
    if (actions.empty()) return true;
    for (const Action& action : actions) {
      std::vector<NodeId> holders = world.layout.range(action.range.id)->nodes();
      for (const Swap& swap : action.swaps) {
        const size_t before = world.distinct(holders, &NodeInfo::domain);
        std::erase(holders, swap.removed);
        if (swap.added) holders.push_back(swap.added);
        EXPECT_GE(world.distinct(holders, &NodeInfo::domain), std::min(before, domains));
      }
      world.perform(action);
    }
  }
  return false;
}

TEST(Domains, OnlyATableThatOutgrowsItsNodesMovesWhileAZoneIsAwaited) {
  World world(24, 3);
  world.create(30 * kGiB, 300);
  const TableId growing = world.create(1);
  ASSERT_TRUE(world.settle());
  for (const auto& [id, node] : world.layout.nodes()) {
    if (node.domain == "zone1") world.conditions[id] = {.health = Health::kLost, .awaited = true};
  }
  EXPECT_THAT(world.plan(), testing::IsEmpty());
  world.sizes[growing] = 10 * kGiB;
  ASSERT_TRUE(world.settle());
  EXPECT_LT(world.imbalance(growing), 2);
  for (const Range* range : world.layout.ranges_in(TableId{1})) {
    EXPECT_EQ(world.distinct(*range, &NodeInfo::domain), kCopies);
  }
}

TEST(Domains, ANewTableIsInThreeWhenRacksJoinOneByOne) {
  World world(0);
  add_racks(world, {{"A", 9}, {"B", 9}, {"C", 9}, {"D", 9}});
  world.create(0, 360);
  EXPECT_EQ(misplaced(world), 0);
  for (const auto& [id, node] : world.layout.nodes()) {
    EXPECT_GT(world.layout.count_on(id), 0) << id.value;
  }
}

TEST(Domains, StoredCommandsPlaceAsTheyDidAndTheBalancerMendsThat) {
  World world(0);
  add_racks(world, {{"A", 9}, {"B", 9}, {"C", 9}, {"D", 9}}, kProtocolByCell);
  world.create(0, 360);
  EXPECT_EQ(misplaced(world, 2), 40);
  ASSERT_TRUE(settle_step_by_step(world, kCopies));
  EXPECT_EQ(misplaced(world), 0);
}

TEST(Domains, ARepairLeavesItsCellForTheThird) {
  World world(36, 3);
  world.create(0, 360);
  world.conditions[{34}].health = world.conditions[{35}].health = Health::kLost;
  ASSERT_TRUE(settle_step_by_step(world, kCopies));
  EXPECT_EQ(world.layout.count_on({34}), 0);
  EXPECT_EQ(misplaced(world), 0);
}

TEST(Domains, AnyNodesThatJoinFullCellsGetTheirShare) {
  for (const size_t added : {1, 2, 8, 20}) {
    World world(0);
    add_racks(world, {{"A", 11}, {"B", 11}, {"C", 10}});
    world.create(64 * kGiB, 800);
    add_racks(world, {{"D", added}});
    ASSERT_TRUE(settle_step_by_step(world, kCopies));
    for (const auto& [id, node] : world.layout.nodes()) {
      EXPECT_GT(world.layout.count_on(id), 0) << added << " added, node " << id.value;
    }
    EXPECT_LT(world.imbalance(), 1.3) << added;
    EXPECT_EQ(misplaced(world), 0);
  }
}

TEST(Domains, TheOnlyNodeOfAZoneInItsCellHoldsNoMoreThanOthers) {
  World world(0);
  add_racks(world, {{"A", 11}, {"B", 11}, {"C", 10}});
  world.create(64 * kGiB, 800);
  add_racks(world, {{"A", 1}, {"B", 1}, {"C", 11}});
  ASSERT_TRUE(settle_step_by_step(world, kCopies));
  // The zones' sizes force 1.25.
  EXPECT_LT(world.imbalance(), 1.45);
}

TEST(Domains, TheLogDoesNotKeepTheOnlyNodeOfTheThird) {
  World world(0);
  add_racks(world, {{"C", 1}, {"A", 40}, {"B", 40}});
  const std::vector<Address> voters{"n1", "n2", "n3", "n42", "n43"};
  EXPECT_THAT(choose_dedicated(world.layout, world.survey(), voters, world.settings),
              testing::ElementsAre(NodeId{2}, NodeId{3}, NodeId{42}, NodeId{43}));
}

TEST(Domains, NoneOfThreeHasAMajorityOfTheLog) {
  World world(0);
  std::vector<Address> voters{"n1"};
  const auto grow = [&](const Racks& racks) {
    add_racks(world, racks);
    voters = choose_voters(world.layout, world.survey(), voters);
    std::map<std::string, int> in_domain;
    for (const Address& voter : voters) {
      ++in_domain[world.layout.node_at(voter)->domain];
    }
    return in_domain;
  };
  using Seats = std::map<std::string, int>;
  EXPECT_EQ(grow({{"A", 5}}), (Seats{{"A", 5}}));
  EXPECT_EQ(grow({{"B", 1}, {"C", 1}}), (Seats{{"A", 1}, {"B", 1}, {"C", 1}}));
  EXPECT_EQ(grow({{"B", 1}}), (Seats{{"A", 2}, {"B", 2}, {"C", 1}}));
}

TEST(Domains, EveryOrderOfJoiningAndFailingEndsInAsManyAsAreUp) {
  for (uint64_t seed = 0; seed < (kSanitized ? 10 : 100) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    World world(0, 0, 3 + random.below(10));
    const uint64_t racks = 2 + random.below(4);
    add_racks(world, {{"0", 3}});
    for (int step = 0; step < 8; ++step) {
      add_racks(world, {{fmt::to_string(random.below(racks)), 1 + random.below(6)}});
      world.conditions.clear();
      if (step > 1 && random.chance(0.5)) {
        const auto lost = static_cast<uint32_t>(1 + random.below(world.layout.nodes().size()));
        world.conditions[{lost}].health = Health::kLost;
      }
      std::vector<NodeId> up;
      std::ranges::copy_if(world.layout.nodes() | std::views::keys, std::back_inserter(up),
                           [&](NodeId node) { return world.is_up(node); });
      const size_t domains = std::min(kCopies, world.distinct(up, &NodeInfo::domain));
      const TableId table = world.create(1 + random.below(kGiB / 16), 1 + random.below(20));
      for (const Range* range : world.layout.ranges_in(table)) {
        EXPECT_GE(world.distinct(*range, &NodeInfo::domain), domains);
      }
      ASSERT_TRUE(settle_step_by_step(world, domains));
      EXPECT_EQ(misplaced(world, domains), 0);
    }
  }
}

TEST(Domains, AnyNodesThatDrainTogetherLoseTheirRanges) {
  for (uint64_t seed = 0; seed < (kSanitized ? 10 : 100) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    World world(0);
    const uint64_t racks = 2 + random.below(3);
    const uint64_t nodes = 6 + random.below(6);
    for (uint64_t i = 0; i < nodes; ++i) {
      world.join(fmt::to_string(i % racks));
    }
    world.create(kGiB / 16, 24);
    std::set<NodeId> draining;
    for (int i = 0; i < 3; ++i) {
      const NodeId node{static_cast<uint32_t>(1 + random.below(nodes))};
      if (draining.insert(node).second) world.commit(DrainNode{node});
    }
    std::vector<NodeId> staying;
    std::ranges::copy_if(world.layout.nodes() | std::views::keys, std::back_inserter(staying),
                         [&](NodeId node) { return !draining.contains(node); });
    const size_t domains = std::min(kCopies, world.distinct(staying, &NodeInfo::domain));
    ASSERT_TRUE(settle_step_by_step(world, domains));
    EXPECT_EQ(misplaced(world, domains), 0);
    for (const Range& range : world.layout.ranges() | std::views::values) {
      EXPECT_THAT(range.nodes(), testing::IsSubsetOf(staying));
    }
  }
}

// Machines of `each` nodes. With no racks, each node names a domain of its own.
void add_machines(World& world, size_t first, size_t end, size_t each, size_t racks) {
  for (size_t machine = first; machine < end; ++machine) {
    for (size_t i = 0; i < each; ++i) {
      world.join(racks == 0 ? "" : fmt::to_string(machine % racks), kProtocol,
                 fmt::to_string(machine));
    }
  }
}

TEST(Machines, NoneHasTwoCopiesOrAMajorityOfTheLogWhateverTheDomains) {
  for (const size_t racks : {0, 1, 2, 3}) {
    for (const size_t each : {2, 3, 8, 12}) {
      SCOPED_TRACE(fmt::format("{} racks, {} nodes each", racks, each));
      World world(0);
      add_machines(world, 0, 2, each, racks);
      world.create(kGiB, 12);
      std::vector<Address> voters = choose_voters(world.layout, world.survey(), {"n1"});
      add_machines(world, 2, 4, each, racks);
      for (const Range* range : world.layout.ranges_in(world.create(0, 30))) {
        EXPECT_EQ(world.distinct(*range, &NodeInfo::machine), kCopies);
      }
      const size_t domains = racks == 0 ? kCopies : racks;
      ASSERT_TRUE(settle_step_by_step(world, domains));
      EXPECT_EQ(misplaced(world, domains), 0);
      for (const Range& range : world.layout.ranges() | std::views::values) {
        EXPECT_EQ(world.distinct(range, &NodeInfo::machine), kCopies);
      }
      std::map<std::string, int> seats;
      for (const Address& voter : choose_voters(world.layout, world.survey(), voters)) {
        EXPECT_LE(++seats[world.layout.node_at(voter)->machine], 2);
      }
    }
  }
}

TEST(Machines, TheThirdIsNotForgottenUntilItIsReplaced) {
  World world(0);
  add_machines(world, 0, 3, 2, 1);
  world.conditions[{5}].health = world.conditions[{6}].health = Health::kForgotten;
  EXPECT_THAT(nodes_to_remove(world.layout, world.survey(), {}), testing::IsEmpty());
  add_machines(world, 3, 4, 2, 1);
  EXPECT_THAT(nodes_to_remove(world.layout, world.survey(), {}), testing::SizeIs(2));
}

}  // namespace
}  // namespace chunkwise::balance
