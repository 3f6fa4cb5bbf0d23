#include "simulation/world/world.h"

#include <fmt/ranges.h>

#include "ingest/copy_counter.h"

namespace chunkwise::simulation {
namespace {

Address address_of(size_t index) {
  return fmt::format("n{}", index + 1);
}

// Five if there are the nodes, unless one of three domains would then have a majority.
size_t seats_due(Simulator& simulator, const Layout& layout) {
  std::map<std::string, size_t> in_domain;
  size_t staying = 0;
  size_t running = 0;
  size_t spread_seats = 0;
  for (const auto& [id, node] : layout.nodes()) {
    if (node.draining) continue;
    ++staying;
    if (!simulator.node(node.address).running()) continue;
    ++running;
    if (++in_domain[node.domain] <= 2) ++spread_seats;
  }
  return (in_domain.size() >= 3 && running >= 5 ? spread_seats : staying) >= 5 ? 5 : 3;
}

}  // namespace

World::World(uint64_t seed, Scenario given)
    : scenario(std::move(given)),
      schema(Schema::make({{"account"}, {"serial"}, {"value"}, {"note", ColumnType::kStr, true}},
                          {"account", "serial"})),
      simulator(seed) {}

void World::start() {
  while (machines.size() < scenario.nodes) {
    add_machine();
  }
  TaskGroup recorder;
  recorder.spawn(record_founding());
  await(
      "the cluster forms",
      [&] {
        return log_is_sound() && leader()->store.view().layout().nodes().size() == scenario.nodes &&
               leader()->store.member().voters().size() ==
                   seats_due(simulator, leader()->store.leader_layout());
      },
      30s);
  note_founded();
  recorder.cancel();

  std::vector<int64_t> cuts(random().below(4));
  std::ranges::generate(cuts, [&] { return static_cast<int64_t>(random().below(kKeys)); });
  table = create_table(kTable, cuts);
  const Layout& layout = machines[0].server().store.view().layout();
  await("the table shows", [&] { return layout.table(table) != nullptr; }, 30s);
  table_created = layout.table(table)->created;
}

// Whenever a node's idea of the voters has changed.
Task<> World::record_founding() {
  std::map<Address, std::vector<Address>> known;
  while (true) {
    co_await env().sleep(2ms);
    for (Machine& machine : machines) {
      if (!machine.node.running()) continue;
      const LogMember& member = machine.server().store.member();
      if (member.status().standing != Standing::kSound) continue;
      if (std::exchange(known[machine.node.address()], member.voters()) != member.voters()) {
        machine.past.push_back(machine.node.copy_disk());
      }
    }
  }
}

TableId World::create_table(std::string_view name, const std::vector<int64_t>& cuts) {
  std::vector<Key> keys(cuts.size());
  std::ranges::transform(cuts, keys.begin(), [&](int64_t cut) { return key(cut); });
  const auto create = [&](Server& server, Time deadline) {
    return server.store.client().create_table(std::string(name), schema, deadline, keys);
  };
  return simulator.run(call(machines[0], 10s, create)).id;
}

Machine& World::add_machine() {
  const size_t index = machines.size();
  StoreSettings settings = scenario.store;
  if (scenario.domains > 0) {
    settings.cluster.failure_domain =
        fmt::format("rack{}", index / scenario.rack_run % scenario.domains);
  }
  SimNode& node = simulator.add_node(address_of(index), [this, index, settings](Env& env) {
    std::vector<Address> seeds;
    const size_t known = std::min(std::max(machines.size(), scenario.nodes), scenario.seeds);
    for (size_t seed = 0; seed < known; ++seed) {
      seeds.push_back(address_of(seed));
    }
    auto server = std::make_shared<Server>(env, scenario, settings, seeds, index == 0 && !founded_);
    if (on_start) on_start(*server);
    return server;
  });
  return machines.emplace_back(node);
}

Server* World::leader() {
  Server* newest = nullptr;
  for (const Machine& machine : machines) {
    if (!machine.node.running() || machine.paused) continue;
    LogMember& member = machine.server().store.member();
    if (!member.is_leader()) continue;
    if (newest == nullptr || member.status().term > newest->store.member().status().term) {
      newest = &machine.server();
    }
  }
  return newest;
}

Task<bool> World::counts_none_short() {
  const Server* server = leader();
  if (server == nullptr) co_return false;
  auto count = co_await attempt(env().rpc().call(server->env.address(), CountShortRanges{}, 2s));
  co_return count && *count == 0;
}

bool World::is_sound(const LogSeatStatus& seat) {
  SimNode& node = simulator.node(seat.address);
  return seat.voter && seat.in_touch && seat.standing == Standing::kSound && node.running() &&
         node.program<Server>().store.member().status().standing == Standing::kSound;
}

bool World::log_is_sound() {
  Server* server = leader();
  return server != nullptr && std::ranges::all_of(server->store.member().status().seats,
                                                  [&](const auto& seat) { return is_sound(seat); });
}

bool World::log_has_recovered() {
  Server* server = leader();
  if (server == nullptr) return false;
  const auto seats = server->store.member().status().seats;
  // The machines count too, or a leader could excuse a dead seat by forgetting a healthy node.
  bool has_spare = std::ranges::any_of(machines, [&](Machine& machine) {
    return machine.in_service() &&
           std::ranges::count(seats, machine.node.address(), &LogSeatStatus::address) == 0;
  });
  for (const auto& [id, node] : server->store.leader_layout().nodes()) {
    if (node.draining) continue;
    has_spare =
        has_spare || (simulator.node(node.address).running() &&
                      std::ranges::count(seats, node.address, &LogSeatStatus::address) == 0);
  }
  const size_t wanted = seats_due(simulator, server->store.leader_layout());
  if (seats.size() < (has_spare ? wanted : 3) || seats.size() > wanted) return false;
  return std::ranges::all_of(seats, [&](const LogSeatStatus& seat) {
    const bool destroyed = std::ranges::any_of(machines, [&](Machine& machine) {
      return machine.destroyed && machine.node.address() == seat.address;
    });
    return destroyed ? seat.voter && !has_spare : is_sound(seat);
  });
}

void World::await(std::string_view what, const std::function<bool()>& condition, Duration limit) {
  const Time deadline = simulator.now() + limit;
  while (!condition()) {
    if (simulator.now() > deadline) throw Violation("timed out waiting until {}", what);
    simulator.run_for(50ms);
  }
}

std::string World::describe() {
  std::string text;
  for (const Machine& machine : machines) {
    text += fmt::format("{}{}{}:", machine.node.address(), machine.drained ? " (drained)" : "",
                        machine.node.running() ? "" : " (down)");
    if (machine.node.running()) {
      StoreNode& store = machine.server().store;
      const LogStatus log = store.member().status();
      text +=
          fmt::format(" node {} cell {} epoch {} trim {} suspects {}; log {} at {}, led by {} {}",
                      store.view().self(), store.view().cell(), store.view().epoch(),
                      store.view().trim(), store.view().suspects(), name_of(log.standing),
                      log.applied.epoch, log.leader, log.waiting);
      for (const ReplicaPtr& replica : store.replicas().replicas()) {
        text += fmt::format("\n    {} complete {} synced {}{}",
                            chunkwise::describe(schema, replica->keys()), replica->complete(),
                            replica->synced(), replica->damaged() ? " damaged" : "");
      }
    }
    text += '\n';
  }
  if (Server* server = leader()) {
    const Layout& layout = server->store.leader_layout();
    for (const auto& [id, range] : layout.ranges()) {
      text += fmt::format("{} on {}\n", layout.describe(range), range.nodes());
    }
  }
  return text;
}

Key World::key(int64_t number) const {
  return make_key(schema, std::array{Field(number / kSerials), Field(number % kSerials)});
}

WriteBatch World::write_batch(const Batch& batch) const {
  Schema written = schema;
  if (batch.has_twins) written.columns.push_back(kTwin);
  RecordBatch records = RecordBatch::with_all_columns(written);
  Bytes deletes;
  for (const auto& [number, value] : batch.operations) {
    records.columns[0].append(number / kSerials);
    records.columns[1].append(number % kSerials);
    records.columns[2].append(value.value_or(0));
    records.columns[3].append(number % 3 == 0 ? Field() : Field(std::string_view("a note")));
    if (batch.has_twins) records.columns[4].append(value.value_or(0));
    deletes += value ? '\0' : '\1';
    ++records.size;
  }
  return WriteBatch::make(written, std::move(records), deletes);
}

}  // namespace chunkwise::simulation
