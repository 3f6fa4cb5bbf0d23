#include <gmock/gmock.h>

#include <numeric>

#include "cluster/expirer.h"
#include "ingest/chunk_calls.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

using Writes = TestCluster;
using testing::HasSubstr;

TEST_F(Writes, OneNodeIsACluster) {
  start(1);
  create_table();
  EXPECT_EQ(read(0, write(0, {{1, 10}})), (Pairs{{1, 10}}));
}

TEST_F(Writes, EachSnapshotHasExactlyItsBatchesInEveryCell) {
  settings.cluster.cell_size = 3;
  start(9);
  create_table({10, 20, 30});
  const Epoch first = write(1, {{5, 1}, {15, 1}, {35, 1}});
  const Epoch second = write(7, {{5, 2}, {25, 2}});
  EXPECT_EQ(layout().cells().size(), 3);
  expect_everywhere(first, {{5, 1}, {15, 1}, {35, 1}});
  expect_everywhere(second, {{5, 2}, {15, 1}, {25, 2}, {35, 1}});
}

TEST_F(Writes, ALargeCellIsOfferedThemAndItsHoldersVouchForThem) {
  start(12);
  create_table({10, 20, 30});
  simulator.run_for(1s);
  const auto sent = [&](std::string_view method) {
    uint64_t messages = 0;
    for (size_t index = 0; index < 12; ++index) {
      const auto& methods = machine(index).env().rpc().statistics().methods;
      if (methods.contains(method)) messages += methods.at(method).messages_sent;
    }
    return messages;
  };
  Epoch last;
  for (int64_t value = 1; value < 12; ++value) {
    last = write(value, {{5, value}, {35, value}});
    expect_everywhere(last, {{5, value}, {35, value}});
  }
  simulator.run_for(5s);
  EXPECT_TRUE(node(0).chunks_whole_through(last));
  EXPECT_EQ(sent(ReadSlices::kMethod), 0);
  EXPECT_EQ(sent(KeepChunks::kMethod), 0);
}

TEST_F(Writes, ASplitLeavesNoRangeShortOfCopiesButALostDiskDoes) {
  start(3);
  create_table();
  write(0, {{1, 1}, {9, 9}});
  simulator.run_for(2s);
  const auto split_and_count = [&](int64_t cut) {
    const Range range = layout().range_at(table, key(cut));
    on(0, [&](StoreNode& store, Time deadline) {
      return store.client().submit(SplitRange{range.id, range.version, {key(cut)}}, deadline);
    });
    return std::ranges::count_if(layout().nodes(), [&](const auto& each) {
      return node(0).census().is_presumed_to_hold(each.second, layout().range_at(table, key(cut)));
    });
  };
  EXPECT_EQ(split_and_count(5), 3);
  machine(2).crash();
  machine(2).restore_disk({});
  machine(2).start();
  simulator.run_on(machine(2), node(2).ready());
  EXPECT_EQ(split_and_count(7), 2);
}

TEST_F(Writes, ARetryOnAnotherNodeAppliesOnce) {
  start(3);
  create_table();
  const BatchId id{WriterId{9}, 1};
  const Epoch first = write(0, {{1, 1}}, id);
  write(1, {{1, 2}});
  EXPECT_EQ(write(2, {{1, 1}}, id), first);
  expect_everywhere(write(0, {{2, 2}}), {{1, 2}, {2, 2}});
}

TEST_F(Writes, AForgottenWritersRetryIsOutcomeUnknown) {
  settings.ingest.max_writers = 1;
  start(3);
  create_table();
  const BatchId id{WriterId{9}, 1, node(0).view().epoch()};
  write(0, {{1, 1}}, id);
  write(0, {{1, 2}});
  EXPECT_EQ(error_of([&] { write(0, {{1, 1}}, id); }).code(), ErrorCode::kOutcomeUnknown);
  expect_everywhere(write(0, {{2, 2}}), {{1, 2}, {2, 2}});
}

TEST_F(Writes, ADroppedTableRefusesThem) {
  start(3);
  create_table();
  write(1, {{1, 1}});
  on(0,
     [&](StoreNode& store, Time deadline) { return store.client().drop_table(table, deadline); });
  EXPECT_THAT(error_of([&] { write(1, {{1, 2}}); }).what(), HasSubstr("dropped"));
  simulator.run_for(1s);
  EXPECT_TRUE(node(1).replicas().replicas().empty());
}

TEST_F(Writes, TwoPausedHoldersAddLessThanASecond) {
  start(5);
  create_table();
  machine(2).pause();
  machine(3).pause();
  const Time started = simulator.now();
  write(1, {{1, 1}});
  EXPECT_LT(simulator.now() - started, 1s);
}

TEST_F(Writes, ARangeWithoutAMajorityIsNamedAndOthersKeepWorking) {
  start(6);
  create_table({100});
  const Range& low = layout().range_at(table, key(1));
  const int64_t stuck = low.holder(id_of(5)) != nullptr ? 1 : 101;
  machine(4).crash();
  machine(5).crash();
  simulator.run_for(5s);
  const Error error = error_of([&] { write(1, {{stuck, 1}}); });
  EXPECT_EQ(error.code(), ErrorCode::kUnavailable);
  EXPECT_THAT(error.what(), testing::AllOf(HasSubstr("of pairs"), HasSubstr("n4 and n5")));
  write(1, {{102 - stuck, 2}});

  machine(4).start();
  machine(5).start();
  simulator.run_for(2s);
  expect_everywhere(write(1, {{stuck + 1, 3}}), {{102 - stuck, 2}, {stuck + 1, 3}});
}

TEST_F(Writes, ARangeThatIsWhollyDownIsParkedAndLosesNothing) {
  settings.cluster.max_untrimmed_bytes = 4096;
  start(6);
  create_table({100});
  const int64_t stuck = layout().range_at(table, key(1)).holder(id_of(5)) != nullptr ? 1 : 101;
  wait_for_trim(write(0, {{stuck, 1}}));
  write(0, {{stuck + 1, 2}});
  for (size_t index : {3, 4, 5}) {
    machine(index).crash();
  }
  Epoch last;
  for (int64_t value = 0; value < 200; ++value) {
    last = write(0, {{102 - stuck, value}}, {}, 1min);
  }
  wait_for_trim(last);
  EXPECT_EQ(layout().parked().size(), 1);

  for (size_t index : {3, 4, 5}) {
    machine(index).start();
  }
  simulator.run_for(1min);
  expect_everywhere(last, {{stuck, 1}, {stuck + 1, 2}, {102 - stuck, 199}});
  EXPECT_TRUE(layout().parked().empty());
  EXPECT_EQ(files_in(0, "intake") + files_in(1, "intake") + files_in(2, "intake"), 0);
}

TEST_F(Writes, ManySmallOnesShareEpochsWhicheverNodesTakeThem) {
  settings.cluster.direct_nodes = 0;
  start(30);
  create_table();
  uint64_t acknowledged = 0;
  for (size_t index = 1; index < 28; ++index) {
    simulator.spawn_on(machine(index), [&, index]() -> Task<> {
      Env& env = machine(index).env();
      for (uint64_t next = 1;; ++next, ++acknowledged) {
        const WriteRequest request{
            table, {WriterId{index + 1}, next}, WriteBatch::make(schema, records({{index, 1}}))};
        co_await node(index).write(request, env.now() + 10s);
      }
    });
  }
  simulator.run_for(2s);
  const Epoch epoch = node(0).view().epoch();
  const uint64_t before = acknowledged;
  simulator.run_for(1s);
  EXPECT_GT(acknowledged - before, 1500);
  EXPECT_LE(node(0).view().epoch().value - epoch.value, 260);
}

TEST_F(Writes, OneDeadNodeOfManyDoesNotStopThem) {
  settings.cluster.max_untrimmed_bytes = 4096;
  start(9);
  create_table({100, 200});
  machine(7).crash();
  Pairs expected;
  Epoch last;
  for (int64_t number = 0; number < 300; number += 5) {
    last = write(0, {{number, 1}}, {}, 1min);
    expected[number] = 1;
  }
  wait_for_trim(last);
  machine(7).start();
  simulator.run_for(1min);
  expect_everywhere(last, expected);
  EXPECT_TRUE(layout().parked().empty());
}

TEST_F(Writes, NoNodeTalksToAllOthersForOne) {
  constexpr size_t kNodes = 144;
  constexpr size_t kCells = 12;
  constexpr uint64_t kWrites = 20;
  settings.cluster.cell_size = kNodes / kCells;
  start(kNodes);
  std::vector<int64_t> cuts(kNodes);
  std::iota(cuts.begin(), cuts.end(), 1);
  create_table(cuts);
  Pairs everywhere;
  for (const int64_t cut : cuts) {
    everywhere[cut] = 1;
  }
  const auto sent = [&](size_t index) {
    return machine(index).env().rpc().statistics().messages_sent;
  };
  std::vector<uint64_t> before;
  for (size_t index = 0; index < kNodes; ++index) {
    before.push_back(sent(index));
  }
  for (uint64_t count = 0; count < kWrites; ++count) {
    write(50, everywhere);
    simulator.run_for(20ms);
  }
  for (size_t index = 0; index < kNodes; ++index) {
    EXPECT_LT((sent(index) - before[index]) / kWrites, 3 * kCells) << "node " << index;
  }
}

TEST_F(Writes, TheyWaitWhileTooMuchIsUntrimmed) {
  settings.cluster.max_untrimmed_bytes = 1;
  start(3);
  create_table();
  const Epoch first = write(0, {{1, 1}});
  simulator.run_for(100ms);
  write(0, {{2, 2}});
  EXPECT_GE(node(0).view().trim(), first);
}

TEST_F(Writes, ChunksGoOnceEveryReplicaHasSynced) {
  start(3);
  create_table();
  machine(2).pause();
  const Epoch epoch = write(0, {{1, 1}});
  simulator.run_for(2min);
  EXPECT_LT(node(0).view().trim(), epoch);
  EXPECT_EQ(files_in(0, "intake"), 1);
  machine(2).resume();
  wait_for_trim(epoch);
  simulator.run_for(2s);
  EXPECT_EQ(files_in(0, "intake") + files_in(1, "intake"), 0);
  expect_everywhere(epoch, {{1, 1}});
}

TEST_F(Writes, AnIdleClusterCommitsNothingAndSaysLittle) {
  settings.cluster.cell_size = 8;
  start(24);
  create_table({10, 20, 30});
  write(3, {{1, 1}});
  simulator.run_for(10min);
  const Epoch epoch = node(0).view().epoch();
  const uint64_t sent = machine(10).env().rpc().statistics().messages_sent;
  simulator.run_for(100s);
  EXPECT_EQ(node(0).view().epoch(), epoch);
  EXPECT_LE(machine(10).env().rpc().statistics().messages_sent - sent, 230);
}

TEST_F(Writes, ALoadAppearsWholeInOneEpoch) {
  start(5);
  create_table();
  const LoadId load{7};
  auto stage = [&](size_t index, uint64_t page, const Pairs& pairs) {
    on(index, [&](StoreNode& store, Time deadline) {
      return store.stage_load(load, table, page, records(pairs), deadline);
    });
  };
  auto commit = [&](uint64_t pages) {
    return on(2, [&](StoreNode& store, Time end) { return store.commit_load(load, pages, end); });
  };
  stage(1, 1, {{15, 2}, {25, 2}});
  // The first page's holders are then no longer those of its ranges.
  on(0, [&](StoreNode& store, Time deadline) {
    return store.client().presplit(table, {key(10), key(20)}, deadline);
  });
  stage(3, 0, {{5, 1}, {15, 1}});
  EXPECT_THAT(error_of([&] { commit(3); }).what(), HasSubstr("2 pages staged, not 3"));
  const Epoch epoch = commit(2);
  EXPECT_EQ(commit(2), epoch);
  expect_everywhere(Epoch{epoch.value - 1}, {});
  expect_everywhere(epoch, {{5, 1}, {15, 2}, {25, 2}});
  wait_for_trim(epoch);
  simulator.run_for(3s);
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_TRUE(node(index).replicas().staged().empty());
  }
}

TEST_F(Writes, AnIdleLoadIsAbandonedAndItsPartsDropped) {
  start(3);
  create_table();
  on(1, [&](StoreNode& store, Time deadline) {
    return store.stage_load(LoadId{7}, table, 0, records({{1, 1}}), deadline);
  });
  EXPECT_EQ(node(2).replicas().staged().size(), 1);
  simulator.run_for(settings.cluster.load_timeout + 1min);
  EXPECT_TRUE(node(2).replicas().staged().empty());
  const Error error = error_of([&] {
    on(1, [&](StoreNode& store, Time end) { return store.commit_load(LoadId{7}, 1, end); });
  });
  EXPECT_THAT(error.what(), HasSubstr("abandoned"));
}

TEST_F(Writes, AStagedPageIsCopiedAgainWhenItsHoldersAreLost) {
  start(7);
  create_table();
  on(1, [&](StoreNode& store, Time deadline) {
    return store.stage_load(LoadId{7}, table, 0, records({{1, 1}}), deadline);
  });
  const auto stagers = [&] {
    std::vector<size_t> found;
    for (size_t index = 0; index < 7; ++index) {
      if (machine(index).running() && !node(index).replicas().staged().empty())
        found.push_back(index);
    }
    return found;
  };
  for (const size_t index : stagers()) {
    if (index == 0) continue;
    machine(index).crash();
    simulator.run_for(30s);
    EXPECT_EQ(stagers().size(), kCopies);
  }
}

TEST_F(Writes, OrphansGoFromAnIdleClusterAndCannotCommitAfterwards) {
  start(3);
  create_table();
  const auto batch =
      std::make_shared<const WriteBatch>(WriteBatch::make(schema, records({{1, 1}})));
  const StoreChunk orphan =
      pack_chunk({.id = ChunkId{9}, .expiry = Epoch{10'000}}, {{table, batch}});
  simulator.run_on(machine(0), machine(0).env().rpc().call(address(1), orphan, 1s));
  EXPECT_EQ(files_in(1, "intake"), 1);
  simulator.run_for(settings.ingest.orphan_after + 3s);
  EXPECT_EQ(files_in(1, "intake"), 0);
  const CommandResult late = on(0, [&](StoreNode& store, Time deadline) {
    return store.client().submit(CommitChunk{orphan.info, {}, {{table, {WriterId{1}, 1}}}, 10},
                                 deadline);
  });
  EXPECT_EQ(late.batches.front().fate, BatchFate::kExpired);
}

TEST_F(Writes, ALeaderRefusesACommandThatItDoesNotKnow) {
  start(3);
  const Error error = error_of([&] {
    on(1,
       [](StoreNode& store, Time deadline) { return store.log().propose("Teleport x", deadline); });
  });
  EXPECT_THAT(error.what(), HasSubstr("n0 leads the log"));
  EXPECT_THAT(error.what(), HasSubstr("'Teleport'"));
  create_table();
  expect_everywhere(write(1, {{1, 1}}), {{1, 1}});
}

class Retention : public Writes {
 protected:
  // One on each node, with that node's time of day.
  std::vector<std::shared_ptr<Expirer>> start_expirers(int nodes,
                                                       const std::function<int64_t(int)>& time,
                                                       const Duration& check_takes) {
    std::vector<std::shared_ptr<Expirer>> expirers;
    for (int i = 0; i < nodes; ++i) {
      expirers.push_back(on(i, [&](StoreNode& store, Time) -> Task<std::shared_ptr<Expirer>> {
        Env& env = machine(i).env();
        co_return std::make_shared<Expirer>(
            env, store.member(), store.view(), store.client(), settings.cluster,
            [time, i] { return time(i); },
            [&](TableInfo, int64_t) -> Task<Epoch> {
              const Epoch checked = store.view().epoch();
              co_await env.sleep(check_takes);
              co_return checked;
            },
            machines.empty() ? "" : machines.substr(i, 1));
      }));
    }
    return expirers;
  }

  std::string machines;  // A letter for each node. Without any, each is on its own.
};

TEST_F(Retention, AJumpOfTheMachineThatHasMostVotersCountsOnlyOnceAnotherHasMadeIt) {
  machines = "aab";
  start(3);
  create_table();
  std::map<char, int64_t> times{{'a', 1000}, {'b', 1000}};
  const Duration check_takes = 0s;
  const auto expirers = start_expirers(3, [&](int i) { return times[machines[i]]; }, check_takes);
  write(1, {{1, 100}, {2, 990}});
  on(1, [&](StoreNode& store, Time deadline) {
    return store.client().set_retention(table, RetentionRule{1, 100}, deadline);
  });
  simulator.run_for(3s);
  times['a'] = 1'000'000;
  simulator.run_for(5s);
  expect_everywhere(node(0).view().epoch(), {{2, 990}});
  machine(2).pause();
  simulator.run_for(10s);
  machine(2).resume();
  expect_everywhere(node(0).view().epoch(), {{2, 990}});

  // As after a long time switched off.
  times['b'] = 1'000'000;
  simulator.run_for(5s);
  expect_everywhere(node(0).view().epoch(), {});
}

class RetentionByMachines : public Retention, public testing::WithParamInterface<const char*> {};

TEST_P(RetentionByMachines, AClockThatGainsInSmallStepsExpiresNothingEarly) {
  machines = GetParam();
  start(3);
  create_table();
  const Time began = simulator.now();
  const auto true_time = [&] { return 10'000 + (simulator.now() - began) / 1s; };
  int64_t gained = 0;
  const auto clock = [&](int i) { return true_time() + (machines[i] == 'a' ? gained : 0); };
  const Duration check_takes = 0s;
  auto expirers = start_expirers(3, clock, check_takes);
  write(1, {{1, 100}, {2, 10'000}});
  on(1, [&](StoreNode& store, Time deadline) {
    return store.client().submit(SetRetention{table, RetentionRule{1, 300}, {}, true_time()},
                                 deadline);
  });
  for (int step = 0; step < 60; ++step) {
    gained += 20;
    simulator.run_for(3s);
    if (step % 2 == 0) continue;
    expirers.clear();  // A restart must not believe the gain either.
    expirers = start_expirers(3, clock, check_takes);
  }
  expect_everywhere(node(0).view().epoch(), {{2, 10'000}});
  simulator.run_for(400s);
  expect_everywhere(node(0).view().epoch(), {});
}

INSTANTIATE_TEST_SUITE_P(, RetentionByMachines, testing::Values("aaa", "aab", "abc"));

TEST_F(Retention, OneWrongClockOfTwoExpiresNothing) {
  start(2);
  create_table();
  std::array<int64_t, 2> times{1'000'000, 1000};
  const Duration check_takes = 0s;
  const auto expirers = start_expirers(2, [&](int i) { return times.at(i); }, check_takes);
  write(1, {{1, 100}, {2, 950}});
  on(1, [&](StoreNode& store, Time deadline) {
    return store.client().set_retention(table, RetentionRule{1, 100}, deadline);
  });
  simulator.run_for(5s);
  expect_everywhere(node(0).view().epoch(), {{2, 950}});

  // When both were wrong and are mended, the rule goes on.
  times = {1'000'000, 1'000'000};
  simulator.run_for(5s);
  write(1, {{3, 100}, {4, 1950}});
  times = {2000, 2000};
  simulator.run_for(5s);
  expect_everywhere(node(0).view().epoch(), {{4, 1950}});
}

TEST_F(Retention, ALeaderWhoseClockIsBehindDelaysNoExpiry) {
  start(3);
  create_table();
  int64_t time = 1000;
  const Duration check_takes = 0s;
  const auto clock = [&](int i) { return time - (node(i).member().is_leader() ? 40 : 0); };
  const auto expirers = start_expirers(3, clock, check_takes);
  write(1, {{1, 100}, {2, 920}, {3, 990}});
  on(1, [&](StoreNode& store, Time deadline) {
    return store.client().set_retention(table, RetentionRule{1, 100}, deadline);
  });
  simulator.run_for(3s);
  time = 1040;
  simulator.run_for(3s);
  expect_everywhere(node(0).view().epoch(), {{3, 990}});
}

TEST_F(Retention, TimeWithoutAnExpiryIsNoJumpAfterARestart) {
  start(1);
  const Time began = simulator.now();
  const auto clock = [&] { return 1000 + (simulator.now() - began) / 1s; };
  bool is_paused = true;
  const auto start_expirer = [&] {
    return on(0, [&](StoreNode& store, Time) -> Task<std::shared_ptr<Expirer>> {
      co_return std::make_shared<Expirer>(machine(0).env(), store.member(), store.view(),
                                          store.client(), settings.cluster, clock,
                                          [&](TableInfo, int64_t) -> Task<Epoch> {
                                            if (is_paused) throw Error(ErrorCode::kStale, "paused");
                                            co_return store.view().epoch();
                                          });
    });
  };
  create_table();
  on(0, [&](StoreNode& store, Time deadline) {
    return store.client().submit(SetRetention{table, RetentionRule{1, 100}, {}, clock()}, deadline);
  });
  auto expirer = start_expirer();
  simulator.run_for(10min);  // The table is empty,
  expirer.reset();
  expirer = start_expirer();
  write(0, {{1, clock()}});
  simulator.run_for(10min);  // and then its rule is paused.
  expirer.reset();
  write(0, {{2, clock() - 150}, {3, clock()}});
  is_paused = false;
  expirer = start_expirer();
  simulator.run_for(5s);
  const Pairs left = read(0, node(0).view().epoch());
  EXPECT_TRUE(left.size() == 1 && left.contains(3));
}

TEST_F(Retention, RecordsExpireAtAnEpochAndTheirSpaceIsFreed) {
  start(3);
  create_table();
  int64_t time = 1000;
  Duration check_takes = 0s;
  const auto expirers = start_expirers(3, [&](int) { return time; }, check_takes);
  const Epoch written = write(1, {{1, 100}, {2, 950}, {3, 990}});
  on(1, [&](StoreNode& store, Time deadline) {
    return store.client().set_retention(table, RetentionRule{1, 100}, deadline);
  });
  simulator.run_for(3s);
  expect_everywhere(node(0).view().epoch(), {{2, 950}, {3, 990}});
  expect_everywhere(written, {{1, 100}, {2, 950}, {3, 990}});
  time = 1060;
  simulator.run_for(3s);
  // An expiry is a delete like any other, and does nothing to what is written after it.
  const Epoch late = write(1, {{4, 5}});
  expect_everywhere(late, {{3, 990}, {4, 5}});
  simulator.run_for(5min);
  expect_everywhere(node(0).view().epoch(), {{3, 990}, {4, 5}});
  EXPECT_EQ(node(2).replicas().replicas().front()->records(), 2);
  time = 2000;
  simulator.run_for(5min);
  EXPECT_EQ(node(2).replicas().replicas().front()->records(), 0);

  // What is written while the check runs waits for the next one, also once it has been merged.
  write(1, {{5, 1950}, {6, 1950}});
  check_takes = 6s;
  time = 3000;
  simulator.run_for(3s);
  write(1, {{6, 7}, {7, 7}});
  simulator.run_for(6s);
  expect_everywhere(node(0).view().epoch(), {{6, 7}, {7, 7}});
  simulator.run_for(5min);
  expect_everywhere(node(0).view().epoch(), {{6, 7}, {7, 7}});
  time = 4000;
  simulator.run_for(10s);
  expect_everywhere(node(0).view().epoch(), {});
}

}  // namespace
}  // namespace chunkwise
