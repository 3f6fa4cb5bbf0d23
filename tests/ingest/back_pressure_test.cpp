// Writers must feel it when delivery falls behind the log, and only then.
#include <gmock/gmock.h>

#include "base/probe.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

class BackPressure : public TestCluster {
 protected:
  // A round of delivery covers one epoch, and takes a few of these delays: about 60 epochs a
  // second.
  void start_with_slow_delivery(size_t nodes) {
    settings.ingest.delivery_bytes = 1;
    start(nodes);
    create_table({100, 200, 300, 400});
    simulator.network_faults() = {.min_delay = 4ms, .max_delay = 5ms};
  }

  // Sends at a fixed rate, whether or not earlier writes have been answered.
  void offer(int each_second, Duration length, const std::vector<size_t>& through) {
    for (const Time end = simulator.now() + length; simulator.now() < end;) {
      const size_t index = through[++sequence % through.size()];
      simulator.spawn_on(machine(index), send(index, sequence));
      simulator.run_for(Duration(1s) / each_second);
    }
  }

  Task<> send(size_t index, uint64_t writer) {
    Pairs pairs;
    for (int64_t number = 0; number < keys_written; ++number) {
      pairs[number] = static_cast<int64_t>(writer);
    }
    WriteRequest request{table, {WriterId{writer}, 1}, WriteBatch::make(schema, records(pairs))};
    Env& env = machine(index).env();
    const Time sent = env.now();
    auto epoch = co_await attempt(node(index).write(std::move(request), sent + 3s));
    slowest_write = std::max(slowest_write, env.now() - sent);
    if (!epoch) {
      refusals.push_back(epoch.error());
    } else if (*epoch > newest) {
      newest = *epoch;
    }
  }

  Task<> read_newest(size_t index, KeyInterval keys) {
    Env& env = machine(index).env();
    const Time asked = env.now();
    ++reads;
    co_await node(index).read(table, std::move(keys), newest, asked + 5min);
    read_waits.push_back(env.now() - asked);
  }

  void expect_writes_unhindered() {
    simulator.run_for(3s);
    EXPECT_EQ(refusals.size(), 0);
    EXPECT_LT(slowest_write / 1ms, 500);
  }

  int64_t keys_written = 500;
  Epoch newest;
  size_t reads = 0;
  std::vector<Duration> read_waits;
  Duration slowest_write{};
  std::vector<Error> refusals;
};

TEST_F(BackPressure, ABurstSlowsWritersAndLeavesNoLongWaitForReaders) {
  start_with_slow_delivery(5);
  offer(20, 3s, {0, 1, 2, 3, 4});
  const Range range = layout().as_change().ranges.front();
  const size_t reader = index_of(range.nodes().back());
  for (int second = 0; second < 20; ++second) {
    offer(200, 1s, {0, 1, 2, 3, 4});
    simulator.spawn_on(machine(reader), read_newest(reader, range.keys));
  }
  ASSERT_TRUE(simulator.run_until([&] { return read_waits.size() == 20; }, 5min));
  // What was acknowledged before the lag could be seen and reported still has to be delivered.
  EXPECT_LT(std::ranges::max(read_waits) / 1ms, 2000);
  EXPECT_GT(slowest_write / 1ms, 200);
  for (const Error& refusal : refusals) {
    ASSERT_EQ(refusal.code(), ErrorCode::kUnavailable);
    ASSERT_THAT(refusal.what(), HasSubstr("fell behind in applying writes"));
  }

  offer(20, 20s, {0, 1, 2, 3, 4});
  refusals.clear();
  slowest_write = {};
  offer(20, 5s, {0, 1, 2, 3, 4});
  expect_writes_unhindered();
}

TEST_F(BackPressure, WritesThatGetNoCreditAreRefusedAndLeaveNothing) {
  settings.ingest.chunk_bytes = 1;
  start_with_slow_delivery(5);
  offer(600, 6s, {0, 1, 2, 3, 4});
  simulator.run_for(4s);
  ASSERT_GT(refusals.size(), 100);
  for (const Error& refusal : refusals) {
    ASSERT_EQ(refusal.code(), ErrorCode::kUnavailable);
    ASSERT_THAT(refusal.what(), HasSubstr("in cell 1 fell behind in applying writes"));
  }
  wait_for_trim(newest);
  simulator.run_for(2s);
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_EQ(files_in(index, "intake"), 0);
  }
}

TEST_F(BackPressure, APausedReplicaSlowsNoWriteEvenWhileItCatchesUp) {
  start_with_slow_delivery(5);
  machine(2).pause();
  offer(20, 15s, {0, 1, 3});
  machine(2).resume();
  offer(20, 2s, {0, 1, 3});
  EXPECT_LT(node(2).view().epoch().value + 40, newest.value);
  offer(20, 10s, {0, 1, 2, 3});
  expect_writes_unhindered();
}

TEST_F(BackPressure, ASlowRelayCostsAReaderLittleAndSlowsNoWrite) {
  settings.ingest.delivery_bytes = 1;
  keys_written = 5;
  start(10);
  create_table();
  const std::vector<size_t> writers{1, 2, 3};
  offer(20, 3s, writers);
  // It answers every heartbeat and ping in time, but makes only 12 rounds a second.
  for (int turn = 0; turn < 100; ++turn) {
    machine(9).pause();
    offer(25, 80ms, writers);
    for (const NodeId holder : layout().range_at(table, key(0)).nodes()) {
      if (holder == id_of(9)) continue;
      simulator.spawn_on(machine(index_of(holder)), read_newest(index_of(holder), {}));
    }
    machine(9).resume();
    simulator.run_for(10us);
  }
  expect_writes_unhindered();
  ASSERT_EQ(read_waits.size(), reads);
  EXPECT_LT(std::ranges::max(read_waits) / 1ms, 300);
  for (size_t index = 0; index < 9; ++index) {
    EXPECT_GE(node(index).view().epoch(), newest);
  }
}

TEST_F(BackPressure, EitherRelayMayStopAtTheCostOfAFewTicks) {
  keys_written = 5;
  start(12);
  create_table();
  for (const size_t relay : {10, 11}) {
    ASSERT_TRUE(node(1).view().is_relay(id_of(relay)));
    offer(20, 2s, {1, 2, 3, 4});
    machine(relay).pause();
    for (int turn = 0; turn < 100; ++turn) {
      offer(20, 50ms, {1, 2, 3, 4});
      for (const NodeId holder : layout().range_at(table, key(0)).nodes()) {
        if (holder == id_of(relay)) continue;
        simulator.spawn_on(machine(index_of(holder)), read_newest(index_of(holder), {}));
      }
    }
    machine(relay).resume();
    simulator.run_for(5s);
  }
  EXPECT_EQ(refusals.size(), 0);
  EXPECT_LT(slowest_write / 1ms, 200);
  ASSERT_EQ(read_waits.size(), reads);
  EXPECT_LT(std::ranges::max(read_waits) / 1ms, 200);
}

TEST_F(BackPressure, AChunkIsOfferedEvenIfBothRelaysHaveBeenLate) {
  start(12);
  create_table();
  simulator.run_for(2s);
  const uint64_t taken = probe_counts()["ingest.offer_taken"];
  node(1).health().shun(id_of(10));
  node(1).health().shun(id_of(11));
  write(1, {{1, 1}});
  simulator.run_for(1s);
  EXPECT_EQ(probe_counts()["ingest.offer_taken"], taken + 2);
}

TEST_F(BackPressure, ARelayThatComesBackFarBehindKeepsNoReaderWaiting) {
  settings.cluster.direct_nodes = 0;
  keys_written = 5;
  start_with_slow_delivery(5);
  const Range range = layout().as_change().ranges.front();
  const size_t reader = index_of(std::ranges::min(range.nodes()));
  machine(4).pause();
  offer(30, 20s, {0, 1, 2, 3});
  machine(4).resume();
  for (int turn = 0; turn < 40; ++turn) {
    offer(30, 300ms, {0, 1, 2, 3});
    simulator.spawn_on(machine(reader), read_newest(reader, range.keys));
  }
  ASSERT_TRUE(simulator.run_until([&] { return read_waits.size() == 40; }, 1min));
  EXPECT_LT(std::ranges::max(read_waits) / 1ms, 500);
}

TEST_F(BackPressure, ADeadRelaySlowsNoWrite) {
  settings.cluster.direct_nodes = 0;
  start_with_slow_delivery(5);
  offer(20, 2s, {0, 1, 2, 3});
  machine(4).crash();
  offer(20, 10s, {0, 1, 2, 3});
  expect_writes_unhindered();
}

TEST_F(BackPressure, ARangeWithoutAMajoritySlowsNoOtherWrite) {
  start_with_slow_delivery(7);
  keys_written = 100;
  const std::vector<Range> ranges = layout().as_change().ranges;
  const auto others_of = [&](const Range& range) {
    std::vector<NodeId> others = range.nodes();
    std::erase_if(others, [&](NodeId holder) {
      return holder == id_of(0) || ranges.front().holder(holder) != nullptr;
    });
    return others;
  };
  const auto stuck =
      std::ranges::find_if(ranges, [&](const Range& range) { return others_of(range).size() > 1; });
  ASSERT_NE(stuck, ranges.end());
  for (const NodeId holder : others_of(*stuck)) {
    machine(index_of(holder)).crash();
  }
  offer(20, 15s, {0});
  EXPECT_FALSE(node(0).view().ranges_without_majority().empty());
  expect_writes_unhindered();
}

}  // namespace
}  // namespace chunkwise
