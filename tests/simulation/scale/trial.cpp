#include "simulation/scale/trial.h"

#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/probe.h"

namespace chunkwise::simulation {
namespace {

constexpr int64_t kKeysPerRange = 100 * World::kSerials;
constexpr Duration kBeforeFault = 500ms;

// The costs of a one-core virtual machine whose traffic goes through a tunnel on that core.
NetworkCosts costs_at(double slowness) {
  const auto scaled = [&](Duration cost) {
    return std::chrono::duration_cast<Duration>(cost * slowness);
  };
  return {.message = scaled(320us), .megabyte = scaled(15ms), .connection = scaled(4ms)};
}

StoreSettings with_pool(StoreSettings settings, LayoutPool* pool) {
  settings.cluster.layout_pool = pool;
  return settings;
}

// Returns the longest, in seconds.
double print_waits(std::string_view what, std::vector<Traffic::Wait> waits) {
  if (waits.empty()) return 0;
  std::ranges::sort(waits, {}, &Traffic::Wait::length);
  const auto ms = [&](size_t percent) {
    return 1e3 * to_seconds(waits[(waits.size() - 1) * percent / 100].length);
  };
  fmt::print("  {} {} waited: p50 {:.0f}, p99 {:.0f}, longest {:.0f} ms, from {:.1f} s\n",
             waits.size(), what, ms(50), ms(99), ms(100), to_seconds(waits.back().begun));
  std::fflush(stdout);
  return to_seconds(waits.back().length);
}

}  // namespace

const std::map<std::string, Trial::Phase>& Trial::phases() {
  static const std::map<std::string, Phase> kPhases{
      {"apart", nullptr},
      {"load", &Trial::load},
      {"rest", &Trial::rest},
      {"warm-up", &Trial::warm_up},
      {"empty-jobs", &Trial::run_empty_jobs},
      {"jobs", &Trial::run_jobs},
      {"writes", &Trial::write},
      {"both", &Trial::run_both},
      {"burst", &Trial::burst},
      {"kill-leader", &Trial::kill_leader},
      {"kill-relay", &Trial::kill_relay},
      {"pause-relay", &Trial::pause_relay},
      {"slow-leader", &Trial::slow_leader},
      {"slow-leader-link", &Trial::slow_leader_link},
      {"slow-leader-disk", &Trial::slow_leader_disk},
      {"slow-follower-link", &Trial::slow_follower_link},
      {"slow-relay", &Trial::slow_relay},
      {"slow-relay-link", &Trial::slow_relay_link},
      {"slow-relays", &Trial::slow_relays},
      {"slow-node-link", &Trial::slow_node_link},
      {"slow-cell", &Trial::slow_cell},

      {"lose-node", &Trial::lose_data_node},
      {"kill-domain", &Trial::kill_domain},
      {"lose-zone", &Trial::lose_zone},
      {"double", &Trial::double_up},
      {"restart", &Trial::restart_all},
      {"grow", &Trial::grow}};
  return kPhases;
}

Trial::Trial(const TrialOptions& options)
    : options_(options),
      world_(options.seed,
             {.nodes = options.nodes,
              .domains = options.domains,
              .seeds = options.seeds,
              .slow_nodes = 0,
              .store = with_pool(options.store, options.shares_layouts ? &layouts_ : nullptr),
              .balance = options.balance}),
      traffic_(world_, ballast_, static_cast<int64_t>(options.nodes) * kKeysPerRange,
               std::chrono::duration_cast<Duration>(options.patience * 1s)) {
  world_.simulator.network_costs() = costs_at(options.slowness);
  if (options.is_warm) world_.simulator.network_costs().connection = {};
  world_.on_start = [this](Server& server) { give_core(server); };
}

void Trial::give_core(Server& server) {
  const double drawn = std::pow(options_.unevenness, world_.random().fraction() - 0.5);
  const double& slowness = slowness_.try_emplace(server.env.address(), drawn).first->second;
  auto core = std::make_shared<Core>(world_.simulator.node(server.env.address()), slowness);
  if (options_.job_ms == 0) return;
  const double range_seconds = options_.job_ms / 1e3 * static_cast<double>(options_.nodes) /
                               static_cast<double>(scanned_ranges_);
  server.executor.slot_count = 1;
  server.executor.time_per_record = {};
  server.executor.before_result = [this, &server, core, range_seconds](const Piece& piece) {
    const auto ranges = server.store.view().layout().ranges_in(world_.table, piece.interval);
    const auto read = std::ranges::count_if(ranges, [&](const Range* range) {
      return !are_jobs_empty_ && piece.keys.overlaps(range->keys);
    });
    return core->run(server.env, from_seconds(range_seconds * static_cast<double>(read)));
  };
}

void Trial::run(const std::vector<std::string>& names) {
  layouts_.skips_changes = true;
  measure("all join", [&] { add_machines(options_.nodes); });
  world_.note_founded();
  measure("tables are made", [&] {
    world_.await(
        "the log has five voters",
        [&] { return world_.log_is_sound() && world_.log_has_recovered(); }, 1min);
    world_.simulator.run_for(3s);
    std::vector<int64_t> cuts;
    for (size_t range = 1; range < scanned_ranges_; ++range) {
      cuts.push_back(static_cast<int64_t>(range * options_.nodes) * kKeysPerRange /
                     static_cast<int64_t>(scanned_ranges_));
    }
    world_.table = world_.create_table(World::kTable, cuts);
    ballast_.create();
    await_all_up();
  });
  layouts_.skips_changes = false;
  for (auto name = names.begin(); name != names.end(); ++name) {
    if (*name == "apart") return run_apart({name + 1, names.end()});
    (this->*phases().at(*name))();
  }
  check_answers();
}

// Each in a process of its own, which shares this one's memory, and prints to a file PHASE.txt.
void Trial::run_apart(std::span<const std::string> names) {
  // Their deltas are in shared memory, where the processes would overwrite each other's.
  if (world_.model.readings() > 0) throw Violation("no job may run before 'apart'");
  size_t running = 0;
  size_t failed = 0;
  const auto wait_for_one = [&] {
    int status = 0;
    if (wait(&status) < 0 || status != 0) ++failed;
    --running;
  };
  for (const std::string& name : names) {
    if (running == options_.at_once) wait_for_one();
    std::fflush(stdout);
    const pid_t child = fork();
    if (child < 0) throw Violation("no process could be started for {}", name);
    ++running;
    if (child > 0) continue;
    if (std::freopen((name + ".txt").c_str(), "w", stdout) == nullptr)
      throw Violation("{}.txt cannot be written", name);
    if (const Phase phase = phases().at(name)) (this->*phase)();
    return check_answers();
  }
  while (running > 0) {
    wait_for_one();
  }
  if (failed > 0) throw Violation("{} of the phases failed; see their files", failed);
}

void Trial::check_answers() {
  world_.model.check();
  fmt::print("all {} jobs were exact\n", world_.model.readings());
  std::fflush(stdout);
}

void Trial::load() {
  measure("all stage a load", [&] {
    ballast_.load(options_.range_bytes);
    await_all_up();
  });
}

void Trial::rest() {
  world_.simulator.run_for(3s);
  measure("at rest", [&] { world_.simulator.run_for(2s); });
}

// Long enough for nearly all nodes to have written, and to have connected to the log.
void Trial::warm_up() {
  const double batches = static_cast<double>(options_.nodes) / 10;
  measure_traffic("warming up", {.batches = batches, .jobs = 2, .batch_records = 16}, 60s);
}

void Trial::run_empty_jobs() {
  Traffic::Rates rates = options_.rates;
  rates.in_flight = 0;
  rates.jobs = std::max(rates.jobs, 10.0);
  are_jobs_empty_ = true;
  measure_traffic("empty jobs and writes", rates, stretched(4s));
  are_jobs_empty_ = false;
}

void Trial::run_jobs() {
  measure_traffic("jobs", {.jobs = options_.rates.jobs, .in_flight = options_.rates.in_flight},
                  stretched(3s));
}

void Trial::write() {
  Traffic::Rates rates = options_.rates;
  rates.jobs = 0;
  rates.in_flight = 0;
  measure_traffic("writes", rates, stretched(3s));
}

void Trial::run_both() {
  measure_traffic("jobs and writes", options_.rates, stretched(4s));
}

void Trial::burst() {
  Traffic::Rates rates = options_.rates;
  rates.batches *= options_.burst;
  measure_traffic(fmt::format("{} times the writes", options_.burst), rates, 4s);
  measure_traffic("after the burst", options_.rates, 5s);
}

void Trial::kill_leader() {
  layout();
  measure_fault("the leader is killed", {world_.leader()->env.address()}, false, stretched(3s),
                stretched(2s));
}

void Trial::kill_relay() {
  measure_fault("a relay is killed", {some_cell().back()}, false, stretched(4s), stretched(3s));
}

void Trial::pause_relay() {
  measure_fault("a relay is paused", {some_cell().back()}, true, stretched(5s), stretched(3s));
}

void Trial::lose_data_node() {
  const std::vector<Address> cell = some_cell();
  measure_fault("a node is lost", {cell[cell.size() / 2]}, false, 25s, 3s);
}

void Trial::kill_domain() {
  measure_fault("a domain is killed", some_domain(), false, 25s, 3s);
}

void Trial::lose_zone() {
  const uint64_t moves = probe_counter("balance.swap");
  const uint64_t copies = probe_counter("cluster.replica_copied");
  const Time back = world_.simulator.now() + kBeforeFault + from_seconds(options_.seconds);
  measure_fault("a zone is lost", some_domain(), false, from_seconds(options_.seconds),
                stretched(10s));
  world_.await(
      "no range is short", [&] { return world_.simulator.run(world_.counts_none_short()); },
      from_seconds(options_.longest_phase));
  fmt::print("  all ranges were whole {:.0f} s after it came back; {} moves, {} copies\n",
             to_seconds(world_.simulator.now() - back), probe_counter("balance.swap") - moves,
             probe_counter("cluster.replica_copied") - copies);
}

void Trial::restart_all() {
  for (const Machine& machine : world_.machines) {
    machine.node.reboot();
  }
  measure("all restart", [&] {
    for (const Machine& machine : world_.machines) {
      machine.node.start();
      world_.simulator.run_for(Duration(1s) / options_.starts);
    }
    await_all_up();
  });
}

void Trial::grow() {
  measure("a quarter more join", [&] { add_machines(options_.nodes / 4); });
  for (int stretch = 1; stretch <= 5; ++stretch) {
    measure_traffic(fmt::format("rebalancing {}", stretch), {5, 0.5}, 8s);
    print_spread();
  }
}

void Trial::double_up() {
  const NodeId last_old = layout().nodes().rbegin()->first;
  const Time began = world_.simulator.now();
  measure("as many again join", [&] { add_machines(options_.nodes); });
  constexpr int kStretches = 4;
  for (int stretch = 1; stretch <= kStretches; ++stretch) {
    measure_traffic(fmt::format("spreading {}", stretch), options_.rates,
                    from_seconds(options_.seconds / kStretches));
    size_t moved = 0;
    for (const auto& [id, node] : layout().nodes()) {
      if (id > last_old) moved += layout().count_on(id);
    }
    fmt::print("  after {:.0f} s the new nodes have {} of {} copies\n",
               to_seconds(world_.simulator.now() - began), moved,
               kCopies * layout().ranges().size());
  }
}

void Trial::add_machines(size_t count) {
  for (size_t added = 0; added < count; ++added) {
    world_.add_machine();
    world_.simulator.run_for(Duration(1s) / options_.starts);
  }
  await_all_up();
}

// Every node has joined, and the leader hears that it has all its ranges as of one of its epochs.
void Trial::await_all_up() {
  std::optional<Epoch> wanted;
  const auto all_up = [&] {
    Server* leader = world_.leader();
    if (leader == nullptr) return false;
    const auto& nodes = leader->store.leader_layout().nodes();
    const bool all_joined = std::ranges::all_of(world_.machines, [](const Machine& machine) {
      return static_cast<bool>(machine.server().store.view().self());
    });
    if (!all_joined) return false;
    if (!wanted) wanted = leader->store.member().applied().epoch;
    return std::ranges::all_of(nodes, [&](const auto& node) {
      const NodeReport* report = leader->store.census().report(node.second);
      return report != nullptr && report->has_all && report->epoch >= *wanted;
    });
  };
  world_.await("every node is up", all_up,
               std::chrono::duration_cast<Duration>(options_.longest_phase * 1s));
}

void Trial::measure(std::string_view name, const std::function<void()>& phase) {
  const Time began = world_.simulator.now();
  meter_.measure(name, phase);
  const double seconds = to_seconds(world_.simulator.now() - began);
  if (seconds > options_.longest_phase) throw Violation("'{}' took {:.1f} s", name, seconds);
}

void Trial::measure_traffic(std::string_view name, Traffic::Rates rates, Duration length) {
  Traffic::Waits waits;
  meter_.measure(name, [&] { waits = traffic_.run(rates, length); });
  const double write = print_waits("writes", waits.writes);
  const double update = print_waits("updates", waits.updates);
  const double longest = std::max({write, update, print_waits("jobs", waits.jobs)});
  if (longest > options_.longest_wait) throw Violation("a request waited {:.2f} s", longest);
}

void Trial::measure_fault(std::string_view name, const std::vector<Address>& victims, bool pause,
                          Duration down, Duration after) {
  const auto set_down = [&](bool is_down) {
    for (Machine& machine : world_.machines) {
      if (std::ranges::count(victims, machine.node.address()) == 0) continue;
      machine.paused = pause && is_down;
      if (pause) {
        is_down ? machine.node.pause() : machine.node.resume();
      } else {
        is_down ? machine.node.kill() : machine.node.start();
      }
    }
  };
  world_.simulator.spawn_on(world_.simulator.node("test"), [&]() -> Task<> {
    co_await world_.env().sleep(kBeforeFault);
    set_down(true);
    co_await world_.env().sleep(down);
    set_down(false);
  });
  measure_traffic(name, options_.rates, kBeforeFault + down + after);
  await_all_up();
}

const Layout& Trial::layout() {
  world_.await("the log has a leader", [&] { return world_.leader() != nullptr; }, 1min);
  return world_.leader()->store.leader_layout();
}

// Its nodes that hold data, from the oldest to its relay.
std::vector<Address> Trial::some_cell() {
  const auto& [cell, nodes] = *layout().cells().begin();
  const NodeId relay = world_.leader()->store.view().relays_of(cell).front();
  std::vector<Address> addresses;
  for (const NodeId id : nodes) {
    const NodeInfo& node = *layout().node(id);
    if (id <= relay && !node.dedicated) addresses.push_back(node.address);
  }
  return addresses;
}

std::vector<Address> Trial::some_domain() {
  std::vector<Address> addresses;
  for (const auto& [id, node] : layout().nodes()) {
    if (node.domain == "rack1") addresses.push_back(node.address);
  }
  return addresses;
}

void Trial::print_spread() {
  std::map<size_t, size_t> nodes;
  for (const auto& [id, node] : layout().nodes()) {
    ++nodes[std::ranges::count(layout().ranges_on(id), ballast_.table(), &Range::table)];
  }
  fmt::print("  nodes by ranges held: {}\n", nodes);
}

}  // namespace chunkwise::simulation
