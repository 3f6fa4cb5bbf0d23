// Nodes that have followed a history which the commit log has lost.
#include <gmock/gmock.h>

#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

class LostHistory : public TestCluster {
 protected:
  // Node 2 alone keeps the writes that the others then lose.
  void write_what_will_be_lost() {
    settings.cluster.flush_interval = 1s;
    start(3);
    create_table();
    wait_for_trim(write(0, {{0, 0}}));
    simulator.run_for(5s);
    old_disks = {machine(0).copy_disk(), machine(1).copy_disk()};
    for (int64_t n = 1; n < 10; ++n) {
      write(0, {{n, 1}});
    }
  }

  // The new history soon has more epochs than the lost one.
  void go_on_without_it() {
    simulator.partition({address(2)});
    for (size_t index = 0; index < 2; ++index) {
      machine(index).reboot();
      machine(index).restore_disk(old_disks[index]);
      machine(index).start();
    }
    simulator.run_for(2s);
    simulator.run_on(machine(0),
                     node(0).log().trust_disks({address(2)}, machine(0).env().now() + 30s));
    for (int64_t n = 100; n < 200; ++n) {
      write(0, {{n, 2}});
    }
    simulator.heal();
  }

  void expect_it_stops_at_every_start() {
    const DiskCopy before = machine(2).copy_disk();
    for (int starts = 0; starts < 3; ++starts) {
      machine(2).start();
      simulator.run_for(10s);
      EXPECT_THAT(machine(2).halt_reason(), HasSubstr("has lost history"));
    }
    EXPECT_EQ(machine(2).copy_disk(), before);
  }

  std::vector<DiskCopy> old_disks;
};

TEST_F(LostHistory, ItsReplicasAloneGiveANodeAway) {
  write_what_will_be_lost();
  simulator.run_for(3s);
  machine(2).crash();
  DiskCopy disk = machine(2).copy_disk();
  disk.erase("commit-log-voters");
  machine(2).restore_disk(disk);
  go_on_without_it();
  machine(2).start();
  simulator.run_for(10s);
  expect_it_stops_at_every_start();
}

TEST_F(LostHistory, ANodeThatWasPausedDoesNotGoOnFromTheSameEpochNumber) {
  write_what_will_be_lost();
  simulator.run_for(100ms);
  const Epoch reached = node(2).view().epoch();
  machine(2).pause();
  go_on_without_it();
  machine(2).resume();
  simulator.run_until([&] { return !machine(2).running() || node(2).view().epoch() > reached; },
                      30s);
  EXPECT_THAT(machine(2).halt_reason(), HasSubstr("has lost history"));
}

TEST_F(LostHistory, WritesThatAreOnlyInChunksAreKeptToo) {
  write_what_will_be_lost();
  simulator.run_for(2s);
  machine(2).crash();
  DiskCopy disk = machine(2).copy_disk();
  disk.erase("manifest");
  disk.erase("manifest-copy");
  machine(2).restore_disk(disk);
  go_on_without_it();
  expect_it_stops_at_every_start();
}

}  // namespace
}  // namespace chunkwise
