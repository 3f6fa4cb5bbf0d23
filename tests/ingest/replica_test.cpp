#include "base/probe.h"
#include "cluster/replicas/replica_calls.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

class Replicas : public TestCluster {
 protected:
  CommandResult submit(Command command) {
    return on(0, [&](StoreNode& store, Time end) { return store.client().submit(command, end); });
  }
  Range range_of(int64_t number) { return layout().range_at(table, key(number)); }
  size_t outsider(const Range& range) {
    size_t index = layout().nodes().size() - 1;
    while (range.holder(id_of(index)) != nullptr) {
      --index;
    }
    return index;
  }
  ReplicaTicket prepare(size_t index, const Range& range) {
    return simulator.run(
        simulator.env().rpc().call(address(index), PrepareReplica{range.id, range.version}, 30s));
  }
  void restart_on(size_t index, const DiskCopy& disk) {
    machine(index).crash();
    machine(index).restore_disk(disk);
    machine(index).start();
    simulator.run_for(5s);
  }
};

TEST_F(Replicas, SplitAndMergeKeepOldSnapshots) {
  start(3);
  create_table();
  const Epoch first = write(0, {{1, 1}, {9, 1}});
  submit(SplitRange{range_of(1).id, range_of(1).version, {key(5)}});
  const Epoch second = write(0, {{1, 2}, {8, 2}});
  EXPECT_EQ(read(1, second), (Pairs{{1, 2}, {8, 2}, {9, 1}}));
  EXPECT_EQ(node(1).replicas().replicas().size(), 2);
  submit(MergeRanges{range_of(1).id, range_of(1).version, range_of(9).id, range_of(9).version});
  expect_everywhere(write(0, {{9, 3}}), {{1, 2}, {8, 2}, {9, 3}});
  EXPECT_EQ(node(1).replicas().replicas().size(), 1);
  expect_everywhere(first, {{1, 1}, {9, 1}});
}

TEST_F(Replicas, HundredsOfMergesAtOnceAreMadeInTurns) {
  constexpr int64_t kRanges = 200;
  start(3);
  create_table();
  std::vector<Key> cuts;
  Pairs pairs;
  for (int64_t number = 0; number < kRanges; ++number) {
    if (number > 0) cuts.push_back(key(number));
    pairs[number] = number;
  }
  submit(SplitRange{range_of(0).id, range_of(0).version, cuts});
  expect_everywhere(write(0, pairs), pairs);
  const auto replicas = [&] { return std::ssize(node(2).replicas().replicas()); };
  ASSERT_EQ(replicas(), kRanges);

  machine(2).pause();
  Range whole = range_of(0);
  for (int64_t number = 1; number < kRanges; ++number) {
    const Range next = range_of(number);
    const Epoch epoch = submit(MergeRanges{whole.id, whole.version, next.id, next.version}).epoch;
    ASSERT_TRUE(simulator.run_until([&] { return node(0).view().epoch() >= epoch; }, 5s));
    whole = range_of(0);
  }
  machine(2).resume();
  ASSERT_TRUE(simulator.run_until([&] { return replicas() < kRanges - 10; }, 10s));
  EXPECT_GT(replicas(), kRanges / 2);
  pairs[1] = 0;
  EXPECT_EQ(read(2, write(0, {{1, 0}})), pairs);
  EXPECT_TRUE(simulator.run_until([&] { return replicas() == 1; }, 10s));
  expect_everywhere(write(0, pairs), pairs);
}

TEST_F(Replicas, AMoveToAnotherCellMissesNoWrite) {
  settings.cluster.cell_size = 3;
  start(6);
  create_table();
  wait_for_trim(write(0, {{1, 1}}));
  const Range range = range_of(1);
  const ReplicaTicket ticket = prepare(outsider(range), range);
  write(0, {{2, 2}});
  const NodeId old = range.holders[1].node;
  submit(MoveRange{range.id, range.version, {old}, {ticket}});
  const Epoch last = write(0, {{3, 3}});
  expect_everywhere(last, {{1, 1}, {2, 2}, {3, 3}});
  EXPECT_EQ(error_of([&] { read(index_of(old), last); }).code(), ErrorCode::kStale);
}

TEST_F(Replicas, ANewCopyFetchesOnlyTheChunksThatHaveRecordsForIt) {
  settings.cluster.cell_size = 3;
  start(6);
  create_table({10, 20});
  wait_for_trim(write(0, {{15, 1}}));
  const Range range = range_of(15);
  const ReplicaTicket ticket = prepare(outsider(range), range);
  const uint64_t before = probe_counter("cluster.untouched_chunk_left_out");
  write(0, {{1, 2}, {21, 2}});
  write(0, {{1, 3}, {16, 3}});
  const Epoch last = write(0, {{2, 4}, {22, 4}});
  submit(MoveRange{range.id, range.version, {range.holders[1].node}, {ticket}});
  simulator.run_for(1s);
  expect_everywhere(last, {{1, 3}, {2, 4}, {15, 1}, {16, 3}, {21, 2}, {22, 4}});
  EXPECT_EQ(probe_counter("cluster.untouched_chunk_left_out"), before + 2);
}

TEST_F(Replicas, AFreshCopyThatIsFarBehindRefusesAHurriedReaderAtOnce) {
  settings.cluster.flush_interval = 1h;
  start(4);
  create_table();
  const Range range = range_of(1);
  const size_t fresh = outsider(range);
  const ReplicaTicket ticket = prepare(fresh, range);
  for (int64_t value = 1; value <= 200; ++value) {
    write(0, {{1, value}});
  }
  const MoveRange move{range.id, range.version, {range.holders[1].node}, {ticket}};
  simulator.spawn_on(machine(0), [&]() -> Task<> {
    co_await node(0).client().submit(move, machine(0).env().now() + 1s);
  });
  const auto has_moved = [&] { return node(fresh).view().layout().count_on(id_of(fresh)) > 0; };
  ASSERT_TRUE(simulator.run_until(has_moved, 1s));
  const Epoch epoch = node(fresh).view().epoch();
  const Time asked = simulator.now();
  const auto hurried = [&](StoreNode& store, Time end) {
    return store.read(table, {}, epoch, end);
  };
  EXPECT_EQ(error_of([&] { on(fresh, hurried, 300ms); }).code(), ErrorCode::kTimeout);
  EXPECT_LT(simulator.now() - asked, 10ms);
  EXPECT_EQ(read(fresh, epoch), (Pairs{{1, 200}}));
}

TEST_F(Replicas, ATicketDiesWithItsNodeOrWithTheTrim) {
  start(4);
  create_table();
  write(0, {{1, 1}});
  const Range range = range_of(1);
  const size_t target = outsider(range);
  auto move = [&](const ReplicaTicket& ticket) {
    return error_of([&] { submit(MoveRange{range.id, range.version, {}, {ticket}}); }).code();
  };
  const ReplicaTicket before_restart = prepare(target, range);
  restart_on(target, {});
  EXPECT_EQ(move(before_restart), ErrorCode::kStale);

  const ReplicaTicket before_trim = prepare(target, range);
  wait_for_trim(write(0, {{2, 2}}));
  EXPECT_EQ(move(before_trim), ErrorCode::kStale);
  simulator.run_for(2s);
  EXPECT_TRUE(node(target).replicas().replicas().empty());
}

TEST_F(Replicas, OldAndEmptyDisksAreRefilledFromPeers) {
  start(3);
  create_table({5});
  wait_for_trim(write(0, {{1, 1}, {9, 1}}));
  const DiskCopy old = machine(1).copy_disk();
  const Epoch last = write(0, {{1, 2}, {8, 2}});
  wait_for_trim(last);
  restart_on(1, old);
  restart_on(2, {});
  expect_everywhere(last, {{1, 2}, {8, 2}, {9, 1}});
}

TEST_F(Replicas, AllNodesComeBackFromACrash) {
  start(3);
  create_table();
  const Epoch epoch = write(1, {{1, 1}});
  for (size_t index = 0; index < 3; ++index) {
    machine(index).crash();
  }
  for (size_t index = 0; index < 3; ++index) {
    machine(index).start();
  }
  simulator.run_for(5s);
  expect_everywhere(epoch, {{1, 1}});
}

TEST_F(Replicas, ALaggingOneIsCompletedFromIntakeChunks) {
  settings.cluster.flush_interval = 1h;
  start(3);
  create_table();
  EXPECT_FALSE(read_view(1, {}, write(0, {{1, 1}})).completed_from_intake);
  machine(1).kill();
  const Epoch epoch = write(0, {{2, 2}});
  machine(1).start();
  simulator.run_on(machine(1), node(1).ready());
  const Time started = simulator.now();
  EXPECT_TRUE(read_view(1, {}, epoch).completed_from_intake);
  EXPECT_LT(simulator.now() - started, 500ms);
  EXPECT_EQ(read(1, epoch), (Pairs{{1, 1}, {2, 2}}));
}

TEST_F(Replicas, ALeaseKeepsASnapshotUntilItIsReleased) {
  start(3);
  create_table();
  write(0, {{1, 1}});
  Snapshot held = on(1, [](StoreNode& store, Time end) { return store.snapshots().latest(end); });
  const Epoch epoch = held.epoch;
  write(0, {{1, 2}});
  simulator.run_for(5 * settings.cluster.snapshot_retention);
  expect_everywhere(epoch, {{1, 1}});

  held = {};
  simulator.run_for(2 * settings.cluster.snapshot_retention);
  EXPECT_EQ(error_of([&] { read(1, epoch); }).code(), ErrorCode::kSnapshotExpired);
  const Error error = error_of(
      [&] { on(2, [&](StoreNode& store, Time end) { return store.snapshots().at(epoch, end); }); });
  EXPECT_EQ(error.code(), ErrorCode::kSnapshotExpired);
}

TEST_F(Replicas, AJumpOfTheClocksExpiresNoSnapshot) {
  start(3);
  create_table();
  const Duration retention = settings.cluster.snapshot_retention;
  for (const std::vector<size_t>& jumping : {std::vector<size_t>{0}, {1}, {2}, {0, 1, 2}}) {
    const Epoch epoch = write(0, {{1, 1}});
    write(0, {{1, 2}});
    for (int jump = 0; jump < 15; ++jump) {
      for (const size_t i : jumping) {
        machine(i).jump_clock(1h);
      }
      simulator.run_for(retention / 16);
    }
    expect_everywhere(epoch, {{1, 1}});
  }
}

TEST_F(Replicas, ALeaseOutlastsATimeInWhichItCouldNotBeRenewed) {
  start(3);
  create_table();
  write(0, {{1, 1}});
  const Snapshot held =
      on(1, [](StoreNode& store, Time end) { return store.snapshots().latest(end); });
  for (const std::vector<size_t>& paused : {std::vector<size_t>{0, 2}, {0, 1, 2}}) {
    simulator.run_for(settings.cluster.snapshot_retention / 2);
    write(0, {{1, 2}});
    simulator.run_for(settings.cluster.snapshot_retention / 8);
    for (const size_t i : paused) {
      machine(i).pause();
    }
    simulator.run_for(3 * settings.cluster.snapshot_retention);
    for (const size_t i : paused) {
      machine(i).resume();
    }
    simulator.run_for(settings.cluster.snapshot_retention);
    expect_everywhere(held.epoch, {{1, 1}});
  }
}

}  // namespace
}  // namespace chunkwise
