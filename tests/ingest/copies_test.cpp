// Copies that are counted must be on disk, and in different failure domains.
#include <gmock/gmock.h>

#include "ingest/copy_counter.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

class Copies : public TestCluster {
 protected:
  static constexpr LoadId kLoad{7};

  Copies() { settings.cluster.flush_interval = 1h; }

  uint64_t short_ranges() {
    return simulator.run(simulator.env().rpc().call(address(0), CountShortRanges{}, 5s));
  }
  bool becomes_whole() {
    for (const Time end = simulator.now() + 1min; simulator.now() < end; simulator.run_for(10ms)) {
      if (short_ranges() == 0) return true;
    }
    return false;
  }
  std::string why_not_stop(size_t index) {
    return simulator.run(simulator.env().rpc().call(address(0), AskWhyNotStop{address(index)}, 5s));
  }

  // The log is kept, since these clusters have one member.
  void replace_disk(size_t index) {
    machine(index).crash();
    DiskCopy log = machine(index).copy_disk();
    std::erase_if(log, [](const auto& file) { return !file.first.starts_with("commit-log"); });
    machine(index).restore_disk(log);
    machine(index).start();
  }
  void replace_disk_and_join(size_t index) {
    replace_disk(index);
    simulator.run_on(machine(index), node(index).ready());
  }

  void stage(const Pairs& pairs) {
    on(0, [&](StoreNode& store, Time deadline) {
      return store.stage_load(kLoad, table, 0, records(pairs), deadline);
    });
  }
  Epoch commit(Duration timeout = 10s) {
    return on(
        0, [&](StoreNode& store, Time end) { return store.commit_load(kLoad, 1, end); }, timeout);
  }

  // Of the nodes that have a file in `folder`.
  std::set<char> racks_with(std::string_view folder) {
    std::set<char> found;
    for (size_t index = 0; index < racks.size(); ++index) {
      if (files_in(index, folder) > 0) found.insert(racks[index]);
    }
    return found;
  }
  void slow_disk(size_t index, Duration delay) {
    machine(index).disk_faults().min_delay = machine(index).disk_faults().max_delay = delay;
  }
};

TEST_F(Copies, ALoadThatWasStagedOnOneNodeCommitsOnlyOnceItHasSpread) {
  start(1);
  create_table();
  stage({{1, 1}});
  add(1);
  add(2);
  commit();
  EXPECT_GE(node(1).replicas().staged().size() + node(2).replicas().staged().size(), 1);
  simulator.run_for(10s);
  EXPECT_EQ(node(1).replicas().staged().size() + node(2).replicas().staged().size(), 2);
}

TEST_F(Copies, ALoadWhosePagesAreLostIsRefusedAndTheTableLivesOn) {
  start(3);
  create_table();
  stage({{1, 1}});
  for (size_t index = 0; index < 3; ++index) {
    replace_disk(index);
  }
  simulator.run_for(10s);
  EXPECT_EQ(short_ranges(), 1);
  const Error error = error_of([&] { commit(); });
  EXPECT_EQ(error.code(), ErrorCode::kUnavailable);
  EXPECT_THAT(error.what(), HasSubstr("start it again"));
  expect_everywhere(write(0, {{2, 2}}), {{2, 2}});
  EXPECT_TRUE(becomes_whole());
}

TEST_F(Copies, ALoadWaitsWhileItsPagesAreOnOneDisk) {
  start(3);
  create_table();
  stage({{1, 1}});
  machine(1).crash();
  machine(2).crash();
  const Error error = error_of([&] { commit(); });
  EXPECT_EQ(error.code(), ErrorCode::kUnavailable);
  EXPECT_THAT(error.what(), testing::AllOf(HasSubstr("n1"), HasSubstr("n2")));
  replace_disk(1);
  const Epoch epoch = commit();
  EXPECT_EQ(node(1).replicas().staged().size(), 1);
  EXPECT_EQ(read(1, epoch), (Pairs{{1, 1}}));
}

TEST_F(Copies, ALoadDoesNotCommitOnTheWordOfAHolderThatHasRestartedSince) {
  start(3);
  create_table();
  stage({{1, 1}});
  const Witnesses witnesses{{id_of(1), node(1).view().incarnation()}};
  replace_disk_and_join(1);
  const Error error = error_of([&] {
    on(0, [&](StoreNode& store, Time end) {
      return store.client().submit(FinishLoad{{kLoad, 1}, table, {}, witnesses}, end);
    });
  });
  EXPECT_EQ(error.code(), ErrorCode::kStale);
  expect_everywhere(commit(), {{1, 1}});
}

TEST_F(Copies, APageThatRottedWhileItsNodeWasDownIsNoCopy) {
  start(3);
  create_table();
  Pairs pairs;
  for (int64_t number = 0; number < 5000; ++number) {
    pairs[number] = static_cast<int64_t>(simulator.random().next());
  }
  stage(pairs);
  for (const size_t index : {1, 2}) {
    machine(index).crash();
    ASSERT_TRUE(machine(index).corrupt_file("segments"));
    machine(index).start();
  }
  simulator.run_for(1s);
  ASSERT_TRUE(becomes_whole());
  replace_disk_and_join(0);
  expect_everywhere(commit(), pairs);
}

TEST_F(Copies, DisksThatAreReplacedAsSoonAsTheCountAllowsLoseNothing) {
  start(3);
  create_table();
  write(0, {{1, 1}});
  stage({{2, 2}});
  for (const size_t index : {0, 1, 2}) {
    ASSERT_TRUE(becomes_whole());
    replace_disk_and_join(index);
  }
  ASSERT_TRUE(becomes_whole());
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(files_in(index, "intake") + files_in(index, "segments"), 2);
    machine(index).crash();
    machine(index).start();
  }
  simulator.run_for(5s);
  expect_everywhere(commit(), {{1, 1}, {2, 2}});
}

TEST_F(Copies, ANodeThatHasJustDiedHasNone) {
  start(3);
  create_table();
  write(0, {{1, 1}});
  EXPECT_EQ(why_not_stop(1), "");
  machine(2).crash();
  EXPECT_THAT(why_not_stop(1), HasSubstr("fewer than two"));
  EXPECT_EQ(short_ranges(), 1);
}

TEST_F(Copies, ANodeMayNotStopWhileItHasOneOfTwoCopiesOfAWrite) {
  start(6);
  create_table();
  ASSERT_EQ(layout().count_on(id_of(3)), 0);
  write(3, {{1, 1}});
  EXPECT_EQ(why_not_stop(3), "");
  machine(4).crash();
  EXPECT_THAT(why_not_stop(3), HasSubstr("recent writes to pairs"));
  simulator.run_for(20s);
  EXPECT_EQ(why_not_stop(3), "");
}

TEST_F(Copies, ABatchOnTwoDisksIsShortUntilItHasItsThird) {
  start(3);
  create_table({10});
  simulator.run_for(1s);
  simulator.cut(address(1), address(2));
  write(1, {{1, 1}});
  simulator.heal();
  slow_disk(2, 2s);
  EXPECT_EQ(short_ranges(), 1);
  slow_disk(2, 1ms);
  ASSERT_TRUE(becomes_whole());
  replace_disk(0);
  replace_disk(1);
  machine(2).crash();
  machine(2).start();
  simulator.run_for(5s);
  expect_everywhere(node(0).view().epoch(), {{1, 1}});
}

TEST_F(Copies, SteadyWritesLeaveNoRangeShort) {
  for (size_t index = 0; index < 40; ++index) {
    add(index);
    if (index != 4 && index != 39) continue;
    if (!table) create_table();
    simulator.run_for(2s);
    simulator.spawn_on(machine(index), [this, index]() -> Task<> {
      Env& env = machine(index).env();
      for (uint64_t next = 1;; ++next, co_await env.sleep(20ms)) {
        const WriteRequest request{
            table, {WriterId{index}, next}, WriteBatch::make(schema, records({{1, 1}}))};
        co_await node(index).write(request, env.now() + 10s);
      }
    });
    for (int look = 0; look < 5; ++look, simulator.run_for(130ms)) {
      EXPECT_EQ(short_ranges(), 0) << index;
    }
  }
}

TEST_F(Copies, AWriteToACellOfOneRackIsAcknowledgedByTwoRacksAndEndsInThree) {
  settings.cluster.cell_size = 27;
  racks = std::string(9, 'A') + std::string(9, 'B') + std::string(9, 'C') + std::string(9, 'D');
  start(racks.size());
  create_table();
  for (size_t index = 1; index < 27; ++index) {
    slow_disk(index, 150ms);
  }
  machine(0).disk_faults().max_delay = 1ms;
  const Epoch epoch = write(30, {{1, 1}});
  for (size_t index = 27; index < racks.size(); ++index) {
    machine(index).crash();
  }
  EXPECT_GE(racks_with("intake").size(), 2);
  ASSERT_TRUE(becomes_whole());
  EXPECT_THAT(racks_with("intake"), testing::IsSupersetOf({'A', 'B', 'C'}));
  expect_everywhere(epoch, {{1, 1}});
}

TEST_F(Copies, TwoQuickDisksOfOneRackDoNotAcknowledgeForASlowRack) {
  racks = "AAB";
  start(3);
  create_table();
  slow_disk(2, 300ms);
  const Time began = simulator.now();
  write(0, {{1, 1}});
  EXPECT_GE(simulator.now() - began, 300ms);
  machine(2).crash();
  write(0, {{2, 2}});
}

TEST_F(Copies, WritesAndPagesGoToARackThatJoinsLater) {
  racks = "AABC";
  start(3);
  create_table();
  write(0, {{1, 1}});
  stage({{2, 2}});
  EXPECT_EQ(short_ranges(), 0);
  add(3);
  simulator.run_for(10s);
  EXPECT_EQ(racks_with("intake").size(), 3);
  EXPECT_EQ(racks_with("segments").size(), 3);
  // No balancer runs here, so the range itself stays in two.
  EXPECT_EQ(short_ranges(), 1);
}

}  // namespace
}  // namespace chunkwise
