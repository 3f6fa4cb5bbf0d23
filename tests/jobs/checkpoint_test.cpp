#include "jobs/iteration.h"

namespace chunkwise {
namespace {

enum class Fault : uint8_t { kRestart, kStop, kPause, kCutOff };

// Ends within 4 s.
void inflict(Iteration& job, Fault fault, size_t node) {
  SimNode& victim = job.cluster.machine(node);
  Simulator& simulator = job.cluster.simulator;
  if (fault == Fault::kRestart) job.restart(node);
  if (fault == Fault::kStop) victim.kill();
  if (fault == Fault::kPause) victim.pause();
  for (size_t other = 0; fault == Fault::kCutOff && other < job.cluster.size; ++other) {
    if (other == node) continue;
    simulator.cut(victim.address(), job.cluster.machine(other).address());
    simulator.cut(job.cluster.machine(other).address(), victim.address());
  }
  simulator.run_for(simulator.random().between(500ms, 4s));
  if (fault == Fault::kStop) victim.start();
  if (fault == Fault::kStop) job.restart(node);
  if (fault == Fault::kPause) victim.resume();
  simulator.heal();
}

Duration usual_time(Iteration& job) {
  job.start(0);
  job.finish();
  job.drivers = 0;
  job.snapshot.reset();
  return job.took;
}

void expect_all_freed(Iteration& job) {
  job.cluster.simulator.run_for(20s);
  EXPECT_EQ(job.bytes_kept(), 0);
}

uint64_t messages_sent(JobCluster& cluster, std::string_view prefix) {
  uint64_t messages = 0;
  for (size_t i = 0; i < cluster.size; ++i) {
    for (const auto& [name, counts] : cluster.machine(i).env().rpc().statistics().methods) {
      if (name.starts_with(prefix)) messages += counts.messages_sent;
    }
  }
  return messages;
}

TEST(Checkpoints, AShortJobSendsNothingForThem) {
  Iteration job({.nodes = 6});
  job.turns = 8;
  job.time_per_row = 10us;
  usual_time(job);
  EXPECT_EQ(messages_sent(job.cluster, "checkpoint."), 0);
}

TEST(Checkpoints, NorDoesOneOfAFewSecondsHoweverItSpendsThem) {
  for (const auto& [turns, time_per_row, has_slow_owner] :
       {std::tuple(8, 150us, false), {1, 1000us, false}, {4, 60us, true}, {2, 160us, true}}) {
    SCOPED_TRACE(turns);
    Iteration job({.nodes = 6});
    const ProbeCount recalled("jobs.straggler_recalled");
    job.turns = turns;
    job.time_per_row = time_per_row;
    if (has_slow_owner) job.slow_owner = 3;
    EXPECT_GT(usual_time(job), 3s);
    EXPECT_EQ(messages_sent(job.cluster, "checkpoint."), 0);
    EXPECT_EQ(recalled(), 0);
  }
}

TEST(Checkpoints, NorOneThatIsLongOnlyBecauseItsNodesAreBusy) {
  Iteration job({.nodes = 6});
  job.turns = 16;
  job.time_per_work = 30;
  EXPECT_GT(usual_time(job), 10s);
  EXPECT_EQ(messages_sent(job.cluster, "checkpoint."), 0);
}

TEST(Checkpoints, NodesThatHaveAnsweredAreNotPingedWhileAShortRoundWaitsForAnother) {
  Iteration job({.nodes = 12});
  job.turns = 2;
  job.time_per_row = 100us;
  job.slow_owner = 3;
  const double seconds = to_seconds(usual_time(job));
  EXPECT_GT(seconds, 2);
  constexpr double kPingsOfOneNodeASecond = 10;
  EXPECT_LT(messages_sent(job.cluster, "cluster.ping"), 2 * kPingsOfOneNodeASecond * seconds);
}

TEST(Checkpoints, ALongJobKeepsOnlyItsLastAndFreesThatAtItsEnd) {
  Iteration job({.nodes = 6});
  const ProbeCount taken("checkpoint.taken");
  job.start(0);
  uint64_t early = 0;
  uint64_t late = 0;
  while (job.runs_after(10ms)) {
    uint64_t& most = taken() < 5 ? early : late;
    most = std::max(most, job.bytes_kept());
  }
  job.finish();
  EXPECT_GT(taken(), 10);
  EXPECT_LT(late, early * 3 / 2);
  job.cluster.simulator.run_for(100ms);
  EXPECT_EQ(job.bytes_kept(), 0);
}

class EachFault : public testing::TestWithParam<std::tuple<Fault, uint32_t>> {};
INSTANTIATE_TEST_SUITE_P(Checkpoints, EachFault,
                         testing::Combine(testing::Values(Fault::kRestart, Fault::kStop,
                                                          Fault::kPause, Fault::kCutOff),
                                          testing::Values(32U, 4U)));

TEST_P(EachFault, CostsAboutAPassHoweverOftenItComes) {
  const auto [fault, cell_size] = GetParam();
  Iteration job({.nodes = 8, .cell_size = cell_size});
  job.time_per_row = 1ms;
  job.turns = 45;
  const Duration usual = usual_time(job);
  job.cluster.simulator.network_faults().duplicate = 0.02;
  job.start(0);
  size_t faults = 0;
  for (; job.runs_after(8s) && faults < 100; ++faults) {
    inflict(job, fault, 1 + faults % 7);
  }
  job.finish();
  EXPECT_GT(faults, 10);
  EXPECT_LT(job.extra_passes(), faults);
  EXPECT_LT(to_seconds(job.took), 1.5 * to_seconds(usual));
  expect_all_freed(job);
}

// It spends a fifth of its time with no checkpoint.
TEST_P(EachFault, CostsAJobOfHalfAMinuteUnderHalfOfItsTime) {
  const auto [fault, cell_size] = GetParam();
  Iteration job({.nodes = 8, .cell_size = cell_size});
  job.turns = 15;
  job.time_per_row = 800us;
  const Duration usual = usual_time(job);
  job.start(0);
  for (size_t faults = 0; job.runs_after(8s) && faults < 100; ++faults) {
    inflict(job, fault, 1 + faults % 7);
  }
  job.finish();
  EXPECT_LT(to_seconds(job.took), 1.5 * to_seconds(usual));
}

// Going back to a checkpoint would never get such a job through one round.
TEST_P(EachFault, DoesNotRestartARoundThatIsLongerThanTheTimeBetweenTwo) {
  const auto [fault, cell_size] = GetParam();
  Iteration job({.nodes = 8, .cell_size = cell_size});
  job.turns = 3;
  job.time_per_row = 12ms;
  const Duration usual = usual_time(job);
  ASSERT_GT(usual, job.turns * 25s);
  job.start(0);
  for (size_t faults = 0; job.runs_after(8s) && faults < 100; ++faults) {
    inflict(job, fault, 1 + faults % 7);
  }
  job.finish();
  EXPECT_LT(to_seconds(job.took), 2 * to_seconds(usual));
}

TEST(Checkpoints, ALossAtAnyMomentSoonAfterALongRoundDoesNotCostThatRound) {
  for (Duration delay = 10ms; delay < 100ms; delay += 20ms) {
    Iteration job({.nodes = 8});
    job.turns = 2;
    job.time_per_row = 12ms;
    job.start(0);
    ASSERT_TRUE(job.cluster.simulator.run_until([&] { return job.gathers == 1; }, 10min));
    job.cluster.simulator.run_for(delay);
    job.restart(3);
    job.finish();
    EXPECT_LT(job.extra_passes(), 0.5) << delay / 1ms;
  }
}

TEST(Checkpoints, ALossInTheShuffleAfterALongRoundDoesNotCostThatRound) {
  Iteration job({.nodes = 8});
  const ProbeCount again("jobs.gathered_again");
  job.turns = 3;
  job.time_per_row = 12ms;
  job.start(0);
  for (size_t turn = 1; turn <= 2; ++turn) {
    ASSERT_TRUE(job.cluster.simulator.run_until([&] { return job.gathers == turn; }, 10min));
    job.restart(turn);
  }
  job.finish();
  EXPECT_GE(again(), 2);
  EXPECT_EQ(job.drivers, 1);
  expect_all_freed(job);
}

TEST(Checkpoints, RandomFaultsNeverChangeTheAnswer) {
  const ProbeCount resumed("jobs.resumed");
  const ProbeCount diverged("checkpoint.diverged");
  const char* const more = std::getenv("CHUNKWISE_SEEDS");
  for (uint64_t seed = 0; seed < (more != nullptr ? std::stoull(more) : 8); ++seed) {
    SCOPED_TRACE(seed);
    Iteration job({.seed = seed,
                   .nodes = seed % 4 == 3 ? 18U : 6U,
                   .cell_size = seed % 2 == 0 ? 32U : 3U,
                   .jobs = {.checkpoint_interval = seed % 3 * 500ms,
                            .job_memory_bytes = uint64_t{8} << 20 << seed / 2 % 2 * 3}});
    job.turns = 15;
    job.time_per_row = 500us;
    Random& random = job.cluster.simulator.random();
    job.cluster.simulator.network_faults() = {.max_delay = 10ms, .duplicate = 0.05};
    job.start(0);
    for (int faults = 0; faults < 8 && job.runs_after(random.between(1ms, 3s)); ++faults) {
      if (random.chance(0.2)) job.restart(1 + random.below(job.cluster.size - 1));
      inflict(job, static_cast<Fault>(random.below(4)), 1 + random.below(job.cluster.size - 1));
    }
    job.finish();
    expect_all_freed(job);
  }
  EXPECT_GT(resumed(), 0);
  EXPECT_EQ(diverged(), 0);
}

// Returns how many passes more than usual the two nodes ran between them.
double move_to_another_node(Iteration& job, const std::function<void()>& meanwhile = [] {}) {
  job.start(2);
  EXPECT_TRUE(job.runs_after(15s));
  const double done = job.extra_passes() + static_cast<double>(job.turns);
  job.restart(2);
  meanwhile();
  job.start(4, job.id);
  job.finish();
  return done + job.extra_passes();
}

TEST(Checkpoints, AnotherNodeGoesOnFromThem) {
  Iteration job({.nodes = 6});
  EXPECT_LT(move_to_another_node(job), 3);
  expect_all_freed(job);
}

TEST(Checkpoints, OnlyForTheSameUserSnapshotAndRequests) {
  for (const std::string_view other : {"user", "snapshot", "requests"}) {
    SCOPED_TRACE(other);
    Iteration job({.nodes = 6});
    const ProbeCount diverged("checkpoint.diverged");
    const auto change = [&] {
      if (other == "user") job.user = "another";
      if (other == "snapshot") job.snapshot = Epoch{job.snapshot->value + 1};
      job.repeats_itself = other != "requests";
      job.cluster.simulator.run_for(2s);
    };
    EXPECT_GT(move_to_another_node(job, change), 10);
    EXPECT_EQ(diverged(), other == "user" ? 0 : 1);
    expect_all_freed(job);
  }
}

TEST(Checkpoints, AJobThatLosesBothCopiesStartsFromNothing) {
  Iteration job({.nodes = 6});
  const ProbeCount lost("checkpoint.lost");
  job.start(0);
  ASSERT_TRUE(job.runs_after(10s));
  for (size_t node = 1; node < job.cluster.size; ++node) {
    job.restart(node);
  }
  job.finish();
  EXPECT_EQ(lost(), 1);
}

TEST(Checkpoints, AStandbySparesASlowDriverItsReplays) {
  Iteration job({.nodes = 8, .jobs = {.checkpoint_interval = 2s}});
  job.turns = 80;
  job.driver_time = 150ms;
  const Duration usual = usual_time(job);
  const ProbeCount standbys("jobs.standby_took_over");
  job.start(0);
  for (size_t faults = 0; job.runs_after(10s) && faults < 100; ++faults) {
    job.restart(1 + faults % 7);
  }
  job.finish();
  EXPECT_GT(standbys(), 0);
  EXPECT_LT(to_seconds(job.took), 1.5 * to_seconds(usual));
}

TEST(Checkpoints, AStandbyStartsAtTheFirstLossEvenIfTheDriverOutlivesThat) {
  Iteration job({.nodes = 8});
  const ProbeCount again("jobs.started_again");
  job.turns = 8;
  job.driver_time = 4s;
  job.start(0);
  ASSERT_TRUE(job.cluster.simulator.run_until([&] { return job.gathers == 4; }, 1min));
  ASSERT_TRUE(job.runs_after(2s));
  EXPECT_EQ(job.drivers, 1);
  job.restart(3);
  job.finish();
  EXPECT_EQ(again(), 0);
  EXPECT_EQ(job.drivers, 2);
}

TEST(Checkpoints, APlannedStopCostsNoWork) {
  Iteration job({.nodes = 6});
  usual_time(job);
  const double hedged = job.extra_passes();
  job.start(0);
  size_t stops = 0;
  for (; job.runs_after(4s); ++stops) {
    const size_t node = 1 + stops % 5;
    const Time began = job.cluster.simulator.now();
    job.cluster.simulator.run_on(job.cluster.machine(node), job.cluster.node(node).jobs.leave());
    EXPECT_LT(job.cluster.simulator.now() - began, 3s);
    job.restart(node);
  }
  job.finish();
  EXPECT_GT(stops, 4);
  EXPECT_EQ(job.drivers, 1);
  EXPECT_LE(job.extra_passes(), hedged);
}

TEST(Checkpoints, ASlowOwnersWorkGoesElsewhere) {
  for (const auto& [slow, turns] : {std::pair(3, 60), {0, 60}, {3, 4}}) {
    SCOPED_TRACE(fmt::format("node {}, {} turns", slow, turns));
    Iteration job({.nodes = 8});
    job.turns = turns;
    job.time_per_row = 12'000us / turns;
    const Duration usual = usual_time(job);
    job.slow_owner = slow;
    job.start(0);
    job.finish();
    EXPECT_EQ(job.drivers, 1);
    EXPECT_LT(to_seconds(job.took), 1.5 * to_seconds(usual));
  }
}

}  // namespace
}  // namespace chunkwise
