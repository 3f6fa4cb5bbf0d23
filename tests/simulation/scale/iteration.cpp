#include "simulation/scale/iteration.h"

#include <numeric>

#include "exchange/space.h"

namespace chunkwise::simulation {
namespace {

// Of a row, in the piece that writes it, and in sorting and reading it.
constexpr Duration kTimePerRow{50};

struct Said {
  std::optional<RowRun> run;
  uint64_t sum = 0;

  CW_FIELDS(run, sum)
};

Schema row_schema() {
  return {.columns = {{"key"}, {"position"}, {"value"}}, .key = {0, 1}};
}

Task<PieceResult> run_piece(World& world, Server& server, size_t rows_per_range, PieceTask task) {
  Said said;
  PieceResult result;
  if (task.round->code.program == "write") {
    const auto ranges = server.store.view().layout().ranges_in(world.table, task.piece.interval);
    RecordBatch rows = RecordBatch::with_all_columns(row_schema());
    for (; rows.size < rows_per_range * ranges.size(); ++rows.size) {
      const uint64_t value = world.random().next();
      rows.columns[0].append(static_cast<int64_t>(world.random().below(1 << 24)));
      rows.columns[1].append(static_cast<int64_t>(rows.size));
      rows.columns[2].append(static_cast<int64_t>(value));
      said.sum += value;
    }
    said.run = result.runs.emplace_back(RunRows::of(row_schema(), rows)).describe(task.first_run);
    result.partial.records = rows.size;
  } else {
    const auto source = jobs::open_views(task.views, {}, {});
    const auto cursor = source->scan(task.piece.keys, task.round->code.columns);
    while (const ColumnBatch* batch = cursor->next()) {
      const auto* values = static_cast<const uint64_t*>(batch->columns[2].values);
      said.sum = std::accumulate(values, values + batch->size, said.sum);
      result.partial.records += batch->size;
    }
  }
  result.partial.body = encode(said);
  co_await server.env.sleep(kTimePerRow * result.partial.records);
  co_return result;
}

Task<> take_turn(JobLink& link, Bytes arguments) {
  GatherRequest request{.schema = row_schema(), .position = 1};
  uint64_t missing = 0;
  int64_t position = 0;
  const RoundResult written = co_await link.run_round(
      {.code = {"write", std::move(arguments)}, .keys = KeySet::all(), .merge = false});
  for (const PartialResult& partial : written.partials) {
    const auto said = decode<Said>(partial.body);
    missing += said.sum;
    RowRun& run = request.runs.emplace_back(*said.run);
    run.first_position = std::exchange(position, position + static_cast<int64_t>(run.rows));
  }
  const ScratchId table = (co_await link.space().gather(std::move(request))).id;
  const RoundResult read = co_await link.run_round(
      {.code = {"read", "", {2}}, .keys = KeySet::all(), .merge = false, .source = {table}});
  for (const PartialResult& partial : read.partials) {
    missing -= decode<Said>(partial.body).sum;
  }
  if (missing != 0) throw Error(ErrorCode::kInternal, "other rows were read than were written");
  link.space().drop(table);
  link.space().drop_runs();
}

}  // namespace

Duration Iteration::run(World& world) const {
  for (Machine& machine : world.machines) {
    Server& server = machine.server();
    server.executor.slot_count = 1;
    server.executor.instead = [this, &world, &server](PieceTask task) {
      return run_piece(world, server, rows_per_range, std::move(task));
    };
  }
  Machine& machine = world.machines[world.machines.size() / 2];
  Server& server = machine.server();
  server.executor.before_rounds = [&](JobLink& link) -> Task<> {
    for (int turn = 0; turn < turns; ++turn) {
      Bytes arguments(broadcast_bytes, '\0');
      std::ranges::generate(arguments, [&] { return static_cast<char>(world.random().below(8)); });
      co_await take_turn(link, std::move(arguments));
    }
  };
  const Time began = world.simulator.now();
  const JobReport report = world.simulator.run_on(machine.node, [&]() -> Task<JobReport> {
    const ReadPoint point =
        co_await server.jobs.open(std::string(World::kTable), {.timeout = 1min});
    co_return co_await server.jobs.run(point, "analyst", FakeExecutor::job_of({}));
  });
  server.executor.before_rounds = nullptr;
  for (Machine& each : world.machines) {
    each.server().executor.instead = nullptr;
  }
  if (const auto& failure = report.outcome.failure) throw Violation("{}", failure->message);
  return world.simulator.now() - began;
}

}  // namespace chunkwise::simulation
