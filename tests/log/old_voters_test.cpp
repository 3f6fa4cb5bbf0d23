// The commit log when a disk comes back from a time when it had other voters.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace chunkwise {
namespace {

using ::testing::HasSubstr;

void power_cut(LogCluster& log) {
  for (size_t i = 0; i < log.addresses.size(); ++i) {
    log.node(i).reboot();
  }
}

// As a node does when it joins.
void keep_asking(LogCluster& log, size_t index) {
  SimNode& node = log.node(index);
  log.simulator.spawn_on(node, [&node]() -> Task<> {
    while (true) {
      co_await attempt(node.program<LogNode>().client.read_index(node.env().now() + 1s));
      co_await node.env().sleep(100ms);
    }
  });
}

void start(LogCluster& log, size_t index) {
  log.node(index).start();
  keep_asking(log, index);
}

void run_without_seeds(LogCluster& log, size_t index) {
  log.simulator.run_for(1s);
  log.seeds[index] = {};
  log.node(index).crash();
  log.node(index).start();
  log.simulator.run_for(2s);
}

void expect_one_history(LogCluster& log, size_t commands) {
  EXPECT_EQ(log.contents(30s).size(), commands);
  EXPECT_FALSE(log.history.forked());
  for (size_t i = 0; i < log.addresses.size(); ++i) {
    EXPECT_EQ(log.node(i).halt_reason(), "");
  }
}

std::string why_it_waits(LogCluster& log, size_t index) {
  log.simulator.run_for(10s);
  EXPECT_EQ(log.leader(), std::nullopt);
  return log.member(index).status().waiting;
}

TEST(OldVoters, OneThatWasReplacedTakesNoBlameForALaterOutage) {
  for (const bool is_emptied : {false, true}) {
    LogCluster log(1, 3, 1);
    log.write("kept");
    log.node(2).crash();
    log.set_voters({"n0", "n1", "n3"});
    if (is_emptied) log.node(2).restore_disk({});
    start(log, 2);
    log.simulator.run_for(5s);
    log.node(0).crash();
    log.node(1).crash();
    EXPECT_EQ(why_it_waits(log, 2), "");
    EXPECT_THAT(failure_of([&] { log.write("late"); }).what(), Not(HasSubstr("n2 has")));
  }
}

TEST(OldVoters, AFounderThatIsBackFirstWaitsForItsSeeds) {
  LogCluster log(1, 1, 2);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters(log.addresses);
  log.write("kept");
  power_cut(log);
  log.node(0).restore_disk(alone);
  start(log, 0);
  EXPECT_THAT(why_it_waits(log, 0), HasSubstr("until it hears from n1, n2"));
  // A restart leaves a mark, which must not make the old disk look good.
  log.node(0).crash();
  start(log, 0);
  start(log, 1);
  EXPECT_THAT(why_it_waits(log, 0), HasSubstr("n0 has an old disk"));
  start(log, 2);
  expect_one_history(log, 2);
}

TEST(OldVoters, TwoVotersOfWhomOneMissedTheThirdDoNotElect) {
  LogCluster log(1, 2, 1);
  const DiskCopy of_two = log.node(0).copy_disk();
  const DiskCopy laggard = log.node(1).copy_disk();
  log.set_voters(log.addresses);
  log.write("kept");
  power_cut(log);
  log.node(0).restore_disk(of_two);
  log.node(1).restore_disk(laggard);
  start(log, 0);
  start(log, 1);
  EXPECT_THAT(why_it_waits(log, 0), HasSubstr("until it hears from n2"));
  start(log, 2);
  expect_one_history(log, 2);
}

TEST(OldVoters, ASeedThatWasNeverAMemberIsAWitness) {
  LogCluster log(1, 1, 3);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters({"n0", "n1", "n2"});
  log.write("kept");
  keep_asking(log, 3);
  log.simulator.run_for(1s);
  power_cut(log);
  log.node(0).restore_disk(alone);
  log.seeds[0] = {"n0", "n3"};
  start(log, 0);
  start(log, 3);
  EXPECT_THAT(why_it_waits(log, 0), HasSubstr("n3 has seen more"));
  start(log, 1);
  start(log, 2);
  expect_one_history(log, 2);
}

TEST(OldVoters, FormerMembersThatWentBackOneByOneDoNotElect) {
  LogCluster log(1, 3, 3);
  std::vector<DiskCopy> old;
  for (size_t i = 0; i < 3; ++i) {
    old.push_back(log.node(i).copy_disk());
  }
  log.set_voters({"n3", "n4", "n5"});
  log.write("kept");
  for (size_t i = 0; i < 3; ++i) {
    log.replace_disk(i, old[i], /*keep_mark=*/false);
    keep_asking(log, i);
    log.simulator.run_for(2s);
  }
  power_cut(log);
  for (size_t i = 0; i < 6; ++i) {
    if (i == 3) why_it_waits(log, 0);
    start(log, i);
  }
  expect_one_history(log, 2);
}

TEST(OldVoters, ANodeThatIsReallyAloneGoesOn) {
  for (const size_t voters : {1, 3}) {
    LogCluster log(1, voters, 3 - voters);
    log.set_voters({"n0"});
    log.write("kept");
    // Its seeds have seen the log, and know no better.
    keep_asking(log, 1);
    log.simulator.run_for(1s);
    power_cut(log);
    for (size_t i = 0; i < 3; ++i) {
      start(log, i);
    }
    expect_one_history(log, 2);
    // They are gone, and the operator vouches for it.
    power_cut(log);
    start(log, 0);
    EXPECT_THAT(why_it_waits(log, 0), HasSubstr("trust-disks"));
    log.trust_disks({"n1", "n2"});
    expect_one_history(log, 2);
    // It has no seeds.
    run_without_seeds(log, 0);
    power_cut(log);
    start(log, 0);
    expect_one_history(log, 2);
  }
}

TEST(OldVoters, AFounderWhoseOnlySeedIsItselfWaitsForTheOthers) {
  LogCluster log(1, 1, 2);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters(log.addresses);
  log.write("kept");
  power_cut(log);
  log.node(0).restore_disk(alone);
  log.seeds.assign(3, {"n0"});
  start(log, 0);
  EXPECT_THAT(why_it_waits(log, 0), HasSubstr("none of its seeds is another node"));
  start(log, 1);
  start(log, 2);
  expect_one_history(log, 2);
}

TEST(OldVoters, EmptiedSeedsDoNotVouchForAFounder) {
  LogCluster log(1, 1, 4);
  const DiskCopy alone = log.node(0).copy_disk();
  const DiskCopy empty = log.node(1).copy_disk();
  log.set_voters({"n2", "n3", "n4"});
  log.write("kept");
  power_cut(log);
  log.node(0).restore_disk(alone);
  log.node(1).restore_disk(empty);
  log.seeds[0] = {"n0", "n1"};
  start(log, 0);
  start(log, 1);
  log.simulator.run_for(10s);
  EXPECT_EQ(log.leader(), std::nullopt);
  for (size_t i = 2; i < 5; ++i) {
    start(log, i);
  }
  expect_one_history(log, 2);
}

TEST(OldVoters, APowerCutDuringAWriteLeavesNoLearnerAheadOfItsVoter) {
  LogCluster log(1, 1, 1);
  log.simulator.run_on(log.node(0),
                       log.member(0).set_voters({log.addresses[0]}, log.node(0).env().now() + 1min,
                                                {log.addresses[1]}));
  for (int cut = 0; cut < 10; ++cut) {
    log.write(fmt::format("kept {}", cut));
    log.simulator.run_for(1s);
    SimNode& voter = log.node(0);
    const DiskFaults usual = std::exchange(voter.disk_faults(), {.min_delay = 1s, .max_delay = 1s});
    log.simulator.spawn_on(voter, [&voter]() -> Task<> {
      co_await attempt(voter.program<LogNode>().client.propose("cut", voter.env().now() + 1s));
    });
    log.simulator.run_for(100ms);
    voter.reboot();
    voter.disk_faults() = usual;
    start(log, 0);
    ASSERT_TRUE(log.simulator.run_until([&] { return log.leader().has_value(); }, 20s));
  }
}

// Changes wait for the learner's copy, so a moment without a learner would let them through.
TEST(OldVoters, AVoteMovesBetweenTwoNodesWithoutLeavingOneAlone) {
  LogCluster log(1, 1, 1);
  const auto give_vote = [&](size_t leader, size_t voter) {
    return attempt(log.member(leader).set_voters(
        {log.addresses[voter]}, log.node(leader).env().now() + 1min, {log.addresses[1 - voter]}));
  };
  log.simulator.run_on(log.node(0), give_vote(0, 0));
  log.simulator.run_on(log.node(0), give_vote(0, 1));
  ASSERT_TRUE(log.simulator.run_until([&] { return log.member(1).is_leader(); }, 20s));
  log.simulator.spawn_on(log.node(1), [&]() -> Task<> { co_await give_vote(1, 1); });
  EXPECT_FALSE(
      log.simulator.run_until([&] { return log.member(1).status().seats.size() < 2; }, 20s));
  EXPECT_THAT(log.member(1).voters(), testing::ElementsAre(log.addresses[1]));
  log.write("kept");
}

TEST(OldVoters, APromotionThatTheLearnerNeverHearsOfIsNoCopy) {
  LogCluster log(1, 1, 1);
  SimNode& voter = log.node(0);
  LogMember& member = log.member(0);
  log.simulator.run_on(
      voter, member.set_voters({log.addresses[0]}, voter.env().now() + 1min, {log.addresses[1]}));
  log.simulator.run_for(1s);
  log.simulator.partition({log.addresses[1]});
  bool is_copied = false;
  log.simulator.spawn_on(voter, [&]() -> Task<> {
    co_await voter.program<LogNode>().client.propose("alone", voter.env().now() + 1s);
    TaskGroup promoting;
    promoting.spawn([&]() -> Task<> {
      co_await attempt(member.set_voters(log.addresses, voter.env().now() + 1min));
    });
    co_await member.wait_for_copy(member.status().applied.epoch);
    is_copied = true;
  });
  log.simulator.run_for(20s);
  ASSERT_FALSE(member.is_leader());
  EXPECT_FALSE(is_copied);
  log.simulator.heal();
  EXPECT_TRUE(log.simulator.run_until([&] { return is_copied; }, 20s));
}

// The second voter knows the third only as a learner, and neither of the two has it as a seed.
TEST(OldVoters, TwoVotersWaitForALearnerThatMayHaveBeenPromoted) {
  LogCluster log(1, 2, 1);
  const DiskCopy of_two = log.node(0).copy_disk();
  log.node(2).crash();
  log.simulator.spawn_on(log.node(0), [&]() -> Task<> {
    co_await attempt(log.member(0).set_voters(log.addresses, log.node(0).env().now() + 1min));
  });
  log.simulator.run_for(1s);
  const DiskCopy laggard = log.node(1).copy_disk();
  log.node(2).start();
  log.set_voters(log.addresses);
  log.write("kept");
  power_cut(log);
  log.node(0).restore_disk(of_two);
  log.node(1).restore_disk(laggard);
  log.seeds.assign(3, {"n0", "n1"});
  start(log, 0);
  start(log, 1);
  EXPECT_THAT(why_it_waits(log, 1), HasSubstr("until it hears from n2"));
  start(log, 2);
  expect_one_history(log, 2);
}

TEST(OldVoters, ASeedOutsideTheLogPreventsASecondFounding) {
  LogCluster log(1, 3, 2);
  keep_asking(log, 3);
  log.simulator.run_for(1s);
  log.seeds[4] = {"n3"};
  log.node(4).crash();
  log.node(4).start();
  EXPECT_FALSE(log.simulator.run_on(log.node(4), log.member(4).bootstrap({})));
}

TEST(OldVoters, TakingTheSeedsOffDoesNotVouchForADiskThatHadThem) {
  LogCluster log(1, 1, 2);
  log.simulator.run_for(1s);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters(log.addresses);
  log.write("kept");
  power_cut(log);
  log.node(0).restore_disk(alone);
  log.seeds[0] = {};
  start(log, 0);
  EXPECT_THAT(why_it_waits(log, 0), HasSubstr("none of its seeds is another node"));
}

TEST(OldVoters, AStrayNodeNeverStopsALogWhoseLossWasAccepted) {
  LogCluster log(1, 1, 2);
  log.simulator.run_for(1s);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters(log.addresses);
  log.write("given up");
  power_cut(log);
  log.node(0).restore_disk(alone);
  log.client = std::make_unique<LogClient>(log.simulator.env(), log.addresses);
  start(log, 0);
  log.simulator.run_for(1s);
  log.trust_disks({"n1", "n2"});
  log.write("kept");
  log.simulator.run_for(2s);
  log.node(0).crash();
  start(log, 0);
  start(log, 1);
  log.simulator.run_for(10s);
  EXPECT_EQ(log.node(0).halt_reason(), "");
  EXPECT_TRUE(log.contents().contains("kept"));
}

// Both its disk and its command line are those of a cluster of one.
TEST(OldVoters, AFounderWithoutSeedsIsStoppedAndNobodyJoinsIt) {
  LogCluster log(1, 1, 2);
  run_without_seeds(log, 0);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters(log.addresses);
  log.write("kept");
  log.simulator.run_for(1s);
  power_cut(log);
  const DiskCopy newest = log.node(0).copy_disk();
  log.node(0).restore_disk(alone);
  log.seeds[0] = {};
  log.node(0).start();
  log.wait_for_leader();
  SimNode& founder = log.node(0);
  log.simulator.spawn_on(founder, [&]() -> Task<> {
    co_await attempt(log.member(0).set_voters(log.addresses, founder.env().now() + 1min));
  });
  log.node(1).start();
  log.node(2).start();
  log.simulator.run_for(5s);
  keep_asking(log, 1);
  log.simulator.run_for(5s);
  EXPECT_THAT(founder.halt_reason(), HasSubstr("started on an old disk"));
  EXPECT_EQ(log.node(1).halt_reason(), "");
  EXPECT_EQ(log.node(2).halt_reason(), "");

  log.replace_disk(0, newest, /*keep_mark=*/false);
  EXPECT_TRUE(log.contents().contains("kept"));
}

TEST(OldVoters, AFounderWithoutSeedsIsStoppedThoughItsDiskWasOnceTrusted) {
  LogCluster log(1, 1, 2);
  run_without_seeds(log, 0);
  const DiskCopy early = log.node(0).copy_disk();
  log.write("given up");
  log.replace_disk(0, early, /*keep_mark=*/true);
  log.client = std::make_unique<LogClient>(log.simulator.env(), log.addresses);
  log.simulator.run_for(3s);
  ASSERT_FALSE(log.leader());
  log.trust_disks({"n1", "n2"});
  log.simulator.run_for(2s);
  const DiskCopy alone = log.node(0).copy_disk();
  log.set_voters(log.addresses);
  log.write("kept");
  log.simulator.run_for(2s);
  power_cut(log);
  log.node(0).restore_disk(alone);
  log.node(0).start();
  log.wait_for_leader();
  start(log, 1);
  log.simulator.run_for(10s);
  EXPECT_THAT(log.node(0).halt_reason(), HasSubstr("started on an old disk"));
}

// The log grows and shrinks at random. Then one disk goes back to any moment of any change, and the
// nodes return from a power cut in any order.
TEST(OldVoters, NoEarlierMomentStartsASecondHistory) {
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LogCluster log(seed, 1, 4);
    Random& random = log.simulator.random();
    std::vector<size_t> order{0, 1, 2, 3, 4};
    size_t commands = 1;
    for (int round = 0; round < 3; ++round) {
      for (size_t changes = 1 + random.below(3); changes-- > 0;) {
        std::vector<Address> voters = log.addresses;
        random.shuffle(voters);
        voters.resize(changes == 0 ? 3 + random.below(3) : 1 + random.below(5));
        log.set_voters(voters);
        log.write(std::to_string(commands++));
      }
      power_cut(log);
      random.shuffle(order);
      const size_t victim = order[0];
      if (!log.past[victim].empty()) log.node(victim).restore_disk(random.pick(log.past[victim]));
      if (random.chance(0.3)) random.shuffle(order);
      log.seeds[victim] = random.chance(0.3) ? std::vector{log.addresses[victim]} : log.addresses;
      for (const size_t index : order) {
        start(log, index);
        log.simulator.run_for(random.between(0s, 3s));
      }
      expect_one_history(log, commands);
      log.seeds[victim] = log.addresses;
    }
  }
}

}  // namespace
}  // namespace chunkwise
