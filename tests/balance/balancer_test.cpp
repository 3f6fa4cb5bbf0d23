// The balancer on the real store in the simulator, with its default timings. Times are simulated.
#include "balance/balancer.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "balance/executor.h"
#include "balance/world.h"
#include "base/probe.h"
#include "ingest/store_node.h"
#include "io/sim/simulator.h"

namespace chunkwise {
namespace {

struct BalancedNode {
  BalancedNode(Env& env, bool found, StoreSettings settings = {})
      : store(env, {"n0", "n1", "n2"}, std::move(settings), found),
        balancer(env, store, {.range_bytes = 32 << 10}) {}

  StoreNode store;
  Balancer balancer;
};

class BalancerTest : public testing::Test {
 protected:
  static constexpr int kNodes = 8;

  explicit BalancerTest(uint64_t seed = 1) : simulator(seed) {
    spdlog::set_level(spdlog::level::off);
    for (int index = 0; index < kNodes; ++index) {
      simulator.add_node(fmt::format("n{}", index), [index](Env& env) {
        return std::make_shared<BalancedNode>(env, index == 0);
      });
    }
    simulator.run_for(5s);
    table = simulator.run_on(observer(), store().client().create_table("t", schema, soon())).id;
  }

  SimNode& observer() { return simulator.node("n7"); }
  StoreNode& store() { return observer().program<BalancedNode>().store; }
  const Layout& layout() { return store().view().layout(); }
  Time soon() { return observer().env().now() + 10s; }

  void append(int64_t count) {
    RecordBatch records = RecordBatch::with_all_columns(schema);
    for (; count > 0; --count, ++records.size) {
      records.columns[0].append(++last_key);
    }
    WriteRequest request{table, {WriterId{1}, ++batches}, WriteBatch::make(schema, records)};
    simulator.run_on(observer(), store().write(std::move(request), soon()));
  }

  void fill() {
    append(100'000);
    simulator.run_for(30s);
    ASSERT_GT(layout().ranges().size(), 24U);
  }

  const Schema schema = Schema::make({{"key"}}, {"key"});
  Simulator simulator;
  TableId table;
  int64_t last_key = 0;
  uint64_t batches = 0;
};

TEST_F(BalancerTest, EveryNodeFindsALogThatHasLeftTheSeedsAfterAPowerCut) {
  for (const Address seed : {"n0", "n1", "n2"}) {
    simulator.node(seed).kill();
    simulator.run_for(30s);
  }
  append(1);
  for (const Address seed : {"n0", "n1", "n2"}) {
    ASSERT_EQ(std::ranges::count(store().log().members(), seed), 0);
    simulator.node(seed).restore_disk({});
  }
  for (int index = 0; index < kNodes; ++index) {
    simulator.node(fmt::format("n{}", index)).reboot();
  }
  for (int index = 1; index < kNodes; ++index) {
    simulator.node(fmt::format("n{}", index)).start();  // Not n0, which would found a new cluster.
  }
  for (const Address seed : {"n1", "n2"}) {
    SimNode& node = simulator.node(seed);
    simulator.run_on(node, node.program<BalancedNode>().store.ready(), 5s);
  }
  append(1);
}

TEST_F(BalancerTest, ALostLeaderIsReplacedEverywhereWithinAMinute) {
  fill();
  const NodeId lost = layout().node_at("n0")->id;
  ASSERT_FALSE(layout().ranges_on(lost).empty());
  simulator.node("n0").kill();
  const Time began = simulator.now();
  EXPECT_TRUE(simulator.run_until([&] { return layout().ranges_on(lost).empty(); }, 60s));
  RecordProperty("seconds", fmt::format("{:.1f}", to_seconds(simulator.now() - began)));
  for (const auto& [id, range] : layout().ranges()) {
    EXPECT_EQ(range.holders.size(), kCopies);
  }
  simulator.run_for(1s);
  append(1);
  EXPECT_EQ(store().log().members().size(), 5U);
  EXPECT_EQ(std::ranges::count(store().log().members(), "n0"), 0);
}

TEST_F(BalancerTest, ALeaderThatIsElectedAgainGoesOnRepairingAnIdleCluster) {
  append(1);
  simulator.run_for(1min);
  const auto member = [&](const Address& address) -> LogMember& {
    return simulator.node(address).program<BalancedNode>().store.member();
  };
  const Address first = store().log().leader();
  // The lead goes round until one has it again, which takes less time than the balancer's pause.
  Address leader = first;
  for (std::set<Address> led; led.insert(leader).second;) {
    simulator.run_on(simulator.node(leader), member(leader).hand_over());
    const auto has_new_leader = [&] {
      const std::vector<Address> voters = member(first).voters();
      const auto found = std::ranges::find_if(voters, [&](const Address& voter) {
        return voter != leader && member(voter).is_leader();
      });
      if (found != voters.end()) leader = *found;
      return found != voters.end();
    };
    ASSERT_TRUE(simulator.run_until(has_new_leader, 5s));
  }
  simulator.run_for(1s);

  const std::vector<NodeId> holders = layout().ranges_in(table).front()->nodes();
  const NodeId lost = holders[layout().node(holders[0])->address == leader ? 1 : 0];
  simulator.node(layout().node(lost)->address).kill();
  EXPECT_TRUE(simulator.run_until([&] { return layout().count_on(lost) == 0; }, 30s));
}

TEST_F(BalancerTest, ALeaderThatIsCutOffFromTwoFollowersOnlyStopsNoWriteForLong) {
  fill();
  const Address leader = store().log().leader();
  std::vector<Address> followers = store().log().members();
  std::erase(followers, leader);
  std::erase(followers, observer().address());
  for (const Address& follower : std::span(followers).first(2)) {
    simulator.cut(leader, follower);
    simulator.cut(follower, leader);
  }
  for (int second = 0; second < 20; ++second) {
    RecordBatch records = RecordBatch::with_all_columns(schema);
    for (int64_t key = 1; key < last_key; key += 100, ++records.size) {
      records.columns[0].append(key);
    }
    WriteRequest request{table, {WriterId{1}, ++batches}, WriteBatch::make(schema, records)};
    // A range that is on both waits until they count as lost.
    simulator.run_on(observer(), store().write(std::move(request), soon() + 5s));
    simulator.run_for(1s);
  }
  EXPECT_TRUE(store().view().ranges_without_majority().empty());
}

TEST_F(BalancerTest, ARollingRestartCopiesNothing) {
  fill();
  const uint64_t swaps = probe_counter("balance.swap");
  for (int index = 0; index < kNodes - 1; ++index) {
    SimNode& node = simulator.node(fmt::format("n{}", index));
    node.reboot();
    simulator.run_for(10s);
    node.start();
    simulator.run_for(5s);
  }
  EXPECT_EQ(probe_counter("balance.swap"), swaps);
}

TEST_F(BalancerTest, TheTailOfGrowingKeysVisitsEveryNode) {
  const uint64_t tail_splits = probe_counter("balance.tail_split");
  std::set<NodeId> visited;
  for (int step = 0; step < 600; ++step) {
    append(100);
    simulator.run_for(100ms);
    const std::vector<NodeId> holders = layout().ranges_in(table).back()->nodes();
    visited.insert(holders.begin(), holders.end());
  }
  EXPECT_EQ(visited.size(), kNodes);
  EXPECT_GE(probe_counter("balance.tail_split") - tail_splits, 8U);
}

class SeededBalancerTest : public BalancerTest, public testing::WithParamInterface<uint64_t> {
 protected:
  SeededBalancerTest() : BalancerTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(, SeededBalancerTest,
                         testing::Range<uint64_t>(1, balance::kSanitized ? 2 : 9));

TEST_P(SeededBalancerTest, MuchReadKeysEndUpOnMoreNodes) {
  fill();
  const KeyInterval hot = layout().ranges_in(table)[5]->keys;
  std::map<NodeId, double> holders;  // With the share of those keys that each has.
  for (int second = 0; second < 180; ++second) {
    holders.clear();
    const std::vector<const Range*> ranges = layout().ranges_in(table, hot);
    for (const Range* range : ranges) {
      for (const NodeId node : range->nodes()) {
        holders[node] += 1.0 / static_cast<double>(ranges.size());
        StoreNode& holder =
            simulator.node(layout().node(node)->address).program<BalancedNode>().store;
        holder.note_read(table, range->keys, Duration(1s) / ranges.size());
      }
    }
    simulator.run_for(1s);
  }
  // They end up as four ranges, so some node must have two.
  EXPECT_GE(holders.size(), kNodes - 1);
  for (const auto& [node, share] : holders) {
    EXPECT_LE(share, 0.5) << node.value;
  }
}

TEST_F(BalancerTest, ANodeInMaintenanceIsReplacedOnlyOnceItsTimeIsUp) {
  fill();
  const NodeId node = layout().node_at("n5")->id;
  const auto set = [&](std::set<NodeId> nodes) {
    const SetMaintenance command{std::move(nodes), Maintenance{INT64_MAX, 120}};
    return simulator.run_on(observer(), attempt(store().client().submit(command, soon()))).ok();
  };
  ASSERT_TRUE(set({node}));
  const std::vector<NodeId> fellows = layout().ranges_on(node).at(0)->nodes();
  EXPECT_FALSE(set({fellows.front() == node ? fellows.back() : fellows.front()}));
  simulator.node("n5").kill();
  simulator.run_for(5s);
  const size_t held = layout().count_on(node);
  append(10);
  simulator.run_for(100s);
  EXPECT_EQ(layout().count_on(node), held);
  simulator.run_for(60s);
  EXPECT_TRUE(layout().in_maintenance().empty());
  EXPECT_EQ(layout().count_on(node), 0U);
}

TEST_F(BalancerTest, ACopyUnderWayGivesNoRangeASecondHolderInMaintenance) {
  append(1000);
  simulator.run_for(30s);
  ASSERT_EQ(layout().ranges().size(), 1U);
  const auto holders = [&] { return layout().ranges_in(table).front()->nodes(); };
  const std::vector<NodeId> before = holders();
  SimNode& leader = simulator.node(store().log().leader());
  const auto submit = [&](const Command& command) {
    ClusterClient& client = leader.program<BalancedNode>().store.client();
    simulator.run_on(leader, client.submit(command, leader.env().now() + 10s));
  };
  std::set<NodeId> out;  // One holder, and whichever node is sent the copy.
  for (const auto& [id, node] : layout().nodes()) {
    if (id != before[0] && id != before[1]) out.insert(id);
  }
  const uint64_t planned = probe_counter("balance.repair");
  submit(DrainNode{before[0]});
  ASSERT_TRUE(simulator.run_until([&] { return probe_counter("balance.repair") > planned; }, 30s));
  submit(SetMaintenance{out, Maintenance{INT64_MAX, 600}});
  EXPECT_FALSE(simulator.run_until([&] { return holders() != before; }, 30s));
  submit(SetMaintenance{out});
  EXPECT_TRUE(simulator.run_until([&] { return holders() != before; }, 60s));
}

TEST_F(BalancerTest, ADrainedHolderGivesWayToASecondInMaintenanceOnlyOnceItIsLost) {
  append(1000);
  simulator.run_for(30s);
  const Range range = *layout().ranges_in(table).front();
  const auto holders = [&] { return layout().range(range.id)->nodes(); };
  SimNode& leader = simulator.node(store().log().leader());
  StoreNode& leading = leader.program<BalancedNode>().store;
  std::vector<NodeId> others = range.nodes();
  std::ranges::partition(others, [&](NodeId id) {
    return layout().node(id)->address != leader.address() && id != store().view().self();
  });
  const NodeId drained = others[0];
  std::set<NodeId> out{others[1]};
  NodeId spare;
  for (const auto& [id, node] : layout().nodes()) {
    if (range.holder(id) == nullptr) out.insert(spare = id);
  }
  const auto submit = [&](const Command& command) {
    simulator.run_on(leader, leading.client().submit(command, leader.env().now() + 10s));
  };
  submit(SetMaintenance{out, Maintenance{INT64_MAX, 600}});
  submit(DrainNode{drained});
  simulator.node(layout().node(drained)->address).kill();
  EXPECT_FALSE(simulator.run_until([&] { return holders() != range.nodes(); }, 8s));

  // A move that was planned before the maintenance ends the same way.
  const BalanceSettings settings;
  balance::Observer observer(leading.view(), settings);
  balance::Executor executor(leader.env(), leading, observer);
  balance::Action move{.range = {range.id, range.version}, .swaps = {{drained, spare}}};
  EXPECT_FALSE(simulator.run_on(leader, attempt(executor.run(move))).ok());
  EXPECT_EQ(holders(), range.nodes());

  EXPECT_TRUE(simulator.run_until([&] { return holders() != range.nodes(); }, 10s));
}

TEST(Balancer, ADrainJustAfterADeathLeavesThreeLiveVoters) {
  for (const Address dead : {"n1", "n2", "n3"}) {
    Simulator simulator{1};
    for (int index = 0; index < 5; ++index) {
      simulator.add_node(fmt::format("n{}", index),
                         [=](Env& env) { return std::make_shared<BalancedNode>(env, index == 0); });
    }
    simulator.run_for(5s);
    SimNode& node = simulator.node("n0");
    StoreNode& store = node.program<BalancedNode>().store;
    ASSERT_EQ(store.member().voters().size(), 5);
    simulator.node(dead).kill();
    simulator.run_for(1s);
    const DrainNode drain{store.view().layout().node_at("n4")->id};
    simulator.run_on(node, store.client().submit(drain, node.env().now() + 5s));
    simulator.run_for(3s);
    EXPECT_EQ(store.member().voters().size(), 3);
    EXPECT_EQ(std::ranges::count(store.member().voters(), dead), 0) << dead;
  }
}

// There is no spare, and every range has lost a copy.
TEST(Balancer, ADeadNodeOfThreeHoldsWritesBackOnlyUntilItCountsAsLost) {
  Simulator simulator{1};
  StoreSettings settings;
  settings.cluster.max_untrimmed_bytes = 4096;
  for (int index = 0; index < 3; ++index) {
    simulator.add_node(fmt::format("n{}", index), [=](Env& env) {
      return std::make_shared<BalancedNode>(env, index == 0, settings);
    });
  }
  simulator.run_for(5s);
  SimNode& node = simulator.node("n0");
  StoreNode& store = node.program<BalancedNode>().store;
  const Schema schema = Schema::make({{"key"}}, {"key"});
  const TableId table =
      simulator.run_on(node, store.client().create_table("t", schema, node.env().now() + 5s)).id;
  simulator.node("n2").kill();
  for (uint64_t sequence = 1; sequence <= 200; ++sequence) {
    RecordBatch records = RecordBatch::with_all_columns(schema);
    records.columns[0].append(static_cast<int64_t>(sequence));
    records.size = 1;
    const Time deadline = node.env().now() + BalanceSettings{}.replace_after + 3s;
    simulator.run_on(
        node,
        store.write({table, {WriterId{1}, sequence}, WriteBatch::make(schema, records)}, deadline));
    ASSERT_LE(store.view().horizon().untrimmed_bytes, 2 * settings.cluster.max_untrimmed_bytes);
  }
  simulator.node("n2").start();
  const auto copies = [&] {
    return store.view().layout().ranges_in(table).front()->holders.size();
  };
  EXPECT_TRUE(simulator.run_until([&] { return copies() == kCopies; }, 10s));
}

}  // namespace
}  // namespace chunkwise
