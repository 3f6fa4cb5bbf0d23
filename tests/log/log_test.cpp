// The commit log while its disks keep their word.
#include <gmock/gmock.h>

#include "base/probe.h"
#include "log/log_cluster.h"

namespace chunkwise {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

TEST(Log, CommitsAndAnswersAtEverySize) {
  for (const size_t size : {1, 2, 3, 5}) {
    LogCluster log(size, size);
    const LogReply reply = log.write("a");
    EXPECT_EQ(reply.bytes, "did a");
    EXPECT_GE(log.simulator.run(log.client->read_index(log.after(1s))).epoch, reply.stamp.epoch);
    EXPECT_THAT(log.contents(), ElementsAre("a", "genesis"));
    EXPECT_EQ(log.client->members().size(), size);
  }
}

TEST(Log, OnlyBootstrapCreatesALogAndOnlyOnce) {
  LogCluster log(1, 3, 1);
  log.simulator.run_for(5s);
  EXPECT_TRUE(log.node(3).copy_disk().empty());
  EXPECT_FALSE(log.simulator.run_on(log.node(0), log.member(0).bootstrap({})));
  EXPECT_FALSE(log.simulator.run_on(log.node(3), log.member(3).bootstrap({})));

  for (size_t i = 0; i < 4; ++i) {
    log.replace_disk(i, {}, false);
  }
  EXPECT_FALSE(log.simulator.run_until([&] { return log.leader().has_value(); }, 20s));
}

TEST(Log, AReadServesAgainOnlyForWhatWasAskedBeforeItWasSent) {
  LogCluster log(1, 3);
  log.write("first");
  const std::atomic<uint64_t>& reused = probe_counter("log.read_reused");
  const uint64_t once = reused + 1;
  const Time before = log.simulator.now();
  log.simulator.run_for(1ms);
  const Time sent = log.simulator.now();
  log.simulator.run(log.client->read_index(log.after(5s)));
  log.simulator.run(log.client->read_index_since(before, log.after(5s)));
  EXPECT_EQ(reused, once);
  log.simulator.run(log.client->read_index_since(sent, log.after(5s)));
  EXPECT_EQ(reused, once);
}

TEST(Log, ConcurrentCommandsShareEpochsAndReadsShareRounds) {
  LogCluster log(1, 3);
  const Epoch before = log.write("first").stamp.epoch;
  std::vector<Task<LogReply>> writes;
  std::vector<Task<Stamp>> reads;
  for (int i = 0; i < 500; ++i) {
    writes.push_back(log.client->propose(std::to_string(i), log.after(5s)));
    reads.push_back(log.client->read_index(log.after(5s)));
  }
  const std::vector<LogReply> replies = log.simulator.run(when_all(std::move(writes)));
  for (int i = 0; i < 500; ++i) {
    EXPECT_EQ(replies[i].bytes, fmt::format("did {}", i));
    EXPECT_LT(replies[i].stamp.epoch.value, before.value + 10);
  }
  const uint64_t sent = log.simulator.env().rpc().statistics().messages_sent;
  log.simulator.run(when_all(std::move(reads)));
  EXPECT_LE(log.simulator.env().rpc().statistics().messages_sent - sent, 2U);
}

TEST(Log, RefusalsReachTheCaller) {
  LogCluster log(1, 3);
  const Error refusal =
      failure_of([&] { log.simulator.run(log.client->query("refuse", log.after(1s))); });
  EXPECT_EQ(refusal.code(), ErrorCode::kDenied);
  EXPECT_EQ(failure_of([&] { log.write(Bytes(kMaxCommandBytes + 1, 'x')); }).code(),
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(log.write(Bytes(kMaxCommandBytes, 'x')).bytes.size(), kMaxCommandBytes + 4);
}

// In simulated time, so this is the protocol's delay and not the machine's.
TEST(Log, ALostLeaderCostsAWriteUnderTwoSeconds) {
  enum Fault { kKill, kPause, kIsolate, kDeafen };
  for (const Fault fault : {kKill, kPause, kIsolate, kDeafen}) {
    std::vector<double> waits;
    for (uint64_t seed = 0; seed < 100; ++seed) {
      LogCluster log(seed, seed % 2 == 0 ? 3 : 5);
      log.simulator.run_for(log.simulator.random().between(2s, 3s));
      log.write("before");
      const size_t leader = log.wait_for_leader();
      if (fault == kKill) log.node(leader).kill();
      if (fault == kPause) log.node(leader).pause();
      if (fault == kIsolate) log.simulator.partition({log.addresses[leader]});
      for (const Address& other : log.addresses) {
        if (fault == kDeafen) log.simulator.cut(other, log.addresses[leader]);
      }
      const Time began = log.simulator.now();
      log.write("after");
      waits.push_back(to_seconds(log.simulator.now() - began));
    }
    std::ranges::sort(waits);
    RecordProperty(fmt::format("fault_{}", int{fault}),
                   fmt::format("median {:.2f} s, worst {:.2f} s", waits[50], waits.back()));
    EXPECT_LT(waits.back(), fault == kDeafen ? 2.0 : 1.0) << fault;
  }
}

TEST(Log, NeitherSlowDisksNorAFlappingMemberCauseAnElection) {
  LogCluster log(1, 5);
  const uint64_t term = log.member(0).status().term;
  for (size_t i = 0; i < 5; ++i) {
    log.node(i).disk_faults() = {.min_delay = 400ms, .max_delay = 900ms};
  }
  for (int i = 0; i < 10; ++i) {
    log.simulator.partition({"n4"});
    log.node(3).jump_clock(1min);
    log.write(std::to_string(i));
    log.simulator.heal();
    log.simulator.run_for(1s);
  }
  EXPECT_EQ(log.member(log.wait_for_leader()).status().term, term);
  log.node(0).kill();
  log.write("an election still works after all that", 30s);
}

TEST(Log, ElectionsFinishOnSlowDisks) {
  double worst = 0;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    LogCluster log(seed, 5);
    for (size_t i = 0; i < 5; ++i) {
      log.node(i).disk_faults() = {.min_delay = 400ms, .max_delay = 900ms};
    }
    log.node(0).kill();
    const Time began = log.simulator.now();
    log.write("a", 30s);
    worst = std::max(worst, to_seconds(log.simulator.now() - began));
  }
  RecordProperty("fault_worst", fmt::format("{:.1f} s", worst));
}

TEST(Log, WithoutAMajorityItSaysWhyAndThenRecovers) {
  LogCluster log(1, 3);
  log.write("a");
  log.node(1).kill();
  log.node(2).kill();
  EXPECT_EQ(failure_of([&] { log.write("doubtful", 3s); }).code(), ErrorCode::kOutcomeUnknown);
  const Error refusal = failure_of([&] { log.write("refused", 3s); });
  EXPECT_EQ(refusal.code(), ErrorCode::kUnavailable);
  EXPECT_THAT(refusal.what(), HasSubstr("n1 does not answer; n2 does not answer"));
  log.node(1).start();
  log.write("b");
  EXPECT_FALSE(log.contents().contains("refused"));
}

TEST(Log, ALeaderThatWasCutOffServesNoRead) {
  LogCluster log(1, 3);
  LogClient& local = log.node(0).program<LogNode>().client;
  log.simulator.run_on(log.node(0), local.read_index(log.after(1s)));
  log.node(0).pause();
  log.simulator.partition({"n0"});
  log.write("news");
  log.node(0).resume();
  ASSERT_TRUE(log.member(0).is_leader());
  const Error error =
      failure_of([&] { log.simulator.run_on(log.node(0), local.read_index(log.after(3s))); });
  EXPECT_EQ(error.code(), ErrorCode::kUnavailable);
}

TEST(Log, SnapshotsBoundTheFileAndBringALaggardUpToDate) {
  LogCluster log(1, 3, 0, {.snapshot_epochs = 16, .message_bytes = 64});
  log.node(2).kill();
  const Stamp early = log.write("early").stamp;
  for (int i = 0; i < 2000; ++i) {
    log.write(std::to_string(i % 100));
  }
  EXPECT_LT(log.node(0).copy_disk().at("commit-log").size(), 8000U);
  log.node(2).start();
  EXPECT_TRUE(log.simulator.run_until(
      [&] { return log.member(2).applied() == log.member(0).applied(); }, 5s));
  EXPECT_FALSE(log.history.forked());

  log.simulator.run(log.client->verify(early, log.after(1s)));
  const Stamp other{early.epoch, ~early.hash};
  EXPECT_THAT(
      failure_of([&] { log.simulator.run(log.client->verify(other, log.after(1s))); }).what(),
      HasSubstr("has a different one"));
}

TEST(Log, EveryMemberCanBeReplaced) {
  LogCluster log(1, 3, 3);
  log.write("a");
  log.node(1).kill();
  log.set_voters({"n3", "n4", "n5"});
  log.node(0).kill();
  log.node(2).kill();
  EXPECT_THAT(log.contents(), ElementsAre("a", "genesis"));
  EXPECT_THAT(log.client->members(), UnorderedElementsAre("n3", "n4", "n5"));
}

TEST(Log, AVoterStaysUntilItsReplacementHasCaughtUp) {
  LogCluster log(1, 3, 1);
  log.node(3).kill();
  const Error error = failure_of([&] {
    log.simulator.run_on(log.node(0), log.member(0).set_voters({"n0", "n1", "n3"}, log.after(5s)));
  });
  EXPECT_EQ(error.code(), ErrorCode::kTimeout);
  EXPECT_THAT(log.member(0).voters(), ElementsAre("n0", "n1", "n2"));
}

TEST(Log, HandingOverIsQuickerThanAnElection) {
  LogCluster log(1, 3);
  log.write("a");
  const Time began = log.simulator.now();
  log.simulator.run_on(log.node(0), log.member(0).hand_over());
  log.write("b");
  EXPECT_NE(log.wait_for_leader(), 0U);
  EXPECT_LT(log.simulator.now() - began, 100ms);
}

TEST(Log, ALeaderHandsOverOnlyIfItAloneKeepsBeingSlow) {
  LogCluster log(1, 3);
  log.write("a");
  const auto stall = [&](size_t nodes, Duration time, int times) {
    for (; times > 0; --times) {
      for (size_t i = 0; i < nodes; ++i)
        log.node(i).pause();
      log.simulator.run_for(time);
      for (size_t i = 0; i < nodes; ++i)
        log.node(i).resume();
      log.simulator.run_for(10ms);
    }
    log.simulator.run_for(5s);
  };
  stall(1, 400ms, 1);
  EXPECT_EQ(log.wait_for_leader(), 0U);
  stall(3, 70ms, 100);
  EXPECT_EQ(log.wait_for_leader(), 0U);
  stall(1, 70ms, 60);
  EXPECT_NE(log.wait_for_leader(), 0U);
  log.write("b");
}

// The longest of the writes that begin every 100 ms for this long, and of those in its last half.
std::pair<Duration, Duration> longest_writes(LogCluster& log, Duration length) {
  std::pair<Duration, Duration> longest;
  for (const Time end = log.simulator.now() + length; log.simulator.now() < end;) {
    const Time began = log.simulator.now();
    log.write(Bytes(200, 'x'), 30s);
    const Duration wait = log.simulator.now() - began;
    longest.first = std::max(longest.first, wait);
    if (end - began < length / 2) longest.second = std::max(longest.second, wait);
    log.simulator.run_for(100ms);
  }
  return longest;
}

uint64_t term_of(LogCluster& log) {
  return log.member(log.wait_for_leader()).status().term;
}

TEST(Log, ALeaderOnASlowLinkOrDiskHandsOverOnce) {
  const std::map<std::string, std::function<void(SimNode&)>> faults{
      {"far", [](SimNode& node) { node.set_link({.delay = 120ms}); }},
      {"narrow", [](SimNode& node) { node.set_link({.bytes_per_second = 14'000}); }},
      {"starved", [](SimNode& node) { node.set_lateness(70ms); }},
      {"disk", [](SimNode& node) { node.disk_faults() = {.min_delay = 1s, .max_delay = 2s}; }}};
  for (const auto& [name, slow_down] : faults) {
    Duration worst{};
    for (uint64_t seed = 0; seed < 20; ++seed) {
      SCOPED_TRACE(fmt::format("{}, seed {}", name, seed));
      LogCluster log(seed, seed % 2 == 0 && name != "narrow" ? 3 : 5);
      log.simulator.run_for(log.simulator.random().between(2s, 3s));
      const uint64_t term = term_of(log);
      slow_down(log.node(0));
      const auto [longest, later] = longest_writes(log, 10s);
      worst = std::max(worst, longest);
      EXPECT_LT(later / 1ms, 20);
      EXPECT_NE(log.wait_for_leader(), 0U);
      EXPECT_EQ(term_of(log), term + 1);
    }
    RecordProperty(name, fmt::format("{} ms", worst / 1ms));
    EXPECT_LT(worst / 1ms, 2000);
  }
}

TEST(Log, ALeaderStaysIfNoMajorityWouldBeQuickerWithoutIt) {
  const std::map<std::string, std::function<void(LogCluster&)>> faults{
      {"every link",
       [](LogCluster& log) {
         log.simulator.network_faults() = {.min_delay = 20ms, .max_delay = 150ms};
       }},
      {"every machine",
       [](LogCluster& log) {
         for (size_t i = 0; i < 5; ++i)
           log.node(i).set_lateness(20ms + 10ms * (5 - i));
       }},
      {"most followers' links",
       [](LogCluster& log) {
         for (const size_t i : {1, 2, 3})
           log.node(i).set_link({.delay = 100ms});
       }},
      {"its link, with two members down", [](LogCluster& log) {
         log.node(0).set_link({.delay = 100ms});
         log.node(3).kill();
         log.node(4).kill();
       }}};
  for (const auto& [name, slow_down] : faults) {
    for (uint64_t seed = 0; seed < 5; ++seed) {
      LogCluster log(seed, 5);
      const uint64_t term = term_of(log);
      slow_down(log);
      longest_writes(log, 30s);
      EXPECT_EQ(term_of(log), term) << name << ", seed " << seed;
    }
  }
}

TEST(Log, HandOversGrowRareIfLeadingIsWhatSlowsANode) {
  LogCluster log(1, 5);
  const auto hand_overs_in = [&](Duration length) {
    const uint64_t term = term_of(log);
    for (const Time end = log.simulator.now() + length; log.simulator.now() < end;) {
      for (size_t i = 0; i < 5; ++i)
        log.node(i).set_link({.delay = log.leader() == i ? 150ms : 0ms});
      log.simulator.run_for(20ms);
    }
    return term_of(log) - term;
  };
  EXPECT_THAT(hand_overs_in(1min), testing::AllOf(testing::Ge(3), testing::Le(7)));
  EXPECT_LE(hand_overs_in(1min), 1);

  for (size_t i = 0; i < 5; ++i)
    log.node(i).set_link({});
  log.simulator.run_for(2min);
  EXPECT_EQ(hand_overs_in(1500ms), 1);
}

TEST(Log, AFullDiskIsReportedAndOutlived) {
  LogCluster log(1, 3);
  log.node(0).disk_faults().capacity_bytes = 0;
  log.write("the other two suffice");
  log.node(1).disk_faults().capacity_bytes = 0;
  EXPECT_THAT(failure_of([&] { log.write("b", 5s); }).what(),
              HasSubstr("cannot write its commit log"));
  log.node(1).disk_faults() = {};
  log.write("c");
}

}  // namespace
}  // namespace chunkwise
