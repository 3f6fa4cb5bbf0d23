// Rounds while nodes fail and the layout changes. Times are simulated, so they can be asserted.
#include <gmock/gmock.h>

#include "base/probe.h"
#include "cluster/replicas/replica_calls.h"
#include "jobs/job_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

enum class Fault : uint8_t { kKill, kPause, kCutOff };

void inject(JobCluster& cluster, size_t victim, Fault fault) {
  if (fault == Fault::kKill) cluster.machine(victim).kill();
  if (fault == Fault::kPause) cluster.machine(victim).pause();
  if (fault == Fault::kCutOff) cluster.simulator.partition({cluster.machine(victim).address()});
}

void warm(JobCluster& cluster) {
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.scan(i);
  }
}

class OneFault : public testing::TestWithParam<Fault> {};
INSTANTIATE_TEST_SUITE_P(Retries, OneFault,
                         testing::Values(Fault::kKill, Fault::kPause, Fault::kCutOff));

// In three cells of three, the victims are by turns holders and heads.
TEST_P(OneFault, AddsAtMostOneSecondToAJobOfManyRounds) {
  for (size_t victim = 1; victim < 9; ++victim) {
    JobCluster cluster({.seed = victim, .nodes = 9, .cell_size = 3, .ranges = 18});
    warm(cluster);
    const std::vector rounds(5, JobCluster::round());
    const Duration usual = cluster.wait(cluster.start(0, rounds)).time;
    const auto running = cluster.start(0, rounds);
    cluster.simulator.run_for(usual / 3);
    inject(cluster, victim, GetParam());
    const auto job = cluster.wait(running);
    cluster.check(job);
    for (const RoundResult& round : job.rounds) {
      EXPECT_TRUE(FakeExecutor::text_of(round) == cluster.expected());
    }
    EXPECT_LT(job.time, usual + 1s) << "victim " << victim;
  }
}

// The losses are too short for any node to seem silent.
TEST(Retries, AnOrderIsSentAgainIfItOrItsAnswerIsLost) {
  JobCluster cluster({.nodes = 9, .cell_size = 3, .ranges = 18});
  warm(cluster);
  const Duration usual = cluster.wait(cluster.start(0, {JobCluster::round()})).time;
  const ProbeCount repeats("jobs.order_sent_again");
  for (int tenth = 0; tenth < 10; ++tenth) {
    const auto running = cluster.start(0, {JobCluster::round()});
    cluster.simulator.run_for(usual * tenth / 10);
    cluster.simulator.network_faults().drop = 1;
    cluster.simulator.run_for(usual / 10);
    cluster.simulator.network_faults().drop = 0;
    cluster.check(cluster.wait(running));
  }
  EXPECT_GT(repeats(), 0);
}

TEST(Retries, AnOrderThatOnlyTakesLongIsSentOnce) {
  JobCluster cluster({.nodes = 9, .cell_size = 3, .ranges = 18});
  cluster.set_time_per_record(50ms);
  const ProbeCount repeats("jobs.order_sent_again");
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}, {.timeout = 10min}));
  cluster.check(job);
  EXPECT_GT(job.time, 10s);
  EXPECT_EQ(repeats(), 0);
}

TEST(Retries, APausedNodesLateResultIsDroppedAndCounted) {
  JobCluster cluster({});
  warm(cluster);
  const Range& last = *cluster.layout().ranges_in(cluster.table).back();
  size_t victim = 1;
  while (last.holder(cluster.node(victim).store.view().self()) != nullptr) {
    ++victim;
  }
  // The last piece keeps the round open until the victim has woken and answered.
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.before_result = [&, i](const Piece& piece) -> Task<> {
      if (!piece.interval.end) co_await cluster.machine(i).env().sleep(3s);
    };
  }
  const uint64_t started = cluster.node(victim).executor.pieces_started;
  const auto job = cluster.start(0, {JobCluster::round()});
  cluster.simulator.run_until(
      [&] { return cluster.node(victim).executor.pieces_started > started; }, 1s);
  cluster.machine(victim).pause();
  cluster.simulator.run_for(1500ms);
  cluster.machine(victim).resume();
  EXPECT_GE(cluster.check(cluster.wait(job)).statistics.dropped, 1);
}

TEST(Retries, AJobDoesNotWaitLongForARelayThatHasStopped) {
  for (size_t driver = 1; driver < 5; ++driver) {
    JobCluster cluster({.seed = driver + 1, .nodes = 12});
    warm(cluster);
    cluster.machine(11).pause();  // The two newest nodes are the relays.
    cluster.write(0, 200, 1);
    const auto job = cluster.wait(cluster.start(driver, {JobCluster::round()}));
    cluster.check(job);
    EXPECT_LT(job.time, 1s) << driver;
  }
}

TEST(Retries, IntakeChunksCompleteReplicasWhoseRelaysHaveStopped) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    const size_t driver = 1 + seed % 4;
    JobCluster cluster({.seed = seed, .nodes = 12});
    EXPECT_FALSE(cluster.scan(driver).statistics.chunks.contains("intake"));
    // The two newest nodes are the relays. Each range must keep a majority.
    const auto holds = [&](size_t i, const Range& range) {
      return range.holder(cluster.node(i).store.view().self()) != nullptr;
    };
    const std::vector<const Range*> ranges = cluster.layout().ranges_in(cluster.table);
    const Range range = **std::ranges::find_if(ranges, [&](const Range* each) {
      return !holds(0, *each) && !holds(driver, *each) && !holds(10, *each) && !holds(11, *each);
    });
    cluster.machine(10).kill();
    cluster.machine(11).kill();
    // Once the write is let in they sleep through it, so that the read finds each of them behind.
    const uint64_t let_in = probe_counter("ingest.ranges_vouched_for");
    TaskGroup pauser;
    pauser.spawn([&]() -> Task<> {
      while (probe_counter("ingest.ranges_vouched_for") == let_in) {
        co_await cluster.simulator.env().sleep(10us);
      }
      for (const NodeId holder : range.nodes()) {
        cluster.machine(cluster.index_of(holder)).pause();
      }
    });
    int64_t account = 0;
    while (!range.keys.contains(cluster.key(account, 0)))
      ++account;
    cluster.write(account, account + 1, 1);
    const KeySet keys(range.keys);
    const auto job = cluster.start(driver, {JobCluster::round(keys)});
    cluster.simulator.run_for(3 *
                              PeerHealth::kTick);  // The driver first waits a tick for its relays.
    for (const NodeId holder : range.nodes()) {
      cluster.machine(cluster.index_of(holder)).resume();
    }
    EXPECT_TRUE(cluster.check(cluster.wait(job), keys).statistics.chunks.contains("intake"))
        << seed;
  }
}

TEST(Retries, HoldersThatLaggedAreAskedAgainWhileTheThirdIsSilent) {
  JobCluster cluster({.nodes = 3});
  warm(cluster);
  const Time caught_up = cluster.simulator.now() + 700ms;
  for (size_t i = 0; i < 2; ++i) {
    cluster.node(i).executor.before_result = [&](const Piece&) -> Task<> {
      if (cluster.simulator.now() < caught_up) throw Error(ErrorCode::kTimeout, "it lags");
      co_return;
    };
  }
  cluster.machine(2).pause();
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}));
  cluster.check(job);
  EXPECT_LT(job.time, 1s);
}

TEST(Retries, AHeadGivesUpWhenAllHoldersLag) {
  JobCluster cluster({.nodes = 3, .ranges = 6});
  warm(cluster);
  for (size_t i = 0; i < 3; ++i) {
    cluster.node(i).executor.before_result = [&, i](const Piece&) -> Task<> {
      co_await cluster.machine(i).env().sleep(300ms + i * 70ms);
      throw Error(ErrorCode::kTimeout, "it lags");
    };
  }
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}, {.timeout = 10s}));
  const JobFailure failure = job.report.outcome.failure.value();
  EXPECT_EQ(failure.code, ErrorCode::kUnavailable);
  EXPECT_THAT(failure.message, HasSubstr("it lags"));
}

TEST(Retries, BusyNodesAreNotHedged) {
  JobCluster cluster({.ranges = 20});
  cluster.set_time_per_record(200us);
  warm(cluster);
  const ProbeCount silent("jobs.hedged_silent");
  const ProbeCount slow("jobs.hedged_slow");
  std::vector<std::shared_ptr<std::optional<JobCluster::Finished>>> jobs;
  for (size_t i = 0; i < 40; ++i) {
    jobs.push_back(cluster.start(i % 5, {JobCluster::round()}));
  }
  for (const auto& job : jobs) {
    cluster.check(cluster.wait(job));
  }
  EXPECT_GT((*jobs.back())->time, 2s);
  EXPECT_EQ(silent(), 0);
  EXPECT_LE(slow(), 5);
}

TEST(Retries, ANodeThatAnswersPingsButHardlyWorksIsHedged) {
  JobCluster cluster({});
  warm(cluster);
  cluster.node(2).executor.time_per_record = 10ms;
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}));
  cluster.check(job);
  EXPECT_LT(job.time, 500ms);
}

// Hedges against nodes that are only slow are too few for so many jobs.
TEST(Retries, ShortSharesThatAreStuckOnANodeAreAskedOfOthers) {
  WaitList never;
  JobCluster cluster({.nodes = 9, .ranges = 90, .accounts = 900, .records_per_account = 10});
  warm(cluster);
  const ProbeCount stuck("jobs.hedged_stuck");
  cluster.node(4).executor.before_result = [&](const Piece&) -> Task<> { co_await never.wait(); };
  std::vector<std::shared_ptr<std::optional<JobCluster::Finished>>> jobs;
  for (size_t i = 0; i < 20; ++i) {
    jobs.push_back(cluster.start(0, {JobCluster::round()}));
    cluster.simulator.run_for(20ms);
  }
  for (const auto& job : jobs) {
    cluster.check(cluster.wait(job));
    EXPECT_LT(job->value().time, 1s);
  }
  EXPECT_GT(stuck(), 0);
}

TEST(Retries, ADamagedBlockOrALostWorkerIsRetriedElsewhere) {
  for (const ErrorCode code : {ErrorCode::kCorrupt, ErrorCode::kUnreachable}) {
    JobCluster cluster({});
    warm(cluster);
    const ProbeCount reported("jobs.corrupt_replica");
    cluster.node(3).executor.before_result = [&](const Piece&) -> Task<> {
      throw Error(code, "bad luck");
      co_return;
    };
    EXPECT_EQ(cluster.scan(0).statistics.nodes.size(), 4);
    EXPECT_EQ(reported() > 0, code == ErrorCode::kCorrupt);
  }
}

TEST(Retries, APieceThatKillsEveryWorkerEndsItsJob) {
  JobCluster cluster({});
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.before_result = [](const Piece& piece) -> Task<> {
      if (!piece.interval.end) throw Error(ErrorCode::kUnreachable, "killed");
      co_return;
    };
  }
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}));
  EXPECT_EQ(job.report.outcome.failure.value().code, ErrorCode::kLimitExceeded);
  EXPECT_LT(job.time, 2s);
}

TEST(Retries, ARangeWithoutAMajorityIsNamedWhileOthersWorkAndItRecovers) {
  JobCluster cluster({.nodes = 9, .cell_size = 3, .ranges = 9});
  const CellId home = cluster.node(0).store.view().cell();
  const auto ranges = cluster.layout().ranges_in(cluster.table);
  const Range range = **std::ranges::find_if(
      ranges, [&](const Range* each) { return cluster.layout().cell_of(*each) != home; });
  const std::vector victims{cluster.index_of(range.holders[0].node),
                            cluster.index_of(range.holders[1].node)};
  for (const size_t victim : victims) {
    cluster.machine(victim).pause();
  }
  cluster.simulator.run_for(4s);
  const KeySet keys(range.keys);
  const auto failed = cluster.wait(cluster.start(0, {JobCluster::round(keys)}, {.timeout = 3s}));
  const JobFailure failure = failed.report.outcome.failure.value();
  EXPECT_EQ(failure.code, ErrorCode::kUnavailable);
  EXPECT_THAT(failure.message, HasSubstr(cluster.layout().describe(range)));
  cluster.scan(0,
               KeySet(cluster.layout().ranges_on(cluster.node(0).store.view().self()).at(0)->keys));

  const auto waiting = cluster.start(0, {JobCluster::round()});
  cluster.simulator.run_for(2s);
  cluster.machine(victims[0]).resume();
  cluster.check(cluster.wait(waiting));
}

TEST(Retries, ARangeWithoutAMajorityIsNamedToAJobThatHasNotBegunToRead) {
  JobCluster cluster({.nodes = 9, .cell_size = 3, .ranges = 9});
  const CellId home = cluster.node(0).store.view().cell();
  const auto ranges = cluster.layout().ranges_in(cluster.table);
  const auto is_near = [&](const Range* each) { return cluster.layout().cell_of(*each) == home; };
  const Range near = **std::ranges::find_if(ranges, is_near);
  const Range far = **std::ranges::find_if_not(ranges, is_near);
  const auto time_out = [&](std::optional<KeySet> read_first) {
    cluster.node(0).executor.before_rounds = [&, read_first](JobLink& link) -> Task<> {
      if (read_first) co_await link.run_round(JobCluster::round(*read_first));
      co_await cluster.machine(0).env().sleep(1h);
    };
    return cluster.wait(cluster.start(0, {}, {.timeout = 2s})).report.outcome.failure.value();
  };
  EXPECT_EQ(time_out({}).code, ErrorCode::kLimitExceeded);

  cluster.machine(cluster.index_of(far.holders[0].node)).pause();
  cluster.machine(cluster.index_of(far.holders[1].node)).pause();
  cluster.simulator.run_for(4s);
  const JobFailure failure = time_out({});
  EXPECT_EQ(failure.code, ErrorCode::kUnavailable);
  EXPECT_THAT(failure.message, HasSubstr(cluster.layout().describe(far)));
  EXPECT_EQ(time_out(KeySet(near.keys)).code, ErrorCode::kLimitExceeded);
}

// Every piece is refused until `until`, and from then on takes longer than the job has.
JobFailure time_out_after_refusals(Duration until, ReadOptions options) {
  JobCluster cluster({});
  warm(cluster);
  const Time end = cluster.simulator.now() + until;
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.before_result = [&, i](const Piece&) -> Task<> {
      if (cluster.simulator.now() < end) throw Error(ErrorCode::kUnavailable, "not now");
      co_await cluster.machine(i).env().sleep(1h);
    };
  }
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}, options));
  return job.report.outcome.failure.value();
}

TEST(Retries, APassingRefusalIsNotBlamedForATimeout) {
  EXPECT_EQ(time_out_after_refusals(200ms, {.timeout = 1500ms}).code, ErrorCode::kLimitExceeded);
}

TEST(Retries, ALastingRefusalIsBlamedForATimeout) {
  for (const Duration timeout : {1500ms, 20'000ms}) {
    const JobFailure failure = time_out_after_refusals(1h, {.timeout = timeout});
    EXPECT_EQ(failure.code, ErrorCode::kUnavailable);
    EXPECT_THAT(failure.message, HasSubstr("not now"));
  }
}

TEST(Retries, ASecondAttemptNamesTheWholeTimeout) {
  EXPECT_THAT(time_out_after_refusals(0s, {.timeout = 4s, .waited = 6s}).message,
              HasSubstr("its timeout of 10 s (6 s of it went to attempts that failed)"));
}

TEST(Retries, AGetThatRunsOutOfTimeIsUnavailable) {
  JobCluster cluster({});
  const NodeId self = cluster.node(0).store.view().self();
  int64_t account = 0;
  while (cluster.layout().range_at(cluster.table, cluster.key(account)).holder(self) != nullptr) {
    ++account;
  }
  for (const NodeId holder :
       cluster.layout().range_at(cluster.table, cluster.key(account)).nodes()) {
    cluster.machine(cluster.index_of(holder)).pause();
  }
  const auto result =
      cluster.simulator.run_on(cluster.machine(0), [&]() -> Task<Result<RecordBatch>> {
        const ReadPoint point = co_await cluster.node(0).jobs.open("t", {.timeout = 450ms});
        co_return co_await attempt(cluster.node(0).jobs.get(point, cluster.key(account, 0)));
      });
  EXPECT_EQ(result.error().code(), ErrorCode::kUnavailable);
}

// One split, merge or move of a random range. It may be refused.
Task<> change_layout(JobCluster& cluster, Random& random) {
  const auto ranges = cluster.layout().ranges_in(cluster.table);
  const size_t index = random.below(ranges.size());
  const Range range = *ranges[index];
  Command command =
      SplitRange{range.id, range.version, {cluster.key(random.below(200), random.below(50))}};
  if (random.chance(0.4) && index + 1 < ranges.size()) {
    command =
        MergeRanges{range.id, range.version, ranges[index + 1]->id, ranges[index + 1]->version};
  } else if (random.chance(0.4)) {
    const Address& to = cluster.machine(random.below(cluster.size)).address();
    const ReplicaTicket ticket = co_await cluster.machine(0).env().rpc().call(
        to, PrepareReplica{range.id, range.version}, 2s);
    command = MoveRange{range.id, range.version, {random.pick(range.holders).node}, {ticket}};
  }
  co_await cluster.node(0).store.client().submit(command, cluster.soon(0));
}

RoundRequest random_round(const JobCluster& cluster, Random& random) {
  if (random.chance(0.5)) return JobCluster::round();
  std::vector<KeyInterval> intervals;
  for (uint64_t count = random.below(20); count > 0; --count) {
    const auto account = static_cast<int64_t>(random.below(200));
    intervals.push_back(
        {cluster.key(account, random.below(50)), cluster.key(account + random.below(9))});
  }
  RoundRequest round = JobCluster::round(KeySet(intervals));
  round.merge = random.chance(0.5);
  round.keep_cuts = random.chance(0.3);
  for (uint64_t count = random.below(6); count > 0; --count) {
    round.seeds[cluster.key(random.below(200), random.below(50))] = "";
  }
  return round;
}

void run_chaos(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  JobCluster cluster({.seed = seed, .nodes = 6, .cell_size = seed % 2 == 0 ? 3U : 32U});
  Random& random = cluster.simulator.random();
  cluster.simulator.network_faults() = {.duplicate = 0.02, .straggle = 0.005, .straggle_delay = 1s};
  cluster.simulator.spawn_on(cluster.machine(0), [&]() -> Task<> {
    while (true) {
      co_await attempt(change_layout(cluster, random));
      co_await cluster.machine(0).env().sleep(random.between(0ms, 100ms));
    }
  });
  for (int step = 0; step < 8; ++step) {
    const auto account = static_cast<int64_t>(random.below(200));
    cluster.write(account, account + 20, 55);
    const RoundRequest round = random_round(cluster, random);
    const size_t victim = 2 + random.below(4);
    const auto job = cluster.start(random.below(2), {round}, {.timeout = 2min});
    cluster.simulator.run_for(random.between(0ms, 20ms));
    inject(cluster, victim, static_cast<Fault>(random.below(3)));
    cluster.simulator.run_for(random.between(0ms, 1500ms));
    cluster.simulator.heal();
    cluster.machine(victim).running() ? cluster.machine(victim).resume()
                                      : cluster.machine(victim).start();
    cluster.check(cluster.wait(job), round.keys);
  }
}

// CHUNKWISE_SEEDS sets how many.
TEST(Retries, EveryAnswerIsExactWhileRangesSplitMergeAndMoveAndNodesFail) {
  const char* seeds = std::getenv("CHUNKWISE_SEEDS");
  const ProbeCount retried("jobs.retried");
  for (uint64_t seed = 1; seed <= (seeds != nullptr ? std::stoull(seeds) : 20); ++seed) {
    run_chaos(seed);
  }
  EXPECT_GT(retried(), 0);
}

}  // namespace
}  // namespace chunkwise
