// Rounds, pages and scheduling, with nothing failing.
#include <gmock/gmock.h>

#include "base/sample_page.h"
#include "jobs/job_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

// The first round teaches every node how slow the program is.
RoundResult scan_twice(JobCluster& cluster) {
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.scan(i);
  }
  return cluster.scan(0);
}

TEST(Rounds, ABigScanUsesEveryNodeAndCompilesOnce) {
  JobCluster cluster({});
  const RoundResult result = scan_twice(cluster);
  EXPECT_EQ(result.statistics.nodes.size(), 5);
  EXPECT_EQ(result.statistics.dropped, 0);
  EXPECT_EQ(cluster.node(0).executor.compilations, 1);
}

TEST(Rounds, EachCellAnswersThroughOneHeadWithItsResultsMerged) {
  JobCluster cluster({.nodes = 12, .cell_size = 3, .ranges = 24});
  const RoundResult result = scan_twice(cluster);
  EXPECT_EQ(result.statistics.nodes.size(), 12);
  EXPECT_GE(result.statistics.pieces, 12);
  EXPECT_LE(result.partials.size(), 3 + 3 + 1);  // Three other cells, and the driver's own nodes.
}

TEST(Rounds, AFewAccountsNeedFewPieces) {
  JobCluster cluster({.nodes = 3});
  const KeySet keys({KeyInterval::with_prefix(cluster.key(7)),
                     KeyInterval::with_prefix(cluster.key(90)),
                     KeyInterval::with_prefix(cluster.key(199))});
  EXPECT_EQ(cluster.scan(1, keys).statistics.pieces, 1);
  EXPECT_TRUE(cluster.scan(1, KeySet()).partials.empty());
}

TEST(Rounds, AHotAccountIsCutAmongItsHoldersButOtherAccountsAreKeptWhole) {
  JobCluster cluster({.ranges = 2, .accounts = 2000});
  cluster.write(1500, 1501, 200'000);
  cluster.simulator.run_for(1min);
  scan_twice(cluster);
  RoundRequest round = JobCluster::round();
  round.merge = false;
  const RoundResult result = cluster.check(cluster.wait(cluster.start(0, {round})));
  size_t inside_hot = 0;
  for (const PartialResult& partial : result.partials) {
    EXPECT_LT(partial.records, 50'000);
    if (!may_straddle(cluster.schema, partial.interval.begin)) continue;
    EXPECT_TRUE(KeyInterval::with_prefix(cluster.key(1500)).contains(partial.interval.begin));
    ++inside_hot;
  }
  EXPECT_GE(inside_hot, 3);
  EXPECT_GT(result.statistics.chunks.at("block"), 0);
}

TEST(Rounds, ASeededRoundKeepsTheCutsOfTheOneBefore) {
  JobCluster cluster({.ranges = 17, .accounts = 2000});
  scan_twice(cluster);
  RoundRequest round = JobCluster::round();
  round.merge = false;
  const RoundResult first = cluster.check(cluster.wait(cluster.start(0, {round})));
  ASSERT_GT(first.partials.size(), 5);
  round.keep_cuts = true;
  for (const PartialResult& partial : first.partials) {
    round.seeds[partial.interval.begin] = "seed " + partial.interval.begin.bytes;
  }
  const RoundResult second = cluster.wait(cluster.start(3, {round})).rounds.at(0);
  ASSERT_EQ(second.partials.size(), first.partials.size());
  for (size_t i = 0; i < first.partials.size(); ++i) {
    const PartialResult& before = first.partials[i];
    EXPECT_EQ(second.partials[i].interval, before.interval);
    EXPECT_TRUE(second.partials[i].body == round.seeds[before.interval.begin] + before.body);
  }
  EXPECT_EQ(second.statistics.nodes.size(), 5);
}

TEST(Rounds, ANodeWithAnotherProcessorCompilesAndOneWithOtherLibrariesStandsAside) {
  JobCluster cluster({.ranges = 20, .accounts = 1000});
  cluster.node(1).executor.processor = "other";
  cluster.node(2).executor.library_names = "other";
  cluster.scan(0);
  EXPECT_EQ(cluster.node(1).executor.compilations, 1);
  EXPECT_EQ(cluster.node(3).executor.compilations, 0);
  EXPECT_EQ(cluster.node(2).executor.pieces_started, 0);
}

TEST(Rounds, ANodeOfAnotherBuildNeitherRunsNorKeepsTheCode) {
  JobCluster cluster(
      {.nodes = 6, .cell_size = 3, .ranges = 20, .accounts = 1000, .other_build = 1 << 1 | 1 << 4});
  for (int job = 0; job < 6; ++job) {
    cluster.scan(0);
  }
  EXPECT_EQ(cluster.node(1).executor.pieces_started + cluster.node(4).executor.pieces_started, 0);
  cluster.scan(1);
  EXPECT_EQ(cluster.node(1).executor.compilations, 1);
}

TEST(Rounds, AJobReadsTheSnapshotThatItNames) {
  JobCluster cluster({});
  const Epoch snapshot = cluster.write(0, 100, 60);
  const std::string then = cluster.expected();
  cluster.write(50, 200, 70);
  const auto job = cluster.wait(cluster.start(4, {JobCluster::round()}, {.snapshot = snapshot}));
  EXPECT_TRUE(FakeExecutor::text_of(job.rounds.at(0)) == then);
  cluster.scan(4);
}

TEST(Rounds, AClientThatHasSeenMoreThanTheLogHoldsIsStopped) {
  JobCluster cluster({});
  const auto job = cluster.wait(cluster.start(1, {}, {.seen = {Epoch{1'000'000}, 7}}));
  ASSERT_TRUE(job.report.outcome.failure);
  EXPECT_EQ(job.report.outcome.failure->code, ErrorCode::kInternal);
}

TEST(Rounds, ResultsPastTheMemoryLimitEndTheJobAndNotTheNode) {
  JobCluster cluster({.jobs = {.job_memory_bytes = 50'000}});
  const JobFailure failure =
      cluster.wait(cluster.start(0, {JobCluster::round()})).report.outcome.failure.value();
  EXPECT_EQ(failure.code, ErrorCode::kLimitExceeded);
  EXPECT_THAT(failure.message, HasSubstr("job_memory_bytes"));
  cluster.scan(0, KeySet(KeyInterval{{}, cluster.key(50)}));
}

TEST(Pages, ReadingAheadGivesEveryRecordOnceDespiteOtherReads) {
  JobCluster cluster({.ranges = 3, .accounts = 1000});
  const ProbeCount read_ahead("jobs.page_read_ahead");
  cluster.node(0).executor.before_rounds = [&](JobLink& link) -> Task<> {
    uint64_t records = 0;
    for (std::optional<Key> from = Key{}; from;) {
      const Page page = co_await link.read_page({KeySet(KeyInterval{*from}), {0}, 5000});
      EXPECT_EQ(std::get<int64_t>(page.records.columns[0].view().field(ColumnType::kInt, 0)),
                records / 50);
      records += page.records.size;
      from = page.resume;
      EXPECT_EQ((co_await link.read_page({KeySet::all(), {1}, 1})).records.size, 1);
    }
    EXPECT_EQ(records, 50'000);
  };
  EXPECT_FALSE(cluster.wait(cluster.start(0, {})).report.outcome.failure);
  EXPECT_GE(read_ahead(), 9);
}

TEST(Pages, ASampleHasSeveralOfTheNodesOwnRangesAndNeedsNoOtherNode) {
  JobCluster cluster({.ranges = 20, .accounts = 1000});
  cluster.node(0).executor.before_rounds = [&](JobLink& link) -> Task<> {
    cluster.simulator.partition({cluster.machine(0).address()});
    const RecordBatch sample = (co_await link.read_page(sample_request({0}, 400))).records;
    cluster.simulator.heal();
    EXPECT_NEAR(sample.size, 400, 4);
    std::set<const Range*> ranges;
    for (size_t row = 0; row < sample.size; ++row) {
      const auto account = std::get<int64_t>(sample.columns[0].view().field(ColumnType::kInt, row));
      const Range& range = cluster.layout().range_at(cluster.table, cluster.key(account, 0));
      EXPECT_NE(range.holder(cluster.node(0).store.view().self()), nullptr);
      ranges.insert(&range);
    }
    EXPECT_EQ(ranges.size(), 4);
  };
  EXPECT_FALSE(cluster.wait(cluster.start(0, {})).report.outcome.failure);
}

TEST(Pages, ANodeWithoutAReplicaGivesAnEmptySample) {
  JobCluster cluster({.ranges = 1});
  size_t empty = 0;
  for (size_t i = 0; i < 5; ++i) {
    cluster.node(i).executor.before_rounds = [&](JobLink& link) -> Task<> {
      empty += (co_await link.read_page(sample_request({0}, 400))).records.size == 0 ? 1 : 0;
    };
    EXPECT_FALSE(cluster.wait(cluster.start(i, {})).report.outcome.failure);
  }
  EXPECT_EQ(empty, 2);
}

TEST(Pages, AScanAndAGetSeeEveryRecordOnce) {
  JobCluster cluster({.nodes = 6, .cell_size = 3});
  cluster.simulator.run_on(cluster.machine(2), [&]() -> Task<> {
    JobService& jobs = cluster.node(2).jobs;
    const ReadPoint point = co_await jobs.open("t", {});
    std::string text;
    for (std::optional<Key> from = Key{}; from;) {
      const Page page = co_await jobs.read_page(point, {KeySet(KeyInterval{*from}), {0, 1}, 333});
      EXPECT_LE(page.records.size, 333);
      for (size_t row = 0; row < page.records.size; ++row) {
        const auto field = [&](size_t column) {
          return std::get<int64_t>(
              page.records.columns[column].view().field(ColumnType::kInt, row));
        };
        text += fmt::format("{} {} 1\n", field(0), field(1));
      }
      from = page.resume;
    }
    EXPECT_TRUE(text == cluster.expected());
    EXPECT_EQ((co_await jobs.get(point, cluster.key(150, 3))).size, 1);
    EXPECT_EQ((co_await jobs.get(point, cluster.key(150, 50))).size, 0);
  });
}

TEST(Scheduling, ASlowNodeComesToGetLessOfEachScan) {
  JobCluster cluster({.nodes = 6, .ranges = 120, .accounts = 1200, .records_per_account = 10});
  cluster.node(3).executor.time_per_record *= 2;
  const auto scan = [&] {
    const auto job = cluster.start(0, {JobCluster::round()});
    cluster.simulator.run_until([&] { return job->has_value(); }, 10s);
    return job->value().time;
  };
  std::vector<Duration> times(40);
  std::ranges::generate(times, scan);
  EXPECT_LT(times.back(), times[2] * 4 / 5);
}

TEST(Scheduling, AWrongPredictionDoesNotMakeEqualNodesSeemUnequal) {
  JobCluster cluster({.nodes = 9, .ranges = 90, .accounts = 900, .records_per_account = 10});
  cluster.set_time_per_record(1ms);
  cluster.scan(0);
  cluster.scan(0);
  EXPECT_LT(cluster.wait(cluster.start(0, {JobCluster::round()})).time, 600ms);  // 500 if even.
}

void expect_a_slow_node_to_give_shares_back(uint64_t seed) {
  SCOPED_TRACE(seed);
  JobCluster cluster(
      {.seed = seed, .nodes = 9, .ranges = 90, .accounts = 900, .records_per_account = 10});
  cluster.set_time_per_record(10us);
  uint64_t done_twice = 0;
  const auto slowest_of_many = [&] {
    std::vector<std::shared_ptr<std::optional<JobCluster::Finished>>> jobs;
    for (size_t i = 0; i < 27; ++i) {
      jobs.push_back(cluster.start(i % 9, {JobCluster::round()}));
    }
    Duration slowest{};
    for (const auto& job : jobs) {
      done_twice += cluster.check(cluster.wait(job)).statistics.dropped;
      slowest = std::max(slowest, job->value().time);
    }
    return slowest;
  };
  slowest_of_many();
  const Duration even = slowest_of_many();
  const ProbeCount given_back("jobs.piece_given_back");
  cluster.node(4).executor.time_per_record *= 3;
  EXPECT_LT(slowest_of_many(), even * 3 / 2);
  EXPECT_GT(given_back(), 5 * done_twice);
}

TEST(Scheduling, ANodeThatFallsBehindGivesItsSharesBackUnstarted) {
  for (const uint64_t seed : {1, 37, 181, 201}) {
    expect_a_slow_node_to_give_shares_back(seed);
  }
}

TEST(Scheduling, TheLastHolderIsRecalledSoonAfterTheOthersHaveAnswered) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    JobCluster cluster(
        {.seed = seed, .nodes = 9, .ranges = 90, .accounts = 900, .records_per_account = 10});
    cluster.set_time_per_record(1ms);
    cluster.scan(0);
    cluster.scan(0);
    cluster.node(4).executor.time_per_record *= 10;
    const ProbeCount recalled("jobs.recalled");
    const Time began = cluster.simulator.now();
    const auto job = cluster.start(0, {JobCluster::round()});
    ASSERT_TRUE(cluster.simulator.run_until([&] { return recalled() > 0; }, 30s));
    // An even share takes 500 ms, and any holder is late at 1.35 times that.
    EXPECT_LT(cluster.simulator.now() - began, 675ms) << seed;
    cluster.check(cluster.wait(job));
  }
}

TEST(Rounds, AHolderKeepsTheCodeThatAnotherNodeCompiled) {
  JobCluster cluster({});
  cluster.set_time_per_record(10us);
  cluster.scan(0);
  cluster.scan(0);
  cluster.scan(1);
  EXPECT_EQ(cluster.node(1).executor.compilations, 0);
}

TEST(Rounds, AProgramIsSentOnceAndAgainToANodeThatHasForgottenIt) {
  JobCluster cluster({});
  cluster.set_time_per_record(10us);
  cluster.scan(0);
  const ProbeCount named("optimisation.named_programs");
  const ProbeCount asked_again("jobs.program_asked_again");
  cluster.scan(0);
  EXPECT_GT(named(), 0);
  EXPECT_EQ(asked_again(), 0);
  cluster.machine(1).kill();
  cluster.machine(1).start();
  cluster.simulator.run_for(15s);
  cluster.scan(0);
  cluster.scan(0);
  EXPECT_EQ(asked_again(), 1);
}

TEST(Rounds, AHolderUsesTheNameThatItHeardForJobsOfItsOwn) {
  JobCluster cluster({});
  cluster.set_time_per_record(10us);
  cluster.scan(0);
  cluster.scan(0);
  const ProbeCount named("optimisation.named_programs");
  const ProbeCount sent("jobs.program_sent");
  cluster.scan(1);
  cluster.scan(1);
  EXPECT_GT(named(), 0);
  EXPECT_EQ(sent(), 0);
}

TEST(Rounds, ANodeThatCompilesAProgramAgainGivesItTheSameName) {
  JobCluster cluster({.nodes = 12, .cell_size = 4, .ranges = 24});
  cluster.set_time_per_record(100us);
  for (int scans = 0; scans < 3; ++scans) {
    cluster.scan(0);
  }
  cluster.machine(5).kill();
  cluster.machine(5).start();
  cluster.simulator.run_for(15s);
  const ProbeCount asked_again("jobs.program_asked_again");
  cluster.scan(5);
  EXPECT_EQ(cluster.node(5).executor.compilations, 1);
  EXPECT_EQ(asked_again(), 0);
}

// As on a cluster with many users, where a worker has been reset before each piece.
TEST(Rounds, LargeArgumentsAreLoadedOnceByFewHolders) {
  JobCluster cluster({.nodes = 12, .ranges = 36, .accounts = 2000});
  cluster.set_time_per_record(1us);
  cluster.scan(0);
  cluster.scan(0);
  uint64_t loads = 0;
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.instead = [&, i](PieceTask) -> Task<PieceResult> {
      ++loads;
      co_await cluster.machine(i).env().sleep(210ms);
      co_return {.nanoseconds = Duration(210ms).count(),
                 .loading_nanoseconds = Duration(200ms).count()};
    };
  }
  RoundRequest round = JobCluster::round();
  round.code.arguments.assign(10'000'000, 'a');
  for (int jobs = 0; jobs < 3; ++jobs) {
    EXPECT_FALSE(cluster.wait(cluster.start(0, {round})).report.outcome.failure);
    EXPECT_LE(std::exchange(loads, 0), cluster.size * cluster.node(0).executor.slots() * 2 / 3);
  }
}

TEST(Rounds, HurriedCodeIsReplacedOnceThatPays) {
  JobCluster cluster({.nodes = 3, .ranges = 100, .accounts = 1000});
  const ProbeCount hurried("a piece was hurried");
  const ProbeCount swaps("jobs.better_code_taken");
  cluster.set_time_per_record(1us);
  cluster.scan(0);
  EXPECT_GT(hurried(), 0);
  EXPECT_EQ(cluster.node(0).executor.compilations, 1);
  EXPECT_EQ(swaps(), 0);
  cluster.set_time_per_record(1ms);
  cluster.scan(0);
  cluster.scan(0);
  EXPECT_GT(swaps(), 0);
  EXPECT_EQ(cluster.node(0).executor.compilations, 2);
  const auto before = hurried();
  cluster.scan(0);
  EXPECT_EQ(hurried(), before);
}

TEST(Scheduling, AShortJobPassesLongOnes) {
  JobCluster cluster({.nodes = 3, .ranges = 100, .accounts = 1000});
  cluster.set_time_per_record(100us);
  const Duration alone = cluster.wait(cluster.start(0, {JobCluster::round()})).time;
  std::vector<std::shared_ptr<std::optional<JobCluster::Finished>>> long_jobs;
  for (size_t i = 0; i < 9; ++i) {
    long_jobs.push_back(cluster.start(i % 3, {JobCluster::round()}));
  }
  cluster.simulator.run_for(100ms);
  const KeySet one(KeyInterval::with_prefix(cluster.key(7)));
  const auto job = cluster.wait(cluster.start(1, {JobCluster::round(one)}));
  cluster.check(job, one);
  EXPECT_LT(job.time, alone / 2);
  for (const auto& long_job : long_jobs) {
    cluster.check(cluster.wait(long_job));
  }
}

TEST(Scheduling, HeavyJobsFinishOneAfterAnotherAndLightOnesPassThem) {
  JobCluster cluster({.nodes = 3, .ranges = 30, .accounts = 1000, .jobs = {.running_jobs = 16}});
  cluster.set_time_per_record(80us);
  cluster.scan(0);
  const Duration alone = cluster.wait(cluster.start(0, {JobCluster::round()})).time;
  const ProbeCount displaced("jobs.displaced");
  std::vector<std::shared_ptr<std::optional<JobCluster::Finished>>> heavy;
  for (size_t i = 0; i < 30; ++i) {
    heavy.push_back(cluster.start(0, {JobCluster::round()}));
  }
  cluster.simulator.run_for(100ms);
  const KeySet one(KeyInterval::with_prefix(cluster.key(7)));
  EXPECT_LT(cluster.wait(cluster.start(0, {JobCluster::round(one)})).time, alone);
  std::vector<Duration> times;
  for (const auto& job : heavy) {
    cluster.check(cluster.wait(job));
    times.push_back(job->value().time);
  }
  std::ranges::sort(times);
  EXPECT_LT(times.front(), alone * 5 / 2);  // Every holder takes the same two first.
  for (size_t i = 0; i < times.size(); ++i) {
    EXPECT_LT(times[i], alone * (i + 4));
  }
  EXPECT_GT(displaced(), 0);
}

TEST(Rounds, JobsWhoseResultsDoNotFitTogetherTakeTurns) {
  JobCluster cluster({.nodes = 3});
  cluster.set_time_per_record(10us);
  const size_t bytes = FakeExecutor::text_of(cluster.scan(0)).size();
  cluster.machine(0).env().memory().set_limit(17 * bytes);
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.before_result = [&, i](const Piece& piece) -> Task<> {
      // Longer than admission holds new jobs back on so small a node.
      if (piece.interval.contains(cluster.key(199)))
        co_await cluster.machine(i).env().sleep(1500ms);
    };
  }
  const ProbeCount put_off("jobs.put_off");
  std::vector<std::shared_ptr<std::optional<JobCluster::Finished>>> jobs;
  for (size_t i = 0; i < 12; ++i) {
    jobs.push_back(cluster.start(0, {JobCluster::round()}));
  }
  for (const auto& job : jobs) {
    cluster.check(cluster.wait(job));
  }
  EXPECT_GT(put_off(), 0);
}

// Clients that each submit a scan as soon as they have the last one's answer.
void keep_busy(JobCluster& cluster, size_t clients) {
  for (size_t client = 0; client < clients; ++client) {
    cluster.simulator.spawn_on(cluster.machine(client % 3), [&, client]() -> Task<> {
      JobService& jobs = cluster.node(client % 3).jobs;
      const JobRequest scan = FakeExecutor::job_of({JobCluster::round()});
      while (true) {
        co_await jobs.run(co_await jobs.open("t", {}), "analyst", scan);
      }
    });
  }
  cluster.simulator.run_for(1s);
}

struct Waits {
  Duration mean{};
  Duration longest{};
};

// Of many jobs, as one job's wait depends on where in the queues' cycle it arrives.
Waits waits_of(JobCluster& cluster, const std::vector<RoundRequest>& rounds) {
  constexpr int kJobs = 30;
  Waits waits;
  for (int job = 0; job < kJobs; ++job) {
    cluster.simulator.run_for(cluster.simulator.random().between(0ms, 100ms));
    const Duration wait = cluster.wait(cluster.start(0, rounds)).time;
    waits.mean += wait / kJobs;
    waits.longest = std::max(waits.longest, wait);
  }
  return waits;
}

void expect_within(const Waits& waits, double times, const Waits& scan) {
  EXPECT_LT(waits.mean, times * scan.mean);
  EXPECT_LT(waits.longest, times * scan.longest);
}

TEST(Scheduling, BehindManyScansALookupHardlyWaitsAndThreeRoundsWaitOnce) {
  JobCluster cluster({.nodes = 3, .ranges = 30});
  cluster.set_time_per_record(3us);
  scan_twice(cluster);
  const KeySet one(KeyInterval::with_prefix(cluster.key(7)));
  keep_busy(cluster, 60);
  const Waits scan = waits_of(cluster, {JobCluster::round()});
  EXPECT_GT(scan.mean, 200ms);
  EXPECT_LT(waits_of(cluster, std::vector(3, JobCluster::round(one))).longest, scan.mean / 3);
  expect_within(waits_of(cluster, std::vector(3, JobCluster::round())), 1.5, scan);
}

// A scan's waits on a busy cluster, and then behind 30 endless iterations as well.
std::pair<Waits, Waits> waits_beside_iterations() {
  JobCluster cluster({.nodes = 3, .ranges = 30});
  cluster.set_time_per_record(3us);
  scan_twice(cluster);
  keep_busy(cluster, 60);
  const Waits scan = waits_of(cluster, {JobCluster::round()});
  expect_within(waits_of(cluster, std::vector(16, JobCluster::round())), 3, scan);

  for (size_t i = 0; i < 30; ++i) {
    cluster.start(i % 3, std::vector(1000, JobCluster::round()));
  }
  cluster.simulator.run_for(10 * scan.mean);
  return {scan, waits_of(cluster, {JobCluster::round()})};
}

TEST(Scheduling, AnIterationDoesNotQueueForEachRoundNorTakeOverTheNode) {
  const auto [usual, behind] = waits_beside_iterations();
  // However many older jobs there are, they pass a scan for only so long.
  EXPECT_LT(behind.longest, 1500ms + usual.mean);
}

// It shows hang-524, so tests/system/test_bursts.py runs it.
TEST(Scheduling, DISABLED_IterationsDoNotDoubleAScansWait) {
  const auto [usual, behind] = waits_beside_iterations();
  expect_within(behind, 1.75, usual);
}

TEST(Scheduling, ARoundWaitsForNoPiecePastAStop) {
  WaitList never;
  JobCluster cluster({.nodes = 6, .ranges = 100, .accounts = 1000});
  cluster.set_time_per_record(100us);
  const std::string all = FakeExecutor::text_of(scan_twice(cluster));
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.stop_line = "300 ";
    cluster.node(i).executor.before_result = [&](const Piece& piece) -> Task<> {
      if (cluster.key(301) < piece.interval.begin) co_await never.wait();
    };
  }
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}));
  const std::string text = FakeExecutor::text_of(job.rounds.at(0));
  const size_t read = text.find("unread");
  ASSERT_NE(read, std::string::npos);
  EXPECT_GT(read, all.find("\n300 "));
  EXPECT_EQ(text.substr(0, read), all.substr(0, read));
}

TEST(Scheduling, ARoundThatWillBeRunAgainDoesNotWaitForItsSlowestHolder) {
  JobCluster cluster({.nodes = 6, .ranges = 100, .accounts = 1000});
  cluster.set_time_per_record(100us);
  scan_twice(cluster);
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.amend = [](const Piece&, PartialResult& result) {
      result.body = "void\n";
    };
  }
  cluster.node(3).executor.time_per_record = 1s;
  const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}));
  const std::string text = FakeExecutor::text_of(job.rounds.at(0));
  EXPECT_THAT(text, HasSubstr("void"));
  EXPECT_THAT(text, HasSubstr("unread"));
  EXPECT_GE(job.rounds[0].statistics.nodes.size(), 4);
}

// A holder with keys on both sides of another's stop cannot tell that it should answer.
TEST(Scheduling, ARoundWaitsForNoHolderThatIsPastAStopElsewhere) {
  WaitList never;
  JobCluster cluster({.nodes = 6, .ranges = 100, .accounts = 1000});
  cluster.set_time_per_record(100us);
  const std::string all = FakeExecutor::text_of(scan_twice(cluster));
  for (int64_t stop = 100; stop < 1000; stop += 50) {
    for (size_t i = 0; i < cluster.size; ++i) {
      cluster.node(i).executor.stop_line = fmt::format("{} ", stop);
      cluster.node(i).executor.before_result = [&, stop](const Piece& piece) -> Task<> {
        if (cluster.key(stop + 1) < piece.interval.begin) co_await never.wait();
      };
    }
    const auto job = cluster.wait(cluster.start(0, {JobCluster::round()}));
    ASSERT_FALSE(job.report.outcome.failure) << stop;
    const std::string text = FakeExecutor::text_of(job.rounds.at(0));
    const size_t read = text.find("unread");
    EXPECT_GT(read, all.find(fmt::format("\n{} ", stop)));
    EXPECT_EQ(text.substr(0, read), all.substr(0, read));
  }
}

TEST(Scheduling, OneUsersManyJobsAtMostDoubleAnothersWait) {
  JobCluster cluster({.nodes = 3, .ranges = 100, .accounts = 1000});
  cluster.set_time_per_record(100us);
  scan_twice(cluster);
  const Duration alone = cluster.wait(cluster.start(0, {JobCluster::round()})).time;
  for (size_t i = 0; i < 30; ++i) {
    cluster.start(i % 3, {JobCluster::round()}, {}, "greedy");
  }
  cluster.simulator.run_for(3s);
  EXPECT_LT(cluster.wait(cluster.start(0, {JobCluster::round()})).time, 2.3 * alone);
}

TEST(Scheduling, AnEndlessPieceHoldsUpNobodyAndEndsAtTheTimeout) {
  JobCluster cluster({.nodes = 3});
  auto endless = std::make_shared<int>();
  for (size_t i = 0; i < 3; ++i) {
    cluster.node(i).executor.before_result = [&, i](const Piece& piece) -> Task<> {
      // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the copy counts this piece.
      const auto running = endless;
      if (piece.seed) co_await cluster.machine(i).env().sleep(100h);
    };
  }
  RoundRequest round = JobCluster::round();
  for (int64_t account = 0; account < 200; account += 5) {
    round.seeds[cluster.key(account)] = "loop";
  }
  const auto stuck = cluster.start(0, {round}, {.timeout = 10s});
  cluster.simulator.run_for(2s);
  EXPECT_LT(cluster.wait(cluster.start(0, {JobCluster::round()})).time, 200ms);
  const JobFailure failure = cluster.wait(stuck).report.outcome.failure.value();
  EXPECT_EQ(failure.code, ErrorCode::kLimitExceeded);
  EXPECT_THAT(failure.message, HasSubstr("timeout of 10 s"));
  cluster.simulator.run_for(10ms);
  EXPECT_EQ(endless.use_count(), 1);
}

TEST(Scheduling, JobsPastTheQueuesBoundAreTurnedAway) {
  JobCluster cluster({.nodes = 3, .jobs = {.running_jobs = 1, .waiting_jobs = 1}});
  const auto first = cluster.start(0, {JobCluster::round()});
  const auto second = cluster.start(0, {JobCluster::round()});
  cluster.simulator.run_for(8ms);
  const auto third = cluster.wait(cluster.start(0, {JobCluster::round()}));
  EXPECT_EQ(third.report.outcome.failure.value().code, ErrorCode::kLimitExceeded);
  cluster.check(cluster.wait(first));
  cluster.check(cluster.wait(second));
}

}  // namespace
}  // namespace chunkwise
