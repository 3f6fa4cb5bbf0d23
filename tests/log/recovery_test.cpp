// The commit log when disks come back old, empty or damaged.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace chunkwise {
namespace {

using ::testing::HasSubstr;

void write_hundred(LogCluster& log) {
  for (int i = 0; i < 100; ++i) {
    log.write(fmt::format("write {}", i));
  }
}

void power_cut(LogCluster& log) {
  for (size_t i = 0; i < log.addresses.size(); ++i) {
    log.node(i).reboot();
  }
}

void start(LogCluster& log, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    log.node(i).start();
  }
}

std::string why_it_waits(LogCluster& log) {
  const Error error = failure_of([&] { log.contents(10s); });
  EXPECT_EQ(error.code(), ErrorCode::kUnavailable);
  return error.what();
}

// The case in which etcd loses every write without an error.
TEST(Recovery, AnOldDiskAndALaggardDoNotOutvoteADeadLeader) {
  for (const bool keep_mark : {true, false}) {
    for (const bool empty : {true, false}) {
      LogCluster log(1, 3);
      const DiskCopy old = empty ? DiskCopy{} : log.node(1).copy_disk();
      log.node(2).kill();
      write_hundred(log);
      log.node(0).kill();
      log.replace_disk(1, old, keep_mark);
      log.node(2).start();
      EXPECT_THAT(why_it_waits(log), HasSubstr("n1"));

      log.node(0).start();
      EXPECT_EQ(log.contents().size(), 101U);
      ASSERT_TRUE(log.simulator.run_until([&] { return log.is_sound(1); }, 5s));
      log.node(0).kill();
      EXPECT_EQ(log.contents().size(), 101U);
    }
  }
}

TEST(Recovery, AnOrdinaryRestartVotesAtOnce) {
  LogCluster log(1, 3);
  write_hundred(log);
  for (size_t i = 0; i < 3; ++i) {
    log.node(i).crash();
  }
  start(log, 2);
  EXPECT_EQ(log.contents().size(), 101U);
}

TEST(Recovery, APowerCutNeedsEveryMember) {
  for (const size_t size : {1, 3, 5}) {
    LogCluster log(1, size);
    write_hundred(log);
    power_cut(log);
    start(log, size - 1);
    if (size > 1) EXPECT_THAT(why_it_waits(log), HasSubstr("cannot vouch for its disk"));
    start(log, size);
    EXPECT_EQ(log.contents().size(), 101U);
    EXPECT_TRUE(log.simulator.run_until([&] { return log.is_sound(size - 1); }, 5s));
  }
}

// Of the three that have the writes, one goes back, and so does a second or it loses its disk.
TEST(Recovery, FiveMembersTolerateTwoDiskFaultsThatNoMarkReveals) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    LogCluster log(seed, 5);
    const DiskCopy old = log.node(2).copy_disk();
    const DiskCopy other = seed % 2 == 0 ? log.node(3).copy_disk() : DiskCopy{};
    log.simulator.partition({"n0", "n1"});
    write_hundred(log);
    power_cut(log);
    log.simulator.heal();
    log.node(2).restore_disk(old);
    log.node(3).restore_disk(other);
    log.client = std::make_unique<LogClient>(log.simulator.env(), log.addresses);
    start(log, 4);
    EXPECT_THAT(why_it_waits(log), HasSubstr("n4"));
    start(log, 5);
    EXPECT_EQ(log.contents().size(), 101U);
  }
}

TEST(Recovery, APausedLeaderGetsNoQuorumFromTwoOfFiveThatWentBack) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    LogCluster log(seed, 5);
    ASSERT_EQ(log.wait_for_leader(), 0U);
    const std::array old{log.node(2).copy_disk(), log.node(3).copy_disk()};
    log.node(0).pause();
    log.node(1).pause();
    log.simulator.partition({"n0", "n1"});
    write_hundred(log);
    log.node(4).pause();
    log.replace_disk(2, old[0], /*keep_mark=*/false);
    log.replace_disk(3, old[1], /*keep_mark=*/false);
    log.simulator.heal();
    log.simulator.partition({"n4"});
    log.node(0).resume();
    log.node(1).resume();
    log.client = std::make_unique<LogClient>(log.simulator.env(), log.addresses);
    why_it_waits(log);
    log.simulator.heal();
    log.node(4).resume();
    EXPECT_EQ(log.contents().size(), 101U);
    EXPECT_FALSE(log.history.forked());
  }
}

TEST(Recovery, ASeedOutsideTheLogStopsMembersThatAllWentBack) {
  LogCluster log(1, 3, 1);
  log.simulator.run_for(1s);
  const std::array old{log.node(0).copy_disk(), log.node(1).copy_disk(), log.node(2).copy_disk()};
  LogClient& outsider = log.node(3).program<LogNode>().client;
  log.simulator.run_on(log.node(3), outsider.read_index(log.after(1s)));
  write_hundred(log);
  log.simulator.run_on(log.node(3), outsider.read_index(log.after(1s)));
  log.simulator.run_for(2s);
  power_cut(log);
  for (size_t i = 0; i < 3; ++i) {
    log.node(i).restore_disk(old[i]);
  }
  log.client = std::make_unique<LogClient>(log.simulator.env(), log.addresses);
  start(log, 4);
  why_it_waits(log);
}

// A silent node may have everything, so nothing is to be given up yet.
TEST(Recovery, NoMemberAdvisesAcceptingALossWhileAnotherIsOnlyCutOff) {
  for (const size_t voters : {1, 2, 3, 5}) {
    for (const bool keep_mark : {true, false}) {
      LogCluster log(1, voters, 1);
      std::vector<DiskCopy> old;
      for (size_t i = 0; i < voters; ++i) {
        old.push_back(log.node(i).copy_disk());
      }
      write_hundred(log);
      log.simulator.partition({log.addresses[voters == 1 ? 1 : voters - 1]});
      for (size_t i = 0; i < std::max<size_t>(voters - 1, 1); ++i) {
        log.replace_disk(i, old[i], keep_mark);
      }
      log.simulator.run_for(10s);
      for (size_t i = 0; i < voters; ++i) {
        const std::string waiting = log.member(i).status().waiting;
        EXPECT_THAT(waiting, HasSubstr("restore the network"));
        EXPECT_THAT(waiting, testing::Not(HasSubstr("--accept-loss")));
      }
    }
  }
}

TEST(Recovery, AFounderRolledBackToWhenItWasAloneDoesNotLeadAlone) {
  LogCluster log(1, 1, 2);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters(log.addresses);
  write_hundred(log);
  power_cut(log);
  log.node(0).restore_disk(alone);
  start(log, 3);
  EXPECT_EQ(log.contents().size(), 101U);
  EXPECT_FALSE(log.history.forked());
}

TEST(Recovery, MarksLetOneGoodDiskRestoreTheOthers) {
  LogCluster log(1, 3);
  write_hundred(log);
  log.simulator.run_for(1s);
  log.replace_disk(0, {}, true);
  log.replace_disk(1, {}, true);
  EXPECT_EQ(log.contents().size(), 101U);
}

TEST(Recovery, NoLogBehindAMarkIsAcceptedUntilAnOperatorSaysSo) {
  for (const size_t size : {1, 3}) {
    LogCluster log(1, size, 1);
    std::vector<DiskCopy> old;
    for (size_t i = 0; i < size; ++i) {
      old.push_back(log.node(i).copy_disk());
    }
    write_hundred(log);
    SimNode& witness = log.node(size);
    LogClient& witness_client = witness.program<LogNode>().client;
    const Stamp seen = log.simulator.run_on(witness, witness_client.read_index(log.after(1s)));
    for (size_t i = 0; i < size; ++i) {
      log.replace_disk(i, old[i], i == 0);
    }
    log.client = std::make_unique<LogClient>(log.simulator.env(), log.addresses);
    EXPECT_THAT(why_it_waits(log), HasSubstr("n0 has lost entries"));

    log.trust_disks();
    EXPECT_EQ(log.contents().size(), 1U);
    auto verify = [&] { log.simulator.run(log.client->verify(seen, log.after(1s))); };
    EXPECT_THAT(failure_of(verify).what(), HasSubstr("lacks it"));
    write_hundred(log);
    EXPECT_THAT(failure_of(verify).what(), HasSubstr("has a different one"));
    log.simulator.spawn_on(
        witness, [&]() -> Task<> { co_await witness_client.read_index(witness.env().now() + 5s); });
    log.simulator.run_for(5s);
    EXPECT_THAT(witness.halt_reason(), HasSubstr("has lost history"));
  }
}

TEST(Recovery, OneDeadAndOneRebootedWaitsUntilTheDisksAreTrusted) {
  LogCluster log(1, 3);
  write_hundred(log);
  log.node(2).kill();
  log.node(1).reboot();
  log.node(1).start();
  EXPECT_THAT(why_it_waits(log), HasSubstr("trust-disks"));
  EXPECT_THAT(failure_of([&] { log.trust_disks(); }).what(), HasSubstr("add --gone n2"));
  EXPECT_THAT(why_it_waits(log), HasSubstr("trust-disks"));
  EXPECT_EQ(log.trust_disks({"n2"}).log.members.size(), 2U);
  EXPECT_EQ(log.contents().size(), 101U);
}

TEST(Recovery, TrustStillPicksTheBestDiskThatAnswers) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    LogCluster log(seed, 3);
    log.node(2).kill();
    write_hundred(log);
    power_cut(log);
    log.node(1).restore_disk({});
    start(log, 3);
    EXPECT_THAT(why_it_waits(log), HasSubstr("n1 came back with an empty or damaged disk"));
    EXPECT_THAT(why_it_waits(log), HasSubstr("trust-disks --accept-loss"));
    log.trust_disks();
    EXPECT_EQ(log.contents().size(), 101U);
  }
}

TEST(Recovery, ADamagedFileIsRepairedFromTheLeader) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    LogCluster log(seed, 3);
    write_hundred(log);
    seed % 2 == 0 ? log.node(0).kill() : log.node(0).reboot();
    ASSERT_TRUE(log.node(0).corrupt_file());
    log.node(0).start();
    ASSERT_TRUE(log.simulator.run_until([&] { return log.is_sound(0); }, 5s));
    log.node(1).kill();
    EXPECT_EQ(log.contents().size(), 101U);
    EXPECT_FALSE(log.history.forked());
  }
}

TEST(Recovery, ACopyOfAnotherMembersDiskIsNoEvidence) {
  LogCluster log(1, 3);
  power_cut(log);
  log.node(1).restore_disk(log.node(2).copy_disk());
  start(log, 3);
  EXPECT_THAT(why_it_waits(log), HasSubstr("n1 came back with an empty or damaged disk"));
}

TEST(Recovery, WithNoLogLeftItSaysToRestoreABackup) {
  LogCluster log(1, 3);
  for (size_t i = 0; i < 3; ++i) {
    log.replace_disk(i, {}, /*keep_mark=*/true);
  }
  EXPECT_THAT(why_it_waits(log), HasSubstr("restore a backup"));
  EXPECT_THAT(failure_of([&] { log.trust_disks(); }).what(), HasSubstr("restore a backup"));
  EXPECT_THAT(why_it_waits(log), HasSubstr("restore a backup"));
}

}  // namespace
}  // namespace chunkwise
