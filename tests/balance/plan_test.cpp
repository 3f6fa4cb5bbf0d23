#include <gmock/gmock.h>

#include "balance/planner.h"
#include "balance/world.h"
#include "io/random.h"

namespace chunkwise::balance {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

constexpr uint64_t kMiB = uint64_t{1} << 20;
constexpr uint64_t kGiB = uint64_t{1} << 30;

size_t runs_of(const World& world, TableId table) {
  size_t runs = 0;
  CellId last;
  for (const Range* range : world.layout.ranges_in(table)) {
    runs += std::exchange(last, world.layout.cell_of(*range)) != last ? 1 : 0;
  }
  return runs;
}

size_t runs_of_holders(const World& world, TableId table) {
  size_t runs = 0;
  std::vector<NodeId> last;
  for (const Range* range : world.layout.ranges_in(table)) {
    runs += std::ranges::is_permutation(last, range->nodes()) ? 0 : 1;
    last = range->nodes();
  }
  return runs;
}

TEST(Plan, OneRangeEndsUpEvenlyOnEveryNode) {
  for (const size_t nodes : {4, 5, 7, 16, 32}) {
    for (const uint64_t bytes : {nodes * 16 * kMiB, nodes * kGiB}) {
      World world(nodes);
      world.create(bytes);
      ASSERT_TRUE(world.settle());
      EXPECT_LT(world.imbalance(), 1.2) << nodes << " nodes, " << bytes;
      EXPECT_LE(world.sets_in_use(), nodes);
      RecordProperty(
          fmt::format("copied_{}_{}", nodes, bytes / kMiB),
          fmt::format("{:.2f} of the table, {} ranges in {} runs, imbalance {:.2f}",
                      static_cast<double>(world.copied_bytes) / static_cast<double>(bytes),
                      world.layout.ranges().size(), runs_of_holders(world, {1}),
                      world.imbalance()));
      EXPECT_LT(world.copied_bytes, 4 * bytes) << nodes;
      for (const auto& [id, range] : world.layout.ranges()) {
        EXPECT_LE(world.bytes(range), world.settings.range_bytes);
      }
    }
  }
}

TEST(Plan, TheRangesOfOneLargeKeyEndUpOnDifferentNodesInEveryCell) {
  World world(48, 0, 12);
  const Schema schema = Schema::make({{"account"}, {"time"}}, {"account", "time"});
  const auto key = [&](int64_t account, int64_t time) {
    return make_key(schema, std::array{Field(account), Field(time)});
  };
  CreateTable create{TableId{1}, "t", schema};
  for (int64_t account = 1; account < 280; ++account) {
    for (int64_t time = 0; time < (account == 100 ? 9 : 1); ++time) {
      create.cuts.push_back(key(account, time));
    }
  }
  world.sizes[create.id] = 1;
  world.range_bytes = 100 * kMiB;
  world.commit(create);
  ASSERT_TRUE(world.settle());
  std::set<NodeId> nodes;
  std::set<CellId> cells;
  for (const Range* range : world.layout.ranges_in(create.id, {key(100, 0), key(100, 8)})) {
    std::ranges::copy(range->nodes(), std::inserter(nodes, nodes.end()));
    cells.insert(world.layout.cell_of(*range));
  }
  EXPECT_GE(nodes.size(), 22);
  EXPECT_EQ(cells.size(), 4);
  EXPECT_LT(world.imbalance(), 1.2);
  EXPECT_LT(world.copied_bytes, world.range_bytes * 3 * 24);
}

TEST(Plan, LeavesAloneATinyTableAnEvenOneAndOneCutForALoad) {
  World world(5);
  world.create(kMiB);
  world.create(2 * kGiB, 50);
  world.create(0, 50);
  EXPECT_THAT(world.plan(), IsEmpty());
}

TEST(Plan, ATableCutForItsNodesStaysAsItIsWhileItGrows) {
  World world(48, 0, 12);
  const TableId table = world.create(48 * 300 * kMiB, 48 * BalanceSettings::kRangesPerNode);
  Random random(1);
  for (int round = 0; round < 20; ++round) {
    world.sizes[table] += world.sizes[table] / 50;
    Survey survey = world.survey();
    for (auto& [id, range] : survey.ranges) {
      range.bytes = *range.bytes / 100 * (92 + random.below(17));
    }
    ASSERT_THAT(plan(world.layout, survey, {}, world.settings), IsEmpty()) << round;
  }
}

TEST(Plan, MovesNothingForAFewKilobytesAndKeepsToItsBudget) {
  World world(3);
  world.settings.range_bytes = 64 * kMiB;
  const TableId table = world.create(100'000, 50);
  world.join();
  Survey survey = world.survey();
  for (auto& [id, range] : survey.ranges) {
    range.settled = false;
  }
  EXPECT_THAT(plan(world.layout, survey, {}, world.settings), IsEmpty());
  world.sizes[table] = 2 * kGiB;
  survey = world.survey();
  const auto copies_to_new_node = [&] {
    return std::ranges::count_if(plan(world.layout, survey, {}, world.settings),
                                 [](const Action& action) { return !action.swaps.empty(); });
  };
  EXPECT_EQ(copies_to_new_node(), 2);
  survey.nodes[NodeId{4}].backlog = 5;
  EXPECT_EQ(copies_to_new_node(), 7);
}

TEST(Plan, ACopyToANodeThatHasLeftIsNotCountedOn) {
  World world(3);
  const Range& range = *world.layout.ranges_in(world.create(kMiB)).front();
  const Action copy{.range = {range.id, range.version},
                    .swaps = {{.removed = range.nodes().front(), .added = NodeId{4}}}};
  EXPECT_THAT(plan(world.layout, world.survey(), {&copy, 1}, world.settings), IsEmpty());
}

TEST(Plan, ManySmallTablesAreEvenInTotal) {
  World world(3);
  for (int i = 0; i < 60; ++i) {
    world.create(kMiB);
  }
  world.join();
  world.join();
  ASSERT_TRUE(world.settle());
  EXPECT_LT(world.imbalance(), 1.1);
}

TEST(Plan, RangesOfUnknownSizeAreNotMerged) {
  World world(3);
  world.create(kMiB, 10);
  ASSERT_FALSE(world.plan().empty());
  Survey survey = world.survey();
  for (auto& [id, condition] : survey.ranges) {
    condition.bytes.reset();
  }
  EXPECT_TRUE(balance::plan(world.layout, survey, {}, world.settings).empty());
}

TEST(Plan, ATableThatShrinksIsMerged) {
  World world(5);
  const TableId table = world.create(2 * kGiB, 50);
  world.sizes[table] = kMiB;
  ASSERT_TRUE(world.settle());
  EXPECT_EQ(world.layout.ranges().size(), 1U);
}

TEST(Plan, ASilentNodeCausesNothingAndALostOneIsReplaced) {
  World world(9, 3);
  world.create(9 * kGiB, 270);
  const uint64_t held = 3 * kGiB;
  world.conditions[{4}].health = Health::kSilent;
  EXPECT_THAT(world.plan(), IsEmpty());

  world.conditions[{4}].health = Health::kLost;
  ASSERT_TRUE(world.settle());
  EXPECT_THAT(world.layout.ranges_on({4}), IsEmpty());
  EXPECT_LT(world.copied_bytes, 3 * held);
  for (const auto& [id, range] : world.layout.ranges()) {
    EXPECT_EQ(world.distinct(range, &NodeInfo::domain), 3U);
  }
}

TEST(Plan, RangesWithOneCopyLeftAreRepairedFirstAndThoseWithNoneAreLeft) {
  World world(5);
  world.settings.copies_per_node = 1;
  world.create(2 * kGiB, 50);
  world.conditions[{1}].health = world.conditions[{2}].health = Health::kLost;
  const Survey survey = world.survey();
  const std::vector<Action> actions = world.plan();
  ASSERT_FALSE(actions.empty());
  EXPECT_EQ(survey.ranges.at(actions.front().range.id).whole.size(), 1U);

  world.conditions[{3}].health = Health::kLongLost;
  ASSERT_TRUE(world.settle());
  const Range& stranded = *world.layout.ranges_on({3}).front();
  EXPECT_THAT(stranded.nodes(), UnorderedElementsAre(NodeId{1}, NodeId{2}, NodeId{3}));
}

TEST(Plan, WithNoSpareAHolderIsGivenUpLateAndTakenBackWhenItReturns) {
  World world(3);
  world.create(kMiB);
  world.conditions[{3}].health = Health::kLost;
  EXPECT_THAT(world.plan(), IsEmpty());
  world.conditions[{3}].health = Health::kLongLost;
  ASSERT_TRUE(world.settle());
  EXPECT_THAT(world.layout.ranges_on({3}), IsEmpty());
  world.conditions[{2}].health = Health::kLongLost;
  EXPECT_THAT(world.plan(), IsEmpty());
  world.conditions.clear();
  ASSERT_TRUE(world.settle());
  EXPECT_EQ(world.layout.ranges().front().second.holders.size(), 3U);
}

TEST(Plan, AHolderThatCannotMendItsCopyIsReplaced) {
  World world(4);
  world.create(kMiB);
  Survey survey = world.survey();
  RangeCondition& condition = survey.ranges.begin()->second;
  const NodeId holder = condition.whole.back();
  condition.whole.pop_back();
  EXPECT_THAT(plan(world.layout, survey, {}, world.settings), IsEmpty());
  condition.broken = {holder};
  EXPECT_THAT(plan(world.layout, survey, {}, world.settings).at(0).swaps,
              ElementsAre(Swap{holder, {4}}));
}

TEST(Plan, DrainingWaitsForRoomAndThenTheNodeLeaves) {
  World world(3);
  world.create(kGiB, 30);
  world.commit(DrainNode{{1}});
  EXPECT_THAT(world.plan(), IsEmpty());
  std::vector<Address> voters = choose_voters(world.layout, world.survey(), {"n1", "n2", "n3"});
  EXPECT_THAT(voters, ElementsAre("n1", "n2", "n3"));

  world.join();
  ASSERT_TRUE(world.settle());
  EXPECT_THAT(nodes_to_remove(world.layout, world.survey(), voters), IsEmpty());
  voters = choose_voters(world.layout, world.survey(), voters);
  EXPECT_THAT(voters, UnorderedElementsAre("n2", "n3", "n4"));
  EXPECT_THAT(nodes_to_remove(world.layout, world.survey(), voters), ElementsAre(NodeId{1}));
}

TEST(Plan, ARangeThatWaitsToMoveSplitsUnlessItLacksACopy) {
  World world(4);
  world.create(30 * kGiB, 30);
  const auto splits_on_first = [&] {
    return std::ranges::count_if(world.plan(), [&](const Action& action) {
      return action.split && world.layout.range(action.range.id)->holder({1}) != nullptr;
    });
  };
  world.commit(DrainNode{{1}});
  EXPECT_EQ(world.plan().size(), 30U);
  EXPECT_GT(splits_on_first(), 0);
  world.conditions[{1}].health = Health::kLost;
  EXPECT_EQ(splits_on_first(), 0);
  world.conditions[{1}].health = Health::kUp;
  ASSERT_TRUE(world.settle());
  EXPECT_EQ(world.layout.count_on({1}), 0U);
}

TEST(Plan, ADrainLeavesTheLogAMajorityWithoutTheNodesInMaintenance) {
  World world(5);
  const std::vector<Address> all{"n1", "n2", "n3", "n4", "n5"};
  const auto choose = [&](const std::set<Address>& out_of_touch = {}) {
    return choose_voters(world.layout, world.survey(), all, out_of_touch);
  };
  world.commit(SetMaintenance{{{1}, {2}}, Maintenance{1, 1}});
  world.commit(DrainNode{{5}});
  EXPECT_THAT(choose(), ElementsAre("n1", "n3", "n4"));
  world.commit(DrainNode{{4}});
  EXPECT_EQ(choose(), all);
  world.commit(SetMaintenance{{NodeId{2}}});
  EXPECT_EQ(choose({"n2"}), all);
  EXPECT_THAT(choose(), ElementsAre("n1", "n2", "n3"));
}

TEST(Plan, ANodeThatWasSeatedAsItWentIntoMaintenanceMakesWay) {
  World world(4);
  world.commit(SetMaintenance{{{1}, {2}}, Maintenance{1, 1}});
  EXPECT_THAT(choose_voters(world.layout, world.survey(), {"n1", "n2", "n3"}),
              UnorderedElementsAre("n1", "n3", "n4"));
}

TEST(Plan, ADrainGivesNoRangeASecondHolderInMaintenance) {
  World world(3);
  world.create(kGiB, 30);
  world.commit(SetMaintenance{{{1}, world.join()}, Maintenance{1, 1}});
  world.commit(DrainNode{{2}});
  for (const Health health : {Health::kUp, Health::kSilent}) {
    world.conditions[{1}].health = health;
    EXPECT_THAT(world.plan(), IsEmpty());
  }
  world.commit(SetMaintenance{{NodeId{4}}});
  EXPECT_FALSE(world.plan().empty());
}

// One range on nodes 1 to 3, of which 2 is draining. Node 1 and the only spare are in maintenance.
class DrainInMaintenance : public testing::Test {
 protected:
  DrainInMaintenance() {
    range = world.layout.ranges_in(world.create(0)).front()->id;
    world.commit(SetMaintenance{{{1}, world.join()}, Maintenance{1, 1}});
    world.commit(DrainNode{{2}});
    survey = world.survey();
    survey.ranges.at(range).whole = {{1}, {3}};
  }

  std::vector<Action> actions() { return plan(world.layout, survey, {}, world.settings); }
  void expect_repair() {
    ASSERT_EQ(actions().size(), 1U);
    EXPECT_EQ(actions().front().swaps, (std::vector<Swap>{{{2}, {4}}}));
  }

  World world{3};
  RangeId range;
  Survey survey;
};

TEST_F(DrainInMaintenance, ACopyThatIsNotYetReportedMakesNoRepair) {
  EXPECT_THAT(actions(), IsEmpty());
  survey.ranges.at(range).broken = {NodeId{2}};
  expect_repair();
}

TEST_F(DrainInMaintenance, AHolderThatANewLeaderHasYetToHearMakesNoRepair) {
  survey.nodes.at({2}).health = Health::kSilent;
  EXPECT_THAT(actions(), IsEmpty());
  survey.nodes.at({2}).health = Health::kLost;
  expect_repair();
}

TEST_F(DrainInMaintenance, ACopyThatAFailingDiskLacksIsRepaired) {
  survey.nodes.at({2}).disk_failing = true;
  expect_repair();
}

TEST(Plan, ATableMadeDuringDrainsHasAMajorityWithoutTheNodesInMaintenance) {
  std::vector<NodeId> nodes{{1}, {2}, {3}, {4}, {5}};
  do {
    World world(5);
    world.commit(SetMaintenance{{nodes[0], nodes[1]}, Maintenance{1, 1}});
    world.commit(DrainNode{nodes[2]});
    world.commit(DrainNode{nodes[3]});
    for (const Range* range : world.layout.ranges_in(world.create(kGiB, 4))) {
      ASSERT_EQ(world.distinct(*range, &NodeInfo::address), kCopies);
      ASSERT_TRUE(range->holder(nodes[0]) == nullptr || range->holder(nodes[1]) == nullptr);
    }
    world.commit(SetMaintenance{{nodes[0], nodes[1]}});
    ASSERT_TRUE(world.settle());
    ASSERT_EQ(world.layout.count_on(nodes[2]) + world.layout.count_on(nodes[3]), 0U);
  } while (std::ranges::next_permutation(nodes).found);
}

TEST(Plan, ATableThatWasPlannedBeforeAMaintenanceHasAMajorityWithoutIt) {
  for (const bool drains : {false, true}) {
    World world(6);
    const CreateTable create{.id = {1},
                             .name = "t",
                             .cuts = {key_at(1), key_at(2), key_at(3), key_at(4), key_at(5)},
                             .holders = choose_runs(world.layout, 6, {})};
    world.commit(SetMaintenance{{{1}, {2}}, Maintenance{1, 1}});
    if (drains) world.commit(DrainNode{{6}});
    world.commit(create);
    for (const Range* range : world.layout.ranges_in(create.id)) {
      EXPECT_TRUE(range->holder({1}) == nullptr || range->holder({2}) == nullptr) << drains;
    }
  }
}

TEST(Plan, ARangeThatIsGivenUpGoesToNodesInMaintenanceOnlyForWantOfOthers) {
  const auto holders_among = [](uint64_t nodes, uint32_t protocol) {
    World world(0);
    const CreateTable create{.id = {1}, .name = "t", .holders = {{{1}, {2}, {3}}}};
    while (world.layout.nodes().size() < nodes) {
      world.join("", protocol);
    }
    world.commit(create);
    world.commit(SetMaintenance{{{4}, {5}}, Maintenance{1, 1}});
    const Range lost = world.layout.range_at(create.id, {});
    world.commit(GiveUpRanges{.table = create.id,
                              .losses = {{lost.id, lost.version, KeySet(lost.keys)}},
                              .gone = {{1}, {2}, {3}}});
    return world.layout.range_at(create.id, {}).nodes();
  };
  using Nodes = std::vector<NodeId>;
  EXPECT_EQ(holders_among(8, kProtocol), (Nodes{{6}, {7}, {8}}));
  EXPECT_EQ(holders_among(7, kProtocol), (Nodes{{6}, {7}, {4}}));
  EXPECT_EQ(holders_among(6, kProtocol), (Nodes{{6}, {4}, {5}}));
  EXPECT_EQ(holders_among(8, 4), (Nodes{{7}, {8}, {4}}));  // As that release did.
}

TEST(Plan, ACopyThatWasPlacedAsItsNodeWentIntoMaintenanceMovesOn) {
  World world(3);
  const Range range = *world.layout.ranges_in(world.create(0)).front();
  const NodeId late = world.join();
  world.join();
  world.commit(SetMaintenance{{{1}, late}, Maintenance{1, 1}});
  world.perform({.range = {range.id, range.version}, .swaps = {{NodeId{2}, late}}});
  ASSERT_TRUE(world.settle());
  EXPECT_EQ(world.layout.count_on({1}) + world.layout.count_on(late), 1U);
}

TEST(Plan, RunningActionsAreCountedAndNotRepeated) {
  World world(3);
  world.create(2 * kGiB, 50);
  world.join();
  const std::vector<Action> running = world.plan();
  EXPECT_EQ(running.size(), world.settings.copies_per_node);
  EXPECT_THAT(plan(world.layout, world.survey(), running, world.settings), IsEmpty());
}

TEST(Plan, AGrowingTailMovesOnAndOtherSplitsStay) {
  World world(6);
  const TableId table = world.create(6 * 70 * kMiB, 6);
  Survey survey = world.survey();
  const Range& tail = *world.layout.ranges_in(table).back();
  survey.ranges[tail.id].growth = 1e6;
  const std::vector<Action> actions = plan(world.layout, survey, {}, world.settings);
  ASSERT_EQ(actions.size(), 6U);
  for (const Action& action : actions) {
    EXPECT_EQ(action.split->tail, action.range.id == tail.id);
    EXPECT_EQ(action.swaps.size(), action.range.id == tail.id ? 3U : 0U);
  }
}

TEST(Plan, SplitsStopBeforeTheLayoutOutgrowsAMessage) {
  World world(3);
  world.create(64 * kGiB);
  ASSERT_TRUE(world.plan().at(0).split);
  const TableId wordy{2};
  CreateTable create{wordy, "wordy"};
  for (uint64_t position = 1; position <= 15; ++position) {
    create.cuts.push_back({key_at(position).bytes + Bytes(kMaxMessageBytes / 32, 'x')});
  }
  world.commit(create);
  EXPECT_THAT(world.plan(), IsEmpty());
  world.commit(DropTable{wordy});
  EXPECT_TRUE(world.plan().at(0).split);
}

TEST(Plan, WriteLoadCountsAsWellAsSize) {
  World world(6);
  world.create(kGiB, 60);
  Survey survey = world.survey();
  for (const Range* range : world.layout.ranges_on({1})) {
    survey.ranges[range->id].growth = 1e6;
  }
  const std::vector<Action> actions = plan(world.layout, survey, {}, world.settings);
  ASSERT_FALSE(actions.empty());
  EXPECT_GT(survey.ranges[actions.front().range.id].growth, 0);
}

TEST(Plan, EvenScansMoveNothingAndAMuchReadRangeIsSplit) {
  World world(8);
  world.create(4 * kGiB, 64);
  ASSERT_TRUE(world.settle());
  Survey survey = world.survey();
  for (auto& [id, range] : survey.ranges) {
    range.read_load = static_cast<double>(*range.bytes) / kGiB;
  }
  EXPECT_THAT(plan(world.layout, survey, {}, world.settings), IsEmpty());
  const RangeId hot = survey.ranges.begin()->first;
  survey.ranges[hot].read_load = 2;
  const std::vector<Action> actions = plan(world.layout, survey, {}, world.settings);
  ASSERT_FALSE(actions.empty());
  EXPECT_EQ(actions.front().range.id, hot);
  EXPECT_TRUE(actions.front().split);
}

TEST(Plan, BesideJobsFewRangesMoveAtOnceUnlessToEmptyNodesOrAsRepairs) {
  World world(48, 0, 12);
  const auto plan_beside_jobs = [&] {
    Survey survey = world.survey();
    for (auto& [id, range] : survey.ranges) {
      range.read_load = 0.05;
    }
    return plan(world.layout, survey, {}, world.settings);
  };
  const TableId table = world.create(30 * kGiB, 288);
  ASSERT_TRUE(world.settle());
  for (size_t i = 0; i < 288; i += 24) {
    const std::vector<const Range*> ranges = world.layout.ranges_in(table);
    const Swap to_another_cell{ranges[i]->nodes()[0], ranges[(i + 145) % 288]->nodes()[0]};
    world.perform({.range = {ranges[i]->id, ranges[i]->version}, .swaps = {to_another_cell}});
  }
  EXPECT_GT(world.plan().size(), 6);
  EXPECT_EQ(plan_beside_jobs().size(), 2);

  ASSERT_TRUE(world.settle());
  world.conditions[NodeId{1}].health = Health::kLost;
  EXPECT_GT(plan_beside_jobs().size(), 4);

  world.conditions.clear();
  for (int i = 0; i < 12; ++i) {
    world.join();
  }
  world.perform(world.plan().front());  // A new cell's run begins with one range.
  EXPECT_GT(plan_beside_jobs().size(), 4);
}

TEST(Plan, ALoadThatSomeCellsReportFirstMovesNothing) {
  World world(48, 0, 12);
  const TableId table = world.create(30 * kGiB, 288);
  ASSERT_TRUE(world.settle());
  LayoutChange load{.epoch = world.layout.version().next(), .tables = {*world.layout.table(table)}};
  load.tables[0].last_load = load.epoch;
  Planner planner(world.settings);
  Time now;
  const auto look = [&](std::vector<LayoutChange> changes, uint32_t loaded_cells) {
    News news{.changes = std::move(changes), .now = now += 500ms};
    news.survey.nodes = world.survey().nodes;
    for (const auto& [id, node] : world.layout.nodes()) {
      const bool has_it = node.cell.value <= loaded_cells;
      NodeReport report{id, node.incarnation, has_it ? load.epoch : world.layout.version()};
      for (const Range* range : world.layout.ranges_on(id)) {
        report.replicas.push_back({range->id, has_it ? world.bytes(*range) : 0});
      }
      news.census.record(std::move(report), now);
    }
    return planner.plan(std::move(news)).size();
  };
  EXPECT_EQ(look({world.layout.as_change()}, 0), 0);
  EXPECT_EQ(look({load}, 2), 0);
  EXPECT_EQ(look({}, 4), 0);
}

TEST(Plan, NewRangesDoNotMakeTheOthersSeemMuchRead) {
  World world(8);
  world.create(8 * kGiB, 64);
  ASSERT_TRUE(world.settle());
  Survey survey = world.survey();
  for (auto& [id, range] : survey.ranges) {
    range.settled = id.value % 4 == 0;
    range.read_load = range.settled ? static_cast<double>(*range.bytes) / kGiB : 0;
  }
  EXPECT_THAT(plan(world.layout, survey, {}, world.settings), IsEmpty());
}

TEST(Plan, ALargeClustersVotersEndUpWithNoRanges) {
  const std::vector<Address> voters{"n1", "n2", "n3", "n4", "n5"};
  World world(68);
  world.create(64 * kGiB, 400);
  const auto dedicated = [&] {
    return choose_dedicated(world.layout, world.survey(), voters, world.settings);
  };
  EXPECT_THAT(dedicated(), IsEmpty());
  world.join();
  world.commit(DedicateNodes{dedicated()});
  world.create(kGiB, 200);
  world.conditions[{40}].health = Health::kLost;
  ASSERT_TRUE(world.settle());
  ASSERT_EQ(dedicated().size(), voters.size());
  for (const NodeId node : dedicated()) {
    EXPECT_THAT(world.layout.ranges_on(node), IsEmpty());
  }
}

TEST(Plan, CellsEndUpWithEqualSharesInAFewLongRuns) {
  World world(48, 3, 6);
  const TableId table = world.create(20 * kGiB);
  ASSERT_TRUE(world.settle());
  EXPECT_LT(world.imbalance(), 1.3);
  EXPECT_LE(runs_of(world, table), 3 * world.layout.cells().size());
  RecordProperty("copied", fmt::format("{:.2f} of the table, {} runs, imbalance {:.2f}",
                                       static_cast<double>(world.copied_bytes) / (20 * kGiB),
                                       runs_of(world, table), world.imbalance()));
  for (const auto& [id, range] : world.layout.ranges()) {
    EXPECT_EQ(world.distinct(range, &NodeInfo::cell), 1U);
  }
}

TEST(Plan, NewNodesTakeTheirShareWithLittleElseMoving) {
  World world(32, 0, 8);
  world.create(32 * kGiB, 800);
  for (int i = 0; i < 8; ++i) {
    world.join();
  }
  ASSERT_TRUE(world.settle());
  const double least = 3.0 * 32 * kGiB * 8 / 40;
  EXPECT_LT(world.imbalance(), 1.15);
  EXPECT_LT(static_cast<double>(world.copied_bytes), 1.5 * least);
  RecordProperty("copied",
                 fmt::format("{:.2f} of the least, imbalance {:.2f}",
                             static_cast<double>(world.copied_bytes) / least, world.imbalance()));
}

TEST(Voters, GrowWithTheClusterAcrossDomains) {
  World world(0, 3);
  std::vector<Address> voters{"n1"};
  for (const size_t expected : {1, 1, 1, 3, 3, 5, 5, 5}) {
    voters = choose_voters(world.layout, world.survey(), voters);
    EXPECT_EQ(voters.size(), expected);
    world.join();
  }
  EXPECT_THAT(choose_voters(world.layout, world.survey(), {"n1", "n4", "n7", "n2", "n5"}),
              UnorderedElementsAre("n1", "n4", "n3", "n2", "n5"));
}

TEST(Voters, ALostOneIsReplacedOnlyByALiveSpare) {
  World world(6);
  const std::vector<Address> voters{"n1", "n2", "n3", "n4", "n5"};
  world.conditions[{2}].health = Health::kSilent;
  EXPECT_EQ(choose_voters(world.layout, world.survey(), voters), voters);
  world.conditions[{2}].health = Health::kLost;
  EXPECT_THAT(choose_voters(world.layout, world.survey(), voters),
              ElementsAre("n1", "n6", "n3", "n4", "n5"));
  world.conditions[{6}].health = Health::kSilent;
  EXPECT_EQ(choose_voters(world.layout, world.survey(), voters), voters);
}

TEST(Voters, ADrainingOneLeavesThoughALostNodeCannotTakeItsSeat) {
  for (const uint32_t lost : {2, 6}) {
    World world(6);
    world.conditions[{lost}].health = Health::kLost;
    world.commit(DrainNode{{1}});
    std::vector<Address> voters{"n1", "n2", "n3", "n4", "n5"};
    for (int round = 0; round < 2; ++round) {
      voters = choose_voters(world.layout, world.survey(), voters);
      EXPECT_THAT(voters, UnorderedElementsAre(lost == 2 ? "n6" : "n2", "n3", "n4", "n5"));
    }
  }
}

void disturb(World& world, Random& random) {
  const NodeId node{static_cast<uint32_t>(1 + random.below(world.layout.nodes().size()))};
  switch (random.below(7)) {
    case 0:
      world.join();
      return;
    case 1:
      return world.commit(DrainNode{node, random.chance(0.5)});
    case 2:
      world.conditions[node].health = static_cast<Health>(random.below(4));
      return;
    case 3:
      world.conditions[node].disk_failing = random.chance(0.5);
      return;
    case 4:
      world.create(1 + random.below(kGiB), 1 + random.below(20));
      return;
    case 5:
      world.sizes.begin()->second = 1 + random.below(random.chance(0.5) ? kGiB : 10 * kMiB);
      return;
    default:
      world.conditions.clear();
  }
}

// World checks every step on the way.
TEST(Plan, AnyHistoryComesToRestInAGoodPlacement) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    World world(1 + random.below(20), random.below(5), 3 + random.below(10));
    world.create(1 + random.below(kGiB));
    for (int step = 0; step < 30; ++step) {
      disturb(world, random);
      if (random.chance(0.3)) ASSERT_TRUE(world.settle());
      for (const Action& action : world.plan()) {
        if (random.chance(0.7)) world.perform(action);
      }
    }
    world.conditions.clear();
    for (uint32_t node = 1; node <= world.layout.nodes().size(); ++node) {
      world.commit(DrainNode{{node}, false});
    }
    ASSERT_TRUE(world.settle());
    EXPECT_LE(world.sets_in_use(), 2 * world.layout.nodes().size());
    for (const auto& [id, range] : world.layout.ranges()) {
      EXPECT_EQ(range.holders.size(), world.layout.copies());
      EXPECT_LE(world.bytes(range), world.settings.range_bytes);
    }
  }
}

}  // namespace
}  // namespace chunkwise::balance
