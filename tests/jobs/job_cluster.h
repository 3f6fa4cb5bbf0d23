// The real store and job service on simulated nodes, with one table of (account, n, value), and a
// model of what it must hold.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "io/sim/simulator.h"
#include "jobs/fake_executor.h"
#include "jobs/job_service.h"

namespace chunkwise {

struct JobNode {
  JobNode(Env& env, const StoreSettings& settings, const JobSettings& job_settings)
      : store(env, {"n0"}, settings, env.address() == "n0"),
        executor(env),
        jobs(env, store, executor, job_settings) {}

  StoreNode store;
  FakeExecutor executor;
  JobService jobs;
};

class JobCluster {
 public:
  struct Options {
    uint64_t seed = 1;
    size_t nodes = 5;
    uint32_t cell_size = 32;
    int64_t ranges = 10;
    int64_t accounts = 200;
    int64_t records_per_account = 50;
    JobSettings jobs;
    uint64_t other_build = 0;  // A bit for each node that has it.
  };

  struct Finished {
    JobReport report;
    std::vector<RoundResult> rounds;
    Duration time;
  };

  explicit JobCluster(const Options& options, StoreSettings settings = {})
      : simulator(options.seed), size(options.nodes) {
    spdlog::set_level(spdlog::level::err);
    settings.cluster.cell_size = options.cell_size;
    for (size_t i = 0; i < size; ++i) {
      JobSettings jobs = options.jobs;
      jobs.build = i < 64 && (options.other_build >> i & 1) != 0 ? "other" : "usual";
      simulator.add_node(fmt::format("n{}", i),
                         [=](Env& env) { return std::make_shared<JobNode>(env, settings, jobs); });
      simulator.run_on(machine(i), node(i).store.ready());
    }
    std::vector<Key> cuts;
    for (int64_t i = 1; i < options.ranges; ++i) {
      cuts.push_back(key(i * options.accounts / options.ranges));
    }
    table = simulator
                .run_on(machine(0), node(0).store.client().create_table("t", schema, soon(0), cuts))
                .id;
    write(0, options.accounts, options.records_per_account);
    simulator.run_for(5s);
  }

  SimNode& machine(size_t i) { return simulator.node(fmt::format("n{}", i)); }
  JobNode& node(size_t i) { return machine(i).program<JobNode>(); }
  Time soon(size_t i) { return machine(i).env().now() + 30s; }
  const Layout& layout() { return node(0).store.view().layout(); }
  size_t index_of(NodeId id) { return std::stoul(layout().node(id)->address.substr(1)); }

  Key key(int64_t account) const { return make_key(schema, std::vector<Field>{account}); }
  Key key(int64_t account, int64_t n) const {
    return make_key(schema, std::vector<Field>{account, n});
  }

  // Puts `count` records for each account in [first, last), with a new value, through node 0.
  Epoch write(int64_t first, int64_t last, int64_t count) {
    RecordBatch records = RecordBatch::with_all_columns(schema);
    const auto value = static_cast<int64_t>(++writes_);
    for (int64_t account = first; account < last; ++account) {
      for (int64_t n = 0; n < count; ++n, ++records.size) {
        records.columns[0].append(account);
        records.columns[1].append(n);
        records.columns[2].append(value);
        model_[key(account, n)] = fmt::format("{} {} {}\n", account, n, value);
      }
    }
    WriteRequest request{table, {{1}, writes_}, WriteBatch::make(schema, std::move(records))};
    return simulator.run_on(machine(0), node(0).store.write(std::move(request), soon(0)));
  }

  std::string expected(const KeySet& keys = KeySet::all()) const {
    std::string text;
    for (const auto& [key, line] : model_) {
      if (keys.contains(key)) text += line;
    }
    return text;
  }

  static RoundRequest round(KeySet keys = KeySet::all()) {
    return {.code = {.program = "list", .columns = {0, 1, 2}}, .keys = std::move(keys)};
  }

  // Starts a job on node `i`. The result is filled in when it ends.
  std::shared_ptr<std::optional<Finished>> start(size_t i, std::vector<RoundRequest> rounds,
                                                 ReadOptions options = {.timeout = 30s},
                                                 std::string user = "analyst") {
    auto finished = std::make_shared<std::optional<Finished>>();
    simulator.spawn_on(machine(i), [=, this]() -> Task<> {
      const Time started = simulator.now();
      Finished job;
      if (auto point = co_await attempt(node(i).jobs.open("t", options))) {
        job.report = co_await node(i).jobs.run(*point, user, FakeExecutor::job_of(rounds));
      } else {
        job.report.outcome.failure = {point.error().code(), point.error().what()};
      }
      if (!job.report.outcome.failure) {
        job.rounds = decode<std::vector<RoundResult>>(job.report.outcome.value);
      }
      job.time = simulator.now() - started;
      *finished = std::move(job);
    });
    return finished;
  }

  Finished wait(const std::shared_ptr<std::optional<Finished>>& job) {
    CW_CHECK(simulator.run_until([&] { return job->has_value(); }, 1h));
    return **job;
  }

  // The job's only round, which must have given exactly the model's records.
  RoundResult check(const Finished& job, const KeySet& keys = KeySet::all()) const {
    if (job.report.outcome.failure) {
      ADD_FAILURE() << job.report.outcome.failure->message;
      return {};
    }
    EXPECT_TRUE(FakeExecutor::text_of(job.rounds.at(0)) == expected(keys));
    return job.rounds.at(0);
  }

  RoundResult scan(size_t i, const KeySet& keys = KeySet::all()) {
    return check(wait(start(i, {round(keys)})), keys);
  }

  void set_time_per_record(Duration time) {
    for (size_t i = 0; i < size; ++i) {
      node(i).executor.time_per_record = time;
    }
  }

  Simulator simulator;
  size_t size;
  Schema schema = Schema::make({{"account"}, {"n"}, {"value"}}, {"account", "n"});
  TableId table;

 private:
  uint64_t writes_ = 0;
  std::map<Key, std::string> model_;
};

// How often a probe has been hit since this was made.
class ProbeCount {
 public:
  explicit ProbeCount(const char* name) : counter_(probe_counter(name)), before_(counter_) {}
  uint64_t operator()() const { return counter_ - before_; }

 private:
  std::atomic<uint64_t>& counter_;
  uint64_t before_;
};

}  // namespace chunkwise
