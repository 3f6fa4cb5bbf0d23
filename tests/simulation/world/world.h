// A simulated cluster: every node runs the real store, balancer and job service, with a fake in
// place of the sandboxed processes.
#pragma once

#include "balance/balancer.h"
#include "jobs/fake_executor.h"
#include "jobs/job_service.h"
#include "simulation/world/model.h"
#include "simulation/world/scenario.h"

namespace chunkwise::simulation {

struct Server {
  Server(Env& env, const Scenario& scenario, const StoreSettings& settings,
         std::vector<Address> seeds, bool found)
      : env(env),
        store(env, std::move(seeds), settings, found),
        balancer(env, store, scenario.balance),
        executor(env),
        jobs(env, store, executor, scenario.jobs) {
    // Slow pieces are hedged, so that two results arrive for the same keys.
    if (env.random().chance(scenario.slow_nodes)) {
      executor.time_per_record = env.random().between(0ms, 5ms);
    }
  }

  Env& env;
  StoreNode store;
  Balancer balancer;
  FakeExecutor executor;
  JobService jobs;
  TaskGroup janitor;
};

struct Machine {
  SimNode& node;
  bool paused = false;
  bool destroyed = false;  // It never runs again.
  bool drained = false;
  std::vector<DiskCopy> past;  // Its disk at earlier moments, from the founding on.

  bool in_service() const { return !destroyed && !drained; }
  Server& server() const { return node.program<Server>(); }
};

class World {
 public:
  static constexpr std::string_view kTable = "records";

  explicit World(uint64_t seed) : World(seed, Scenario::draw(seed)) {}
  World(uint64_t seed, Scenario given);

  // Starts the nodes, waits for the log's full membership and creates the table.
  void start();
  Machine& add_machine();
  TableId create_table(std::string_view name, const std::vector<int64_t>& cuts);
  // From now on the first node does not create a cluster when it starts.
  void note_founded() { founded_ = true; }

  Env& env() { return simulator.env(); }
  Random& random() { return simulator.random(); }
  // Null if there is none that is running and not paused.
  Server* leader();
  size_t in_service() const { return std::ranges::count_if(machines, &Machine::in_service); }
  // Whether the log has a leader, and all its members are running and trust their disks.
  bool log_is_sound();
  // What `chunkwise status` would say. False if there is no answer.
  Task<bool> counts_none_short();
  bool is_sound(const LogSeatStatus& seat);
  // It has all its seats and is as sound as it can be: a destroyed member may keep its seat only if
  // no node is free to take it.
  bool log_has_recovered();
  // Throws Violation, saying `what` did not happen.
  void await(std::string_view what, const std::function<bool()>& condition, Duration limit);
  std::string describe();

  // Runs `request` on a node, as a client's connection would. It fails with kUnreachable if the
  // node dies, and with kTimeout if there is no answer soon after `timeout`; it may then run on.
  template <class Request, class T = typename std::invoke_result_t<Request, Server&, Time>::Value>
  Task<T> call(Machine& machine, Duration timeout, Request request) {
    if (!machine.node.running()) throw Error(ErrorCode::kUnreachable, "connection refused");
    Promise<T> answer;
    Future<T> answered = answer.future();
    simulator.spawn_on(
        machine.node, [&machine, timeout, request, answer = std::move(answer)]() mutable -> Task<> {
          Server& server = machine.server();
          answer.resolve(co_await attempt(request(server, server.env.now() + timeout)));
        });
    co_return co_await with_timeout(timeout + 1s, answered);
  }

  // The table is (account, serial, value, note), and a model key is account * kSerials + serial.
  static constexpr int64_t kSerials = 1000;
  static constexpr int64_t kKeys = 16 * kSerials;
  // A column that may be added during the run. It repeats the value.
  static inline const Column kTwin{"twin", ColumnType::kInt, true};
  Key key(int64_t number) const;
  KeyInterval interval(int64_t begin, int64_t end) const { return {key(begin), key(end)}; }
  WriteBatch write_batch(const Batch& batch) const;

  const Scenario scenario;
  const Schema schema;
  Model model;
  TableId table;
  Epoch table_created;
  size_t hidings = 0;                     // How often every node has started without its segments.
  size_t hidings_ended = 0;               // How often they have come back.
  std::function<void(Server&)> on_start;  // Of any node's process.
  std::deque<Machine> machines;
  Simulator simulator;

 private:
  Task<> record_founding();

  bool founded_ = false;
};

}  // namespace chunkwise::simulation
