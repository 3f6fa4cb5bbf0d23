// Relays that are slow but alive: no write waits for them, and the leader replaces them.
#include "base/probe.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

constexpr size_t kNodes = 24;

class SlowRelays : public TestCluster {
 protected:
  void SetUp() override {
    settings.cluster.cell_size = 8;
    start(kNodes);
    // The writes of a log with one voter also wait for a read, which the relays pass on.
    on(0, [](StoreNode& store, Time end) {
      return store.member().set_voters({address(0), address(1), address(2)}, end);
    });
    create_table();
    cell = layout().node(id_of(kNodes - 1))->cell;
    for (const NodeId node : layout().cells().at(cell)) {
      if (!node_of(node).view().is_relay(node)) plain.push_back(index_of(node));
    }
    run(6s);
  }

  StoreNode& node_of(NodeId id) { return node(index_of(id)); }
  auto relays() { return node(0).view().relays_of(cell); }

  // Writes, one at a time, through the cell's oldest node. Gives the longest.
  Duration run(Duration length) {
    Duration longest{};
    for (const Time end = simulator.now() + length; simulator.now() < end;
         simulator.run_for(20ms)) {
      const Time began = simulator.now();
      newest = write(plain.front(), {{1, 1}});
      longest = std::max(longest, simulator.now() - began);
    }
    return longest;
  }

  // How long it takes the cell's other nodes to get the newest write.
  Duration delivery() {
    const Time began = simulator.now();
    for (const size_t index : plain) {
      simulator.run_on(machine(index), node(index).view().reach(newest));
    }
    return simulator.now() - began;
  }

  CellId cell;
  std::vector<size_t> plain;
  Epoch newest;
};

TEST_F(SlowRelays, HoldUpNoWriteAndAreReplaced) {
  const auto slow = relays();
  for (const NodeId relay : slow) {
    machine(index_of(relay)).set_link({.delay = 200ms});
  }
  EXPECT_LT(run(3s) / 1ms, 150);
  for (size_t index = 0; index < kNodes; ++index) {
    EXPECT_EQ(node(index).view().passed_over(), std::set(slow.begin(), slow.end())) << index;
  }
  EXPECT_LT(delivery() / 1ms, 50);
}

TEST_F(SlowRelays, OneIsReplacedThoughItsCellKeepsUp) {
  const NodeId slow = relays().front();
  machine(index_of(slow)).set_lateness(150ms);
  run(3s);
  EXPECT_EQ(node(0).view().passed_over(), std::set{slow});
  EXPECT_FALSE(node_of(slow).view().is_relay(slow));

  machine(index_of(slow)).set_lateness({});
  simulator.run_for(10min);
  EXPECT_EQ(relays().front(), slow);
}

TEST_F(SlowRelays, StayIfAllAreSlow) {
  simulator.network_faults() = {.min_delay = 100ms, .max_delay = 200ms};
  run(5min);
  EXPECT_TRUE(node(0).view().passed_over().empty());
}

TEST_F(SlowRelays, ASlowCellDoesNotKeepChangingThem) {
  const uint64_t before = probe_counter("cluster.passed_over");
  for (const NodeId node : layout().cells().at(cell)) {
    machine(index_of(node)).set_link({.delay = 200ms});
  }
  plain = {1};
  run(29s);
  EXPECT_EQ(probe_counter("cluster.passed_over"), before + 2);
}

TEST_F(SlowRelays, APeerThatAnswersLateIsGivenLongerNextTime) {
  PeerHealth& health = node(1).health();
  const Address slow = address(plain.back());
  machine(plain.back()).set_link({.delay = 300ms});
  const auto falls_silent = [&] {
    simulator.run_on(machine(1),
                     [&]() -> Task<> { co_return health.check(slow, machine(1).env().now()); });
    return simulator.run_until([&] { return health.state(slow) == PeerState::kSilent; }, 1s);
  };
  EXPECT_TRUE(falls_silent());
  simulator.run_for(300ms);
  EXPECT_EQ(health.state(slow), PeerState::kGood);
  EXPECT_FALSE(falls_silent());
  EXPECT_FALSE(health.is_all_slow());
}

TEST_F(SlowRelays, ASlowCellLeavesItsChunksToAnother) {
  for (const NodeId node : layout().cells().at(cell)) {
    machine(index_of(node)).set_link({.delay = 100ms});
  }
  run(5s);
  EXPECT_TRUE(node(plain.front()).health().is_all_slow());
  const uint64_t before = probe_counter("ingest.chunk_left_slow_cell");
  run(1s);
  EXPECT_GT(probe_counter("ingest.chunk_left_slow_cell"), before);

  for (const NodeId node : layout().cells().at(cell)) {
    machine(index_of(node)).set_link({});
  }
  run(6s);
  EXPECT_FALSE(node(plain.front()).health().is_all_slow());
}

TEST_F(SlowRelays, AnOrdinaryWriteAsksForNoCredit) {
  const uint64_t before = probe_counter("ingest.credit_asked_for");
  run(2s);
  EXPECT_EQ(probe_counter("ingest.credit_asked_for"), before);
}

}  // namespace
}  // namespace chunkwise
