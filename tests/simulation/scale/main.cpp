// The real store on thousands of simulated nodes, with the default settings. It counts what each
// role sends at rest, for jobs, for writes and after failures, and checks every job's answer.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/probe.h"
#include "simulation/scale/meter.h"
#include "simulation/scale/traffic.h"

namespace chunkwise::simulation {
namespace {

constexpr int64_t kKeysPerRange = 100 * World::kSerials;
constexpr Duration kBetweenStarts = 1ms;
// Ballast is one long note a record, which takes next to no memory once it is compressed.
constexpr size_t kBallastBytes = 256 << 10;
constexpr int64_t kBallastRecords = 8;
constexpr int64_t kPageRanges = 16;

struct Options {
  size_t nodes = 0;
  double ranges_per_node = 1;
  Traffic::Rates rates{.batches = 200, .jobs = 10};
  bool grow = false;
  bool by_method = false;
};

class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options), world_(1, {.nodes = options.nodes, .domains = 4, .slow_nodes = 0}) {}

  void run() {
    meter_.measure("forming", [&] { add_machines(options_.nodes); });
    create_table();
    world_.simulator.run_for(3s);
    meter_.measure("at rest", [&] { world_.simulator.run_for(2s); });
    measure_traffic("jobs", {.jobs = options_.rates.jobs}, 3s);
    measure_traffic("writes", {.batches = options_.rates.batches}, 2s);
    const Traffic::Rates light{options_.rates.batches / 10, options_.rates.jobs / 5};
    const Layout& layout = world_.leader()->store.leader_layout();
    measure_loss("a relay", layout.node(layout.cells().begin()->second.back())->address, light);
    measure_loss("the leader", world_.leader()->env.address(), light);
    if (options_.grow) grow(light);
    world_.model.check();
    fmt::print("all {} jobs were exact\n", world_.model.readings());
  }

 private:
  void add_machines(size_t count) {
    for (size_t added = 0; added < count; ++added) {
      world_.add_machine();
      world_.simulator.run_for(kBetweenStarts);
    }
    world_.await(
        "every node has joined",
        [&] {
          return std::ranges::all_of(world_.machines, [&](const Machine& machine) {
            return !machine.node.running() ||
                   machine.server().store.view().layout().nodes().size() == world_.machines.size();
          });
        },
        2min);
  }

  void create_table() {
    world_.await(
        "the log has five voters",
        [&] { return world_.log_is_sound() && world_.log_has_recovered(); }, 1min);
    std::vector<Key> cuts;
    for (int64_t range = 1; range < ranges_; ++range) {
      cuts.push_back(world_.key(range * kKeysPerRange));
    }
    const auto create = [&](Server& server, Time deadline) {
      return server.store.client().create_table(std::string(World::kTable), world_.schema, deadline,
                                                cuts);
    };
    world_.table = world_.simulator.run(world_.call(world_.machines[0], 30s, create)).id;
  }

  void measure_traffic(std::string_view name, Traffic::Rates rates, Duration length) {
    Duration longest{};
    meter_.measure(name, [&] { longest = traffic_.run(rates, length); });
    fmt::print("  {:g} batches and {:g} jobs a second; the longest wait was {:.0f} ms\n",
               rates.batches, rates.jobs, 1e3 * to_seconds(longest));
  }

  void measure_loss(std::string_view role, const Address& address, Traffic::Rates rates) {
    SimNode& node = world_.simulator.node(address);
    node.kill();
    measure_traffic(fmt::format("{} is killed", role), rates, 4s);
    node.start();
    world_.simulator.run_for(3s);
  }

  // A second table gives every node enough bytes to be worth moving.
  void add_ballast() {
    std::vector<Key> cuts;
    const auto ranges = static_cast<int64_t>(4 * options_.nodes);
    for (int64_t range = 1; range < ranges; ++range) {
      cuts.push_back(world_.key(range * World::kSerials));
    }
    const auto load = [&](Server& server, Time deadline) -> Task<> {
      const TableInfo table =
          co_await server.store.client().create_table("ballast", world_.schema, deadline, cuts);
      ballast_ = table.id;
      for (int64_t range = 0; range < ranges; range += kPageRanges) {
        co_await server.store.stage_load({1}, table.id, range / kPageRanges,
                                         ballast_of(range, std::min(range + kPageRanges, ranges)),
                                         deadline);
      }
      co_await server.store.commit_load({1}, (ranges - 1) / kPageRanges + 1, deadline);
    };
    world_.simulator.run(world_.call(world_.machines[options_.nodes / 2], 5min, load));
  }

  RecordBatch ballast_of(int64_t first_range, int64_t end_range) const {
    const std::string note(kBallastBytes, 'x');
    RecordBatch records = RecordBatch::with_all_columns(world_.schema);
    for (int64_t range = first_range; range < end_range; ++range) {
      for (int64_t serial = 0; serial < kBallastRecords; ++serial, ++records.size) {
        records.columns[0].append(range);
        records.columns[1].append(serial);
        records.columns[2].append(serial);
        records.columns[3].append(std::string_view(note));
      }
    }
    return records;
  }

  void grow(Traffic::Rates rates) {
    add_ballast();
    meter_.measure("a quarter more join", [&] { add_machines(options_.nodes / 4); });
    for (int stretch = 1; stretch <= 5; ++stretch) {
      measure_traffic(fmt::format("rebalancing {}", stretch), {rates.batches / 4, 0.5}, 8s);
      print_spread();
    }
  }

  void print_spread() {
    const Layout& layout = world_.leader()->store.leader_layout();
    std::map<size_t, size_t> nodes;
    for (const auto& [id, node] : layout.nodes()) {
      ++nodes[std::ranges::count(layout.ranges_on(id), ballast_, &Range::table)];
    }
    fmt::print("  nodes by ranges held: {}\n", nodes);
  }

  Options options_;
  World world_;
  int64_t ranges_ = std::llround(options_.ranges_per_node * static_cast<double>(options_.nodes));
  Meter meter_{world_, options_.by_method};
  Traffic traffic_{world_, ranges_* kKeysPerRange};
  TableId ballast_;
};

}  // namespace
}  // namespace chunkwise::simulation

int main(int argc, char** argv) {
  chunkwise::simulation::Options options;
  CLI::App app("Counts each role's messages in a large simulated cluster.");
  app.add_option("nodes", options.nodes)->required()->check(CLI::Range(16, 100'000));
  app.add_option("--ranges-per-node", options.ranges_per_node)->check(CLI::Range(0.1, 100.0));
  app.add_option("--batches", options.rates.batches, "Writes of 50 records, a second");
  app.add_option("--jobs", options.rates.jobs, "Scans of the whole table, a second");
  app.add_flag("--grow", options.grow, "Then add a quarter more nodes, and watch data move");
  app.add_flag("--by-method", options.by_method, "Say which messages they are");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);
  try {
    chunkwise::simulation::Trial(options).run();
  } catch (const std::exception& error) {
    fmt::print("FAILED: {}\n", error.what());
    return 1;
  }
  for (const auto& [name, hits] : chunkwise::probe_counts()) {
    if (options.by_method) fmt::print("{:>12} {}\n", hits, name);
  }
  return 0;
}
