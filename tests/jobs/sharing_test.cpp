// Many users on one cluster: whose jobs go first, and which are refused when there are too many.
#include <gmock/gmock.h>

#include "jobs/job_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

struct Kind {
  std::string name;
  double share = 0;  // Of the jobs.
  size_t rounds = 1;
  Duration alone{};  // All its rounds on all workers. A lookup reads one account.
  bool has_various_inputs = false;
};

const std::vector<Kind> kMix = {{"lookup", 0.2, 2},
                                {"scan", 0.45, 1, 10ms},
                                {"two passes", 0.3, 2, 60ms},
                                {"large", 0.05, 4, 500ms}};

class Analysts {
 public:
  struct Job {
    const Kind* kind;
    Time began;
    std::shared_ptr<std::optional<JobCluster::Finished>> end;

    bool is_answered() const { return end->has_value() && !(*end)->report.outcome.failure; }
    Duration wait() const { return end->value().time; }
    std::string failure() const { return end->value().report.outcome.failure.value().message; }
  };

  explicit Analysts(size_t nodes = 3, uint32_t cell_size = JobCluster::Options().cell_size,
                    uint64_t seed = 1)
      : cluster_({.seed = seed,
                  .nodes = nodes,
                  .cell_size = cell_size,
                  .ranges = kRanges,
                  .accounts = kRecords,
                  .records_per_account = 1}) {
    for (size_t i = 0; i < nodes; ++i) {
      FakeExecutor& executor = cluster_.node(i).executor;
      for (const Kind& kind : kMix) {
        executor.times_per_record[kind.name] =
            kind.alone * nodes * executor.slot_count / kind.rounds / kRecords;
      }
    }
    for (size_t i = 0; i < 3 * nodes; ++i) {
      for (const Kind& kind : kMix) {
        cluster_.wait(submit(kind, user(0)).end);
      }
    }
  }

  Job submit(const Kind& kind, std::string user, Duration timeout = 10min) {
    RoundRequest round{.code = {.program = kind.name}, .keys = KeySet::all()};
    if (kind.alone == 0s) round.keys = KeySet(KeyInterval::with_prefix(cluster_.key(7)));
    if (kind.has_various_inputs)
      round.keys =
          KeySet(KeyInterval{Key(), cluster_.key(kRecords + static_cast<int64_t>(submitted_))});
    return {&kind, cluster_.simulator.now(),
            cluster_.start(++submitted_ % cluster_.size, std::vector(kind.rounds, round),
                           {.timeout = timeout}, std::move(user))};
  }

  // Each client submits again as soon as it has an answer.
  std::vector<Job> run_clients(size_t clients, size_t users, size_t count) {
    std::vector<Job> jobs;
    const auto is_open = [](const Job& job) { return !job.end->has_value(); };
    while (jobs.size() < count) {
      for (size_t open = std::ranges::count_if(jobs, is_open); open < clients; ++open) {
        jobs.push_back(submit(draw(), user(jobs.size() % users)));
      }
      cluster_.simulator.run_for(5ms);
    }
    return finish(std::move(jobs));
  }

  std::vector<Job> run_arrivals(double per_second, Duration time, Duration timeout) {
    std::vector<Job> jobs;
    for (const Time end = cluster_.simulator.now() + time; cluster_.simulator.now() < end;) {
      jobs.push_back(submit(draw(), user(jobs.size() % 300), timeout));
      cluster_.simulator.run_for(from_seconds(2 * random_.fraction() / per_second));
    }
    return finish(std::move(jobs));
  }

  std::vector<Job> run_burst(size_t count, Duration timeout) {
    std::vector<Job> jobs;
    while (jobs.size() < count) {
      jobs.push_back(submit(kMix.back(), user(jobs.size()), timeout));
      cluster_.simulator.run_for(1ms);
    }
    return finish(std::move(jobs));
  }

  std::vector<Job> finish(std::vector<Job> jobs) {
    for (const Job& job : jobs) {
      cluster_.wait(job.end);
    }
    return jobs;
  }

  // One lane through the whole table, with this much work in each range, beside other clients.
  Duration time_of_relay(Duration per_range, size_t clients) {
    for (size_t i = 0; i < cluster_.size; ++i) {
      FakeExecutor& executor = cluster_.node(i).executor;
      executor.times_per_record["relay"] = per_range * kRanges / kRecords;
      executor.amend = [](const Piece& piece, PartialResult& result) {
        result.next_seed = piece.seed;
      };
    }
    const RoundRequest round{.code = {.program = "relay"},
                             .keys = KeySet::all(),
                             .seeds = {{Key(), "seed"}},
                             .keep_cuts = true,
                             .relay = true};
    // So that the nodes know its pace, and do not take so few records for a lookup.
    const Kind scan{"relay", 0, 8, per_range};
    cluster_.wait(submit(scan, user(0)).end);
    Job relay;
    std::vector<Job> others;
    for (int tick = 0; !relay.end || !relay.end->has_value(); ++tick) {
      std::erase_if(others, [](const Job& job) { return job.end->has_value(); });
      while (others.size() < clients) {
        others.push_back(submit(draw(), user(submitted_ % 300)));
      }
      if (tick == 200) relay.end = cluster_.start(0, {round}, {.timeout = 10min});
      cluster_.simulator.run_for(5ms);
    }
    finish(std::move(others));
    return relay.wait();
  }

  Simulator& simulator() { return cluster_.simulator; }

 private:
  static constexpr int64_t kRecords = 1200;
  static constexpr int64_t kRanges = 30;

  static std::string user(size_t number) { return fmt::format("u{}", number); }

  const Kind& draw() {
    double lot = random_.fraction();
    for (const Kind& kind : kMix) {
      if ((lot -= kind.share) < 0) return kind;
    }
    return kMix.back();
  }

  JobCluster cluster_;
  Random random_{1};
  size_t submitted_ = 0;
};

using Jobs = std::vector<Analysts::Job>;

Duration p99_of(const Jobs& jobs, const Kind* kind = nullptr) {
  std::vector<Duration> waits;
  for (const Analysts::Job& job : jobs) {
    if (kind == nullptr || job.kind == kind) waits.push_back(job.is_answered() ? job.wait() : 1h);
  }
  std::ranges::sort(waits);
  return waits.at(waits.size() * 99 / 100);
}

TEST(Sharing, ThreeHundredUsersWaitAboutAsLongAsOne) {
  const Jobs of_one = Analysts().run_clients(40, 1, 600);
  const Jobs of_many = Analysts().run_clients(40, 300, 600);
  EXPECT_LT(p99_of(of_many), 1.25 * p99_of(of_one));
  EXPECT_LT(p99_of(of_many), 20 * kMix.back().alone);  // Equal turns make it 40 times.
  EXPECT_LT(p99_of(of_many, &kMix.front()), 200ms);
}

TEST(Sharing, ALaneDoesNotQueueAtEachHolder) {
  const Duration work = 30 * 30ms;
  EXPECT_LT(to_seconds(Analysts(24, 12).time_of_relay(30ms, 40)), 1.25 * to_seconds(work));
}

TEST(Sharing, InHalfTheTimeThatABurstNeedsOverAQuarterOfItFinishes) {
  Analysts analysts;
  const Duration needed = p99_of(analysts.run_burst(40, 10min));
  const Jobs jobs = analysts.run_burst(40, needed / 2);
  EXPECT_GT(std::ranges::count_if(jobs, &Analysts::Job::is_answered), 10);
}

void expect_a_fitting_burst_to_be_answered(Analysts analysts) {
  const Duration needed = p99_of(analysts.run_burst(100, 10min));
  for (const Analysts::Job& job : analysts.run_burst(100, needed * 4 / 3)) {
    EXPECT_TRUE(job.is_answered()) << "after " << to_seconds(job.wait()) << " s: " << job.failure();
  }
}

TEST(Sharing, ABurstThatFitsItsTimeoutIsNotRefused) {
  expect_a_fitting_burst_to_be_answered(Analysts());
}

TEST(Sharing, NoBurstThatFitsItsTimeoutIsRefused) {
  for (uint64_t seed = 12; seed > 1 && !HasFailure(); --seed) {
    expect_a_fitting_burst_to_be_answered(Analysts(3, JobCluster::Options().cell_size, seed));
  }
}

void expect_overload_to_be_shed(size_t nodes, Duration timeout, uint64_t seed = 1) {
  double seconds_each = 0;
  for (const Kind& kind : kMix) {
    seconds_each += kind.share * to_seconds(kind.alone);
  }
  const Duration time = 4 * timeout;
  const Jobs jobs = Analysts(nodes, JobCluster::Options().cell_size, seed)
                        .run_arrivals(2 / seconds_each, time, timeout);
  // By then the queue is as long as it gets.
  const Time from = jobs.front().began + timeout;
  Duration useful{};
  size_t early = 0;
  size_t late = 0;
  for (const Analysts::Job& job : jobs) {
    const Time end = job.began + job.wait();
    if (end < from || end > jobs.back().began) continue;
    if (job.is_answered()) {
      useful += job.kind->alone;
    } else if (job.wait() < timeout / 2) {
      EXPECT_THAT(job.failure(), HasSubstr("the cluster is overloaded"));
      ++early;
    } else {
      ++late;
    }
  }
  EXPECT_GT(useful, 0.8 * (time - timeout));
  EXPECT_GT(early, 2 * late);
  EXPECT_LT(p99_of(jobs, &kMix.front()), 1s);
}

TEST(Sharing, AtTwiceTheCapacityTheRestIsRefusedEarly) {
  expect_overload_to_be_shed(6, 15s);
}

// It shows hang-525, so tests/system/test_bursts.py runs it.
TEST(Sharing, DISABLED_OverloadIsShedWithAShortTimeoutToo) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    expect_overload_to_be_shed(9, 10s, seed);
  }
}

TEST(Sharing, AtTwiceTheCapacityLookupsGetInThoughAllPlacesAreTaken) {
  expect_overload_to_be_shed(3, 30s);
}

TEST(Sharing, ALookupPassesTheRefusedScansOfItsOwnDearProgram) {
  const Kind scan{"large", 0, 1, 125ms, /*has_various_inputs=*/true};
  const Kind lookup{"large"};
  Analysts analysts;
  Jobs scans;
  Jobs lookups;
  while (lookups.size() < 50) {
    scans.push_back(analysts.submit(scan, fmt::format("u{}", scans.size()), 6s));
    analysts.simulator().run_for(scan.alone / 2);
    if (scans.size() > 250) lookups.push_back(analysts.submit(lookup, "modest", 6s));
  }
  EXPECT_LT(to_seconds(p99_of(analysts.finish(lookups))), 0.2);
  EXPECT_LT(std::ranges::count_if(analysts.finish(scans), &Analysts::Job::is_answered), 250);
}

TEST(Sharing, FloodsByTwoUsersDelayAThirdByTheirSharesAndDoNotGetItRefused) {
  for (const Kind& kind : std::span(kMix).subspan(2)) {
    Analysts analysts;
    for (size_t i = 0; i < 120; ++i) {
      analysts.submit(kMix[2 + i / 2 % 2], i % 2 == 0 ? "one" : "other");
    }
    analysts.simulator().run_for(3s);
    const Jobs jobs = analysts.finish({analysts.submit(kind, "modest", 5s)});
    // A third of the time, and in each round it waits for running pieces.
    EXPECT_LT(p99_of(jobs), 3 * kind.alone + kind.rounds * 100ms) << kind.name;
  }
}

}  // namespace
}  // namespace chunkwise
