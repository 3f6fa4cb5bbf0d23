// A table that outruns the holders of one range slows its own writers, and nobody else.
#include <gmock/gmock.h>

#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

constexpr size_t kNodes = 9;

// With and without relays.
class Pacing : public TestCluster, public testing::WithParamInterface<uint32_t> {
 protected:
  struct Writes {
    TableId table;
    size_t done = 0;
    Duration slowest{};
    std::vector<Error> refusals;
  };

  // Each table has one range, on the same holders, which are neither the log's member nor relays.
  void SetUp() override {
    settings.cluster.direct_nodes = GetParam();
    settings.ingest.delivery_bytes = 1;
    start(kNodes);
    for (Writes* writes : {&hot, &other}) {
      CreateTable create =
          node(0).client().plan_table(writes == &hot ? "hot" : "other", wide, "", {});
      create.holders = {{id_of(1), id_of(2), id_of(3)}};
      writes->table = create.id;
      on(0, [&](StoreNode& store, Time end) { return store.client().submit(create, end); });
    }
    simulator.run_for(1s);
  }

  // Each second brings 100 writes of 64 KiB with rising keys, and five to the other table. The slow
  // nodes answer every heartbeat in time, but take in only 25 to 50 epochs.
  void run(int seconds, const std::vector<size_t>& slow) {
    for (int turn = 0; turn < 50 * seconds; ++turn) {
      for (const size_t index : slow) {
        machine(index).pause();
      }
      for (const size_t index : {4, 5}) {
        simulator.spawn_on(machine(index), send(index, hot));
        simulator.run_for(10ms);
      }
      if (turn % 10 == 0) simulator.spawn_on(machine(4), send(4, other));
      for (const size_t index : slow) {
        machine(index).resume();
      }
      if (turn % 25 == 0) {
        simulator.spawn_on(machine(1), read_newest(hot.table));
        simulator.spawn_on(machine(1), read_newest(other.table));
      }
      simulator.run_for(10us);
    }
  }

  Task<> send(size_t index, Writes& writes) {
    RecordBatch batch = RecordBatch::with_all_columns(wide);
    batch.columns[0].append(static_cast<int64_t>(++sequence));
    batch.columns[1].append(std::string(64 << 10, 'x'));
    batch.size = 1;
    WriteRequest request{writes.table, {WriterId{sequence}, 1}, WriteBatch::make(wide, batch)};
    Env& env = machine(index).env();
    const Time sent = env.now();
    auto epoch = co_await attempt(node(index).write(std::move(request), sent + 3s));
    writes.slowest = std::max(writes.slowest, env.now() - sent);
    if (epoch) {
      ++writes.done;
      newest = std::max(newest, *epoch);
    } else {
      writes.refusals.push_back(epoch.error());
    }
  }

  Task<> read_newest(TableId from) {
    Env& env = machine(1).env();
    const Time asked = env.now();
    co_await node(1).read(from, {}, newest, asked + 5min);
    slowest_read = std::max(slowest_read, env.now() - asked);
  }

  static void expect_unhindered(const Writes& writes) {
    EXPECT_EQ(writes.refusals.size(), 0);
    EXPECT_LT(writes.slowest / 1ms, 300);
  }

  const Schema wide = Schema::make({{"key"}, {"pad", ColumnType::kStr}}, {"key"});
  Writes hot;
  Writes other;
  Epoch newest;
  Duration slowest_read{};
};

TEST_P(Pacing, ATableThatOutrunsOneRangeSlowsOnlyItsOwnWriters) {
  // What was let in before the lag could be seen still has to be delivered.
  run(8, {1, 2, 3});
  EXPECT_LT(std::exchange(slowest_read, {}) / 1ms, 4000);
  run(12, {1, 2, 3});
  simulator.run_for(1min);
  RecordProperty("slowest_read_ms", std::to_string(slowest_read / 1ms));
  EXPECT_LT(slowest_read / 1ms, 1500);
  expect_unhindered(other);
  EXPECT_GT(hot.slowest / 1ms, 1000);
  EXPECT_GT(hot.done, 200);
  for (const Error& refusal : hot.refusals) {
    ASSERT_EQ(refusal.code(), ErrorCode::kUnavailable);
    ASSERT_THAT(refusal.what(), testing::HasSubstr("this table's replicas fell behind"));
  }

  hot = {hot.table};
  run(5, {});
  expect_unhindered(hot);
}

TEST_P(Pacing, OneSlowHolderSlowsNoWrite) {
  run(10, {2});
  EXPECT_LT(node(2).view().epoch().value + 100, newest.value);
  expect_unhindered(hot);
  expect_unhindered(other);
}

TEST_P(Pacing, OneDeadHolderSlowsNoWrite) {
  machine(2).crash();
  run(10, {});
  expect_unhindered(hot);
  expect_unhindered(other);
}

INSTANTIATE_TEST_SUITE_P(DirectNodes, Pacing, testing::Values(0, kNodes));

}  // namespace
}  // namespace chunkwise
