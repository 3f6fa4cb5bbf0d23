// The balancer on the real store in the simulator, with its default timings. Times are simulated.
#include "balance/balancer.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "ingest/store_node.h"
#include "io/sim/simulator.h"

namespace chunkwise {
namespace {

struct BalancedNode {
  BalancedNode(Env& env, bool found)
      : store(env, {"n0", "n1", "n2"}, {}, found),
        balancer(env, store, {.range_bytes = 32 << 10}) {}

  StoreNode store;
  Balancer balancer;
};

class BalancerTest : public testing::Test {
 protected:
  static constexpr int kNodes = 8;

  BalancerTest() {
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
  Simulator simulator{1};
  TableId table;
  int64_t last_key = 0;
  uint64_t batches = 0;
};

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

}  // namespace
}  // namespace chunkwise
