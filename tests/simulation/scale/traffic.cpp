#include "simulation/scale/traffic.h"

#include <cmath>

#include "simulation/world/clients.h"

namespace chunkwise::simulation {
namespace {

constexpr size_t kBatchRecords = 50;
// Every job lists all that these wrote.
constexpr double kCheckedBatches = 5;
constexpr double kBatchesOfWriter = 10;  // A second.
constexpr Duration kLongestSilence = 850ms;
constexpr Duration kLongestWait = 60s;

Rows rows_of(const JobOutcome& outcome) {
  if (outcome.failure) throw Error(outcome.failure->code, "{}", outcome.failure->message);
  return parse_rows(FakeExecutor::text_of(decode<std::vector<RoundResult>>(outcome.value)[0]));
}

}  // namespace

Traffic::Waits Traffic::run(Rates rates, Duration length) {
  started_ = world_.simulator.now();
  rates_ = rates;
  const double checked = std::min(rates.batches, kCheckedBatches);
  const Time end = world_.simulator.now() + length;
  world_.simulator.run([&]() -> Task<> {
    requests_.spawn(arrive(checked, end, &Traffic::write));
    const double rate = rates.batches - checked;
    const auto writers = static_cast<int>(std::ceil(rate / kBatchesOfWriter));
    for (int writer = 0; writer < writers; ++writer) {
      requests_.spawn(
          write_ballast(started_ + from_seconds(writer / rate), from_seconds(writers / rate), end));
    }
    for (size_t slot = 0; slot < rates.in_flight; ++slot) {
      requests_.spawn(run_jobs(end));
    }
    requests_.spawn(arrive(rates.jobs, end, &Traffic::run_job));
    co_await world_.env().sleep(length);
    co_await requests_.join();
  });
  return std::exchange(waits_, {});
}

Task<> Traffic::arrive(double rate, Time end, Task<> (Traffic::*request)()) {
  while (rate > 0) {
    const double gap = -std::log(1 - world_.random().fraction()) / rate;
    const Time due = world_.env().now() + std::chrono::duration_cast<Duration>(gap * 1s);
    if (due >= end) break;
    co_await world_.env().sleep_until(due);
    requests_.spawn((this->*request)());
  }
}

// Clients are not told of spared nodes.
Machine& Traffic::pick_machine() {
  while (true) {
    Machine& machine = world_.machines[world_.random().below(world_.machines.size())];
    if (!machine.node.running()) return machine;
    const ClusterView& view = machine.server().store.view();
    if (!view.self() || !view.is_spared(*view.layout().node(view.self()))) return machine;
  }
}

Task<> Traffic::until_silent(const Machine& machine) {
  do {
    co_await world_.env().sleep(kLongestSilence);
  } while (machine.node.running() && !machine.paused);
}

template <class Request>
auto Traffic::insist(Request request, std::vector<Wait>& waits, Time began)
    -> Task<typename std::invoke_result_t<Request, Server&, Time>::Value> {
  for (Duration patience = first_patience_;;) {
    const Time sent = world_.env().now();
    Machine& machine = pick_machine();
    using T = typename std::invoke_result_t<Request, Server&, Time>::Value;
    Completions<T> race;
    race.add(world_.call(machine, patience, request));
    race.add([&]() -> Task<T> {
      co_await until_silent(machine);
      throw Error(ErrorCode::kTimeout, "{} is silent", machine.node.address());
    });
    Result<T> answer = (co_await race.next()).result;
    const Duration wait = world_.env().now() - began;
    if (answer) {
      waits.push_back({wait, began - started_});
      co_return answer.take();
    }
    if (wait > kLongestWait) throw Violation("no answer: {}", answer.error().what());
    if (world_.env().now() - sent > patience / 2) patience *= 2;
  }
}

Task<> Traffic::write() {
  Batch& batch = world_.model.add_batch();
  while (batch.operations.size() < kBatchRecords) {
    const auto key = static_cast<int64_t>(world_.random().below(keys_));
    if (used_keys_.insert(key).second) batch.operations[key] = world_.model.fresh_value();
  }
  const Epoch floor = world_.model.newest();
  const WriteRequest request{
      world_.table, {WriterId{++writers_}, 1, floor}, world_.write_batch(batch)};
  const Epoch epoch = co_await insist(
      [request](Server& server, Time deadline) { return server.store.write(request, deadline); },
      waits_.writes, world_.env().now());
  world_.model.acknowledge(batch, epoch, floor);
}

Task<> Traffic::write_ballast(Time first, Duration gap, Time end) {
  for (Time due = first; due < end; due += gap) {
    co_await world_.env().sleep_until(due);
    const bool is_update = rates_.updates > 0 && world_.random().chance(rates_.updates);
    const WriteRequest request{
        ballast_.table(),
        {WriterId{++writers_}, 1, world_.model.newest()},
        ballast_.scattered_batch(rates_.batch_records, rates_.batch_bytes,
                                 is_update ? WriteKind::kUpdate : WriteKind::kPut)};
    co_await insist(
        [request](Server& server, Time deadline) { return server.store.write(request, deadline); },
        is_update ? waits_.updates : waits_.writes, due);
  }
}

Task<> Traffic::run_jobs(Time end) {
  while (world_.env().now() < end) {
    co_await run_job();
  }
}

Task<> Traffic::run_job() {
  const Epoch floor = world_.model.newest();
  const RoundRequest round{{.program = "list", .columns = {0, 1, 2}}, KeySet(KeyInterval{})};
  const Reading reading = co_await insist(
      [round](Server& server, Time deadline) -> Task<Reading> {
        const ReadPoint point = co_await server.jobs.open(
            std::string(World::kTable),
            {.timeout = 30s, .start_timeout = deadline - server.env.now()});
        const JobReport report =
            co_await server.jobs.run(point, "analyst", FakeExecutor::job_of({round}));
        co_return Reading{.source = "a job on " + server.env.address(),
                          .snapshot = point.snapshot.epoch,
                          .rows = rows_of(report.outcome)};
      },
      waits_.jobs, world_.env().now());
  world_.model.note_snapshot(reading.snapshot, floor);
  world_.model.add_reading(reading);
}

}  // namespace chunkwise::simulation
