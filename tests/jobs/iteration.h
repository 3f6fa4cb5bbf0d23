// A long job for the simulator. Each turn moves every row of its state to another key, with a new
// value, so a row that is lost, repeated or from another turn changes the answer.
#pragma once

#include "exchange/space.h"
#include "jobs/job_cluster.h"

namespace chunkwise {

class Iteration {
 public:
  static constexpr int64_t kPerAccount = 50;
  static constexpr int64_t kRows = 40'000;

  explicit Iteration(JobCluster::Options options) : cluster(sized(options), with_small_blocks()) {
    for (size_t i = 0; i < cluster.size; ++i) {
      install(i);
    }
  }

  void restart(size_t i) {
    cluster.machine(i).kill();
    cluster.machine(i).start();
    install(i);
  }

  void start(size_t i, JobId resumes = {}) {
    began_ = cluster.simulator.now();
    report_.reset();
    records_read_ = 0;
    id = {uint64_t{cluster.node(i).store.view().self().value} << kRandomJobBits | ++jobs_};
    cluster.simulator.spawn_on(cluster.machine(i), [=, this]() -> Task<> {
      JobService& jobs = cluster.node(i).jobs;
      ReadPoint point = co_await jobs.open("t", {.snapshot = snapshot, .timeout = 1h});
      snapshot = point.snapshot.epoch;
      point.progress->job = id;
      point.resumes = resumes;
      report_ = co_await jobs.run(point, user, FakeExecutor::job_of({}));
      took = cluster.simulator.now() - began_;
    });
  }

  bool runs_after(Duration time) {
    return !cluster.simulator.run_until([&] { return report_.has_value(); }, time);
  }

  void finish() {
    ASSERT_FALSE(runs_after(20min));
    ASSERT_FALSE(report_->outcome.failure) << report_->outcome.failure->message;
    uint64_t expected = 0;
    for (int64_t row = 0; row < kRows; ++row) {
      std::pair<int64_t, int64_t> entry(row, 1);
      for (int64_t turn = 0; turn < turns; ++turn) {
        entry = next(entry, turn);
      }
      expected += entry.first * entry.second;
    }
    EXPECT_EQ(answer_, expected);
  }

  // All that pieces have read beyond what the job needs, in passes over its state.
  double extra_passes() const {
    return static_cast<double>(records_read_) / kRows - static_cast<double>(turns);
  }

  uint64_t bytes_kept() {
    uint64_t bytes = 0;
    for (size_t i = 0; i < cluster.size; ++i) {
      if (cluster.machine(i).running())
        bytes += cluster.node(i).jobs.spill_store().resident_bytes();
    }
    return bytes;
  }

  JobCluster cluster;
  int64_t turns = 40;
  Duration time_per_row = 200us;
  int time_per_work = 1;             // For the rest, other processes have the core.
  std::optional<size_t> slow_owner;  // It reads the state at an eighth of the speed.
  bool repeats_itself = true;        // Otherwise each driver asks for something else.
  std::string user = "analyst";
  std::optional<Epoch> snapshot;
  Duration driver_time{};  // In each turn.
  JobId id;
  uint64_t drivers = 0;
  uint64_t gathers = 0;  // Begun.
  Duration took{};

 private:
  struct Said {
    std::optional<RowRun> run;
    uint64_t sum = 0;

    CW_FIELDS(run, sum)
  };

  static JobCluster::Options sized(JobCluster::Options options) {
    options.accounts = kRows / kPerAccount;
    options.jobs.least_piece_time = 1us;  // Or a new program would go to a few nodes.
    options.records_per_account = kPerAccount;
    options.ranges = 3 * static_cast<int64_t>(options.nodes);
    options.jobs.job_memory_bytes = std::min<uint64_t>(options.jobs.job_memory_bytes, 64 << 20);
    return options;
  }

  static StoreSettings with_small_blocks() {
    StoreSettings settings;
    settings.storage.block_records = 128;
    return settings;
  }

  static Schema schema() {
    return {.columns = {{"key"}, {"value"}, {"note", ColumnType::kBytes}}, .key = {0}};
  }

  static std::pair<int64_t, int64_t> next(std::pair<int64_t, int64_t> entry, int64_t turn) {
    return {(entry.first * 7919 + turn) % kRows, (entry.second * 31 + entry.first) % 1'000'003};
  }

  void install(size_t i) {
    FakeExecutor& executor = cluster.node(i).executor;
    executor.before_rounds = [=, this](JobLink& link) { return drive(i, link); };
    executor.instead = [=, this](PieceTask task) { return run_piece(i, std::move(task)); };
  }

  Task<PieceResult> run_piece(size_t node, PieceTask task) {
    const int64_t turn = decode<std::pair<int64_t, uint64_t>>(task.round->code.arguments).first;
    RecordBatch rows = RecordBatch::with_all_columns(schema());
    Said said;
    const auto source = jobs::open_views(task.views, {}, task.sides);
    const auto cursor = source->scan(task.piece.keys, task.round->code.columns);
    while (const ColumnBatch* batch = cursor->next()) {
      for (size_t row = 0; row < batch->size; ++row, ++rows.size) {
        const auto [a, b] = std::pair(batch->columns[0].field(ColumnType::kInt, row),
                                      batch->columns[1].field(ColumnType::kInt, row));
        std::pair entry(std::get<int64_t>(a), std::get<int64_t>(b));
        if (turn == 0) entry = {entry.first * kPerAccount + entry.second, 1};
        entry = next(entry, turn);
        rows.columns[0].append(entry.first);
        rows.columns[1].append(entry.second);
        // It makes the table large enough for every node to get some.
        rows.columns[2].append(std::string_view(fmt::format("{:80}", entry.first)));
        said.sum += entry.first * entry.second;
      }
    }
    PieceResult result{{.records = rows.size}};
    if (rows.size > 0) {
      said.run = result.runs.emplace_back(RunRows::of(schema(), rows)).describe(task.first_run);
    }
    result.partial.body = encode(said);
    const Duration time = time_per_row * rows.size * (turn > 0 && node == slow_owner ? 8 : 1);
    result.nanoseconds = time.count() / time_per_work;
    co_await cluster.machine(node).env().sleep(time);
    records_read_ += rows.size;
    co_return result;
  }

  Task<> drive(size_t node, JobLink& link) {
    // As a plan does, each request depends on how the round before it happened to be cut.
    uint64_t seen = repeats_itself ? 0 : drivers;
    ++drivers;
    ScratchId state;
    for (int64_t turn = 0; turn < turns; ++turn) {
      co_await cluster.machine(node).env().sleep(driver_time);
      const RoundResult result =
          co_await link.run_round({.code = {"turn", encode(std::pair(turn, seen)), {0, 1}},
                                   .keys = KeySet::all(),
                                   .merge = false,
                                   .source = {state}});
      seen = result.partials.size() + result.partials.front().records;
      // Small blocks, so that a share has many pieces and shards.
      GatherRequest request{.schema = schema(), .joined_bytes = 8192};
      uint64_t sum = 0;
      for (const PartialResult& partial : result.partials) {
        const Said said = decode<Said>(partial.body);
        if (said.run) request.runs.push_back(*said.run);
        sum += said.sum;
      }
      if (turn + 1 == turns) answer_ = sum;
      ++gathers;
      const ScratchId old = std::exchange(state, (co_await link.gather(std::move(request))).id);
      if (old) link.drop(old);
      link.drop_runs();
    }
  }

  Time began_;
  std::optional<JobReport> report_;
  uint64_t jobs_ = 0;
  uint64_t records_read_ = 0;
  uint64_t answer_ = 0;
};

}  // namespace chunkwise
