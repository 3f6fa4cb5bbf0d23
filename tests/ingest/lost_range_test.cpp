// A range that has lost every copy takes no writes, and can be given up. No old copy counts again.
#include <gmock/gmock.h>

#include "ingest/lossy_cluster.h"

namespace chunkwise {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr size_t kNodes = 8;

// Keys 100 to 199 are on nodes 1 to 3, and all others on nodes 4 to 6.
class LostRange : public LossyCluster {
 protected:
  LostRange() {
    if (GetParam() % 2 == 0) settings.cluster.direct_nodes = 3;
    start(kNodes);
    create_table({100, 200});
    place(0, {4, 5, 6});
    place(100, {1, 2, 3});
    place(200, {4, 5, 6});
  }

  Epoch fill() {
    const Epoch epoch = write(0, {{1, 1}, {101, 1}, {151, 1}, {201, 1}});
    wait_for_trim(epoch);
    return epoch;
  }

  void expect_lost(size_t ranges) {
    EXPECT_TRUE(simulator.run_until(
        [&] {
          return node(0).view().lost_ranges().size() == ranges &&
                 node(7).view().lost_ranges().size() == ranges;
        },
        20s));
  }

  // Nodes 1 to 3 stop, and node 7 starts on the disk of the last.
  Epoch move_disk_after_commit(LoadId load) {
    const Epoch epoch = commit(load);
    for (const size_t index : {1, 2, 3}) {
      machine(index).crash();
    }
    restart_on(7, machine(3).copy_disk());
    return epoch;
  }

  void expect_soon(Epoch snapshot, const Pairs& expected) {
    simulator.run_for(5s);
    expect_everywhere(snapshot, expected);
  }
};

TEST_P(LostRange, RefusesWritesAndLoadsUntilItIsGivenUp) {
  const Epoch before = fill();
  wipe({1, 2, 3});
  expect_lost(1);
  for (const Error& error : {error_of([&] { write(7, {{2, 2}, {102, 2}}); }),
                             error_of([&] { stage(LoadId{1}, {{102, 2}}); })}) {
    EXPECT_EQ(error.code(), ErrorCode::kUnavailable);
    EXPECT_THAT(error.what(), AllOf(HasSubstr("of pairs, from (100) to (200) is lost"),
                                    HasSubstr("give-up-ranges pairs")));
  }
  write(7, {{3, 3}});

  const GiveUpRanges command = plan();
  const Epoch emptied = submit(command);
  expect_soon(emptied, {{1, 1}, {3, 3}, {201, 1}});
  expect_lost(0);
  EXPECT_TRUE(find().empty());
  write(7, {{103, 3}});
  stage(LoadId{2}, {{104, 4}});
  const Epoch loaded = commit(LoadId{2});
  EXPECT_EQ(error_of([&] { submit(command); }).code(), ErrorCode::kStale);
  wait_for_trim(loaded);
  expect_everywhere(node(0).view().epoch(), {{1, 1}, {3, 3}, {103, 3}, {104, 4}, {201, 1}});

  const Error old = error_of([&] { read(1, before, range_at(100).keys); });
  EXPECT_EQ(old.code(), ErrorCode::kSnapshotExpired);
  EXPECT_THAT(old.what(), HasSubstr("its keys from (100) to (200) were lost"));
  EXPECT_EQ(read(4, before, range_at(0).keys), (Pairs{{1, 1}}));
}

TEST_P(LostRange, RefusesToCommitALoadThatWasStagedBeforeTheLossWasKnown) {
  fill();
  wipe({1, 2, 3});
  for (const size_t index : {1, 2, 3}) {
    simulator.run_on(machine(index), node(index).ready());
  }
  ASSERT_TRUE(node(7).view().lost_ranges().empty());
  stage(LoadId{1}, {{102, 2}});
  expect_lost(1);
  EXPECT_THAT(error_of([&] { commit(LoadId{1}); }).what(), HasSubstr("is lost"));
  submit(plan());
  expect_soon(commit(LoadId{1}), {{1, 1}, {102, 2}, {201, 1}});
}

TEST_P(LostRange, TakesNoWriteFromTheMomentThatItsDisksAreLost) {
  fill();
  for (const size_t index : {1, 2, 3}) {
    machine(index).crash();
  }
  EXPECT_EQ(error_of([&] { write(7, {{2, 2}, {102, 2}}); }).code(), ErrorCode::kUnavailable);
  write(7, {{3, 3}, {203, 3}});
}

// Its holders then have empty replicas, and do not yet know that those can never catch up.
TEST_P(LostRange, TakesNoLoadFromTheMomentThatItsOnlyLoadIsLost) {
  stage(LoadId{1}, {{101, 1}});
  commit(LoadId{1});
  wipe({1, 2, 3});
  for (const size_t index : {1, 2, 3}) {
    simulator.run_on(machine(index), node(index).ready());
  }
  const auto load = [&] {
    stage(LoadId{2}, {{102, 2}});
    commit(LoadId{2});
  };
  EXPECT_EQ(error_of(load).code(), ErrorCode::kUnavailable);
}

TEST_P(LostRange, IsNoticedAtOnceWhenQuestionsArePassedOn) {
  settings.cluster.direct_nodes = 1;
  for (size_t index = 0; index < kNodes; ++index) {
    restart_on(index, machine(index).copy_disk());
  }
  simulator.run_for(5s);
  fill();
  machine(1).pause();
  write(7, {{2, 2}, {102, 2}});
  wipe({1, 2, 3});
  EXPECT_EQ(error_of([&] { write(7, {{3, 3}, {103, 3}}); }).code(), ErrorCode::kUnavailable);
}

TEST_P(LostRange, FindsItsLoadOnAnotherNodeWhileAHolderIsDown) {
  stage(LoadId{1}, {{101, 1}});
  const Epoch loaded = move_disk_after_commit(LoadId{1});
  wipe({1, 2});
  simulator.run_for(20s);
  EXPECT_TRUE(find().empty());
  EXPECT_EQ(read(1, loaded, range_at(100).keys), (Pairs{{101, 1}}));
}

TEST_P(LostRange, NamesTheNodeThatHasItsLoadWhileAllHoldersAreDown) {
  stage(LoadId{1}, {{101, 1}});
  move_disk_after_commit(LoadId{1});
  simulator.run_for(10s);
  EXPECT_EQ(find().at(0).parts_on, std::set{id_of(7)});
}

TEST_P(LostRange, IsNotLostWhileOneHolderHasIt) {
  const Epoch epoch = fill();
  wipe({1, 2});
  for (int step = 0; step < 10; ++step) {
    EXPECT_TRUE(find().empty());
    simulator.run_for(300ms);
    EXPECT_TRUE(node(0).view().lost_ranges().empty());
  }
  expect_soon(epoch, {{1, 1}, {101, 1}, {151, 1}, {201, 1}});
}

TEST_P(LostRange, WaitsForASilentHolderAndRecoversFromIt) {
  fill();
  machine(3).pause();
  wipe({1, 2});
  expect_lost(1);
  EXPECT_EQ(find().at(0).silent, std::set{id_of(3)});
  EXPECT_THAT(error_of([&] { write(7, {{102, 2}}); }).what(), HasSubstr("no word from n3"));
  machine(3).resume();
  expect_lost(0);
  expect_soon(write(7, {{103, 3}}), {{1, 1}, {101, 1}, {103, 3}, {151, 1}, {201, 1}});
}

TEST_P(LostRange, IsNotGivenUpIfAHolderHasFoundItsDiskMeanwhile) {
  const Epoch epoch = fill();
  const DiskCopy disk = machine(3).copy_disk();
  wipe({1, 2, 3});
  expect_lost(1);
  const GiveUpRanges command = plan();
  restart_on(3, disk);
  expect_lost(0);
  EXPECT_EQ(error_of([&] { submit(command); }).code(), ErrorCode::kStale);
  expect_soon(epoch, {{1, 1}, {101, 1}, {151, 1}, {201, 1}});
}

TEST_P(LostRange, AHolderThatStartsOnItsOldDiskAfterwardsAgreesWithTheOthers) {
  fill();
  const DiskCopy disk = machine(3).copy_disk();
  wipe({1, 2, 3});
  expect_lost(1);
  machine(6).pause();  // That holds the trim epoch, so the old copy could catch up.
  submit(plan());
  const Epoch epoch = write(7, {{102, 2}});
  restart_on(3, disk);
  simulator.run_for(2s);
  EXPECT_EQ(read(3, epoch, range_at(100).keys), (Pairs{{102, 2}}));
  machine(6).resume();
  expect_soon(epoch, {{1, 1}, {102, 2}, {201, 1}});
}

TEST_P(LostRange, ANodeThatWasDeclaredGoneWakesAndItsCopyNeverPassesTheEmptying) {
  fill();
  machine(3).pause();
  wipe({1, 2});
  expect_lost(1);
  const ReplicaPtr old = node(3).replicas().replicas().at(0);
  const Epoch emptied = submit(plan({id_of(3)}));
  EXPECT_EQ(range_at(100).holders.size(), kCopies);
  EXPECT_EQ(range_at(100).holder(id_of(3)), nullptr);
  const Epoch epoch = write(7, {{102, 2}});
  machine(3).resume();
  EXPECT_EQ(error_of([&] { read(3, epoch, range_at(100).keys); }).code(), ErrorCode::kStale);
  EXPECT_LT(old->complete(), emptied);
  place(100, {1, 2, 3});
  expect_soon(epoch, {{1, 1}, {102, 2}, {201, 1}});
}

TEST_P(LostRange, GoesToOtherNodesIfAllItsHoldersAreGone) {
  fill();
  for (const size_t index : {1, 2, 3}) {
    machine(index).crash();
  }
  submit(plan({id_of(1), id_of(2), id_of(3)}));
  const Epoch epoch = write(7, {{102, 2}});
  expect_soon(epoch, {{1, 1}, {102, 2}, {201, 1}});
  wait_for_trim(epoch);
}

TEST_P(LostRange, CanBeGivenUpWhenItsOnlyLoadWasNotYetTrimmed) {
  stage(LoadId{1}, {{1, 1}, {101, 1}});
  commit(LoadId{1});
  wipe({1, 2, 3});
  expect_lost(1);
  EXPECT_FALSE(find().at(0).older);
  submit(salvage(plan()).command);
  const Epoch epoch = write(7, {{102, 2}});
  expect_soon(epoch, {{1, 1}, {102, 2}});
  wait_for_trim(epoch);
}

TEST_P(LostRange, SaysSoIfOnlyItsLaterWritesAreLost) {
  fill();
  const std::array disks{machine(1).copy_disk(), machine(2).copy_disk(), machine(3).copy_disk()};
  stage(LoadId{1}, {{102, 2}});
  const Epoch loaded = commit(LoadId{1});
  for (const size_t index : {1, 2, 3}) {
    restart_on(index, disks[index - 1]);
  }
  expect_lost(1);
  EXPECT_EQ(find().at(0).older, loaded.previous());
  expect_soon(submit(salvage(plan()).command), {{1, 1}, {201, 1}});
}

TEST_P(LostRange, LosesOnlyTheKeysThatNoHolderHas) {
  fill();
  const Range whole = range_at(100);
  submit(SplitRange{whole.id, whole.version, {key(150)}});
  place(150, {1, 2, 7});
  wait_for_trim(write(0, {{102, 2}}));
  simulator.run_for(2 * settings.cluster.flush_interval);
  const DiskCopy half = machine(3).copy_disk();
  place(150, {1, 2, 3});
  submit(MergeRanges{range_at(100).id, range_at(100).version, range_at(150).id,
                     range_at(150).version});
  wipe({1, 2});
  restart_on(3, half);
  expect_lost(1);
  EXPECT_EQ(find().at(0).keys, KeySet(KeyInterval{key(150), key(200)}));
  expect_soon(submit(plan()), {{1, 1}, {101, 1}, {102, 2}, {201, 1}});
}

// The merged replica is then saved as of an epoch before the emptying.
TEST_P(LostRange, ANeighbourThatIsMergedWithItSurvivesAPowerCut) {
  const Epoch before = fill();
  wipe({1, 2, 3});
  expect_lost(1);
  place(200, {1, 2, 3});
  write(7, {{202, 2}});
  submit(plan());
  submit(MergeRanges{range_at(100).id, range_at(100).version, range_at(200).id,
                     range_at(200).version});
  write(7, {{102, 2}});
  simulator.run_for(1s);
  stage(LoadId{1}, {{103, 3}});  // That saves their manifests.
  const Epoch epoch = commit(LoadId{1});
  for (const size_t index : {1, 2, 3}) {
    machine(index).crash();
    machine(index).start();
  }
  expect_soon(epoch, {{1, 1}, {102, 2}, {103, 3}, {201, 1}, {202, 2}});
  EXPECT_EQ(read(1, before, {key(200)}), (Pairs{{201, 1}}));
  EXPECT_EQ(error_of([&] { read(1, before, {key(100)}); }).code(), ErrorCode::kSnapshotExpired);
}

TEST_P(LostRange, CanBeLostAndGivenUpTwice) {
  fill();
  wipe({1, 2, 3});
  expect_lost(1);
  submit(plan());
  expect_lost(0);
  wait_for_trim(write(7, {{102, 2}}));
  const DiskCopy between = machine(3).copy_disk();
  wipe({1, 2, 3});
  expect_lost(1);
  submit(plan());
  restart_on(3, between);
  expect_soon(write(7, {{103, 3}}), {{1, 1}, {103, 3}, {201, 1}});
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostRange, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace chunkwise
