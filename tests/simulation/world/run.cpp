#include "simulation/world/run.h"

#include <spdlog/spdlog.h>

#include "base/protocol.h"
#include "cluster/pools.h"
#include "simulation/world/clients.h"
#include "simulation/world/curators.h"
#include "simulation/world/nemesis.h"
#include "simulation/world/streamers.h"

namespace chunkwise::simulation {
namespace {

constexpr Duration kRecoveryLimit = 60s;

void set_flakiness(World& world, const NetworkFaults& network, const DiskFaults& disk) {
  world.simulator.network_faults() = network;
  for (Machine& machine : world.machines) {
    machine.node.disk_faults() = disk;
  }
}

Machine& healthy_machine(World& world) {
  return *std::ranges::find_if(world.machines, &Machine::in_service);
}

std::vector<Machine*> members_of_cluster(World& world) {
  std::vector<Machine*> members;
  for (Machine& machine : world.machines) {
    if (machine.node.running() && machine.server().store.view().self()) members.push_back(&machine);
  }
  return members;
}

// Every range has three whole copies, on nodes that are up, in as many failure domains as can be.
bool fully_replicated(World& world) {
  if (!world.log_has_recovered()) return false;
  const StoreNode& leader = world.leader()->store;
  const Layout& layout = leader.leader_layout();
  const Spread widest = widest_spread(layout, [&](const NodeInfo& node) {
    return !node.draining && world.simulator.node(node.address).running();
  });
  for (const auto& [id, range] : layout.ranges()) {
    if (spread_of(layout, range.nodes()) < widest) return false;
    const auto whole = std::ranges::count_if(range.nodes(), [&](NodeId holder) {
      const NodeInfo& node = *layout.node(holder);
      SimNode& machine = world.simulator.node(node.address);
      return machine.running() && machine.program<Server>().store.view().self() &&
             machine.program<Server>().store.view().suspects().count(holder) == 0 &&
             leader.census().holds(node, id);
    });
    if (static_cast<size_t>(whole) < kCopies) return false;
  }
  return true;
}

// Reads each key from as many nodes as will give it, which must be all three of its holders.
void read_every_replica(World& world, Clients& clients) {
  constexpr int64_t kStep = World::kKeys / 8;
  const Time deadline = world.simulator.now() + kRecoveryLimit;
  for (int64_t begin = 0, step = kStep; begin < World::kKeys;) {
    if (world.simulator.now() > deadline)
      throw Violation("key {} lacks three readable copies", begin);
    world.await("there is a leader", [&] { return world.leader() != nullptr; }, kRecoveryLimit);
    const Layout& layout = world.leader()->store.leader_layout();
    const Range range = layout.range_at(world.table, world.key(begin));
    for (step = World::kKeys - begin; !range.keys.contains(world.key(begin + step - 1));) {
      step = (step + 1) / 2;
    }
    const Reading reading{{}, world.model.newest(), begin, begin + step};
    size_t copies = 0;
    for (Machine* machine : members_of_cluster(world)) {
      if (!machine->node.running() || !range.holder(machine->server().store.view().self()))
        continue;
      const KeyInterval keys = world.interval(reading.begin, reading.end).intersect(range.keys);
      copies += world.simulator.run(attempt(clients.read_replica(*machine, reading, keys))).ok();
    }
    if (copies >= kCopies) {
      begin += step;
    } else {
      world.simulator.run_for(300ms);
      world.simulator.run(attempt(clients.write_one(healthy_machine(world))));
    }
  }
}

// What a node keeps that nothing needs; empty if there is nothing.
std::string litter(Machine& machine) {
  StoreNode& store = machine.server().store;
  if (!store.replicas().staged().empty()) return "parts of loads";
  size_t layers = 0;
  for (const ReplicaPtr& replica : store.replicas().replicas()) {
    if (replica->damaged()) return "a damaged replica";
    layers += replica->export_state().layers.size();
  }
  // The balancer may be preparing a few.
  if (store.replicas().replicas().size() >
      store.view().layout().ranges_on(store.view().self()).size() + 2) {
    return "replicas of other nodes' ranges";
  }
  size_t other_files = 0;
  for (const auto& [name, bytes] : machine.node.copy_disk()) {
    if (name.starts_with("intake/"))
      return fmt::format("intake chunks in {} ({} bytes, of {} untrimmed)", name, bytes.size(),
                         store.view().horizon().untrimmed_bytes);
    ++other_files;
  }
  return other_files > layers + 8 ? "segment files that no replica uses" : "";
}

// The cluster is idle: nothing moves the log but its own clean-up.
void check_disks_are_bounded(World& world) {
  const Time deadline = world.simulator.now() + kRecoveryLimit;
  while (true) {
    world.simulator.run_for(500ms);
    const std::vector<Machine*> members = members_of_cluster(world);
    auto untidy =
        std::ranges::find_if(members, [](Machine* each) { return !litter(*each).empty(); });
    if (untidy == members.end()) return;
    if (world.simulator.now() < deadline) continue;
    throw Violation("{} keeps {} for ever", (*untidy)->node.address(), litter(**untidy));
  }
}

// A storm would otherwise make the run seem to hang.
Task<> watch_for_storms(World& world) {
  constexpr uint64_t kMostMessages = 300'000;
  while (true) {
    co_await world.env().sleep(250ms);
    for (const Machine& machine : world.machines) {
      if (machine.node.running() &&
          machine.node.env().rpc().statistics().messages_sent > kMostMessages) {
        throw Violation("{} has sent over {} messages", machine.node.address(), kMostMessages);
      }
    }
  }
}

void begin_phase(World& world, std::string_view phase) {
  spdlog::debug("{:.3f} s: {}", to_seconds(world.simulator.now().time_since_epoch()), phase);
}

void run(World& world) {
  TaskGroup watchers;
  watchers.spawn(watch_for_storms(world));
  world.start();
  std::optional<Curators> curators;
  if (world.scenario.has_curators) curators.emplace(world);
  std::optional<Streamers> streamers;
  if (world.scenario.has_streamers) streamers.emplace(world);
  set_flakiness(world, world.scenario.network, world.scenario.disk);
  Clients clients(world);
  Nemesis nemesis(world);
  clients.start();
  begin_phase(world, "faults");
  const Time end = world.simulator.now() + world.scenario.length;
  while (world.simulator.now() < end) {
    world.simulator.run_for(world.random().between(0ms, 2 * world.scenario.between_faults));
    nemesis.strike();
  }

  nemesis.relent();
  set_flakiness(world, {}, {});
  clients.stop();
  if (curators) curators->stop();
  if (streamers) streamers->stop();
  begin_phase(world, "recovery");
  world.await("clients finish", [&] { return clients.idle(); }, kRecoveryLimit);
  world.model.check();
  world.await(
      "every range has three copies", [&] { return fully_replicated(world); }, kRecoveryLimit);
  world.await(
      "no range is counted as short",
      [&] { return world.simulator.run(world.counts_none_short()); }, kRecoveryLimit);
  world.await(
      "a write and a job succeed",
      [&] {
        Machine& machine = healthy_machine(world);
        return world.simulator.run(attempt(clients.write_one(machine))) &&
               world.simulator.run(attempt(clients.run_job(machine, {.end = World::kKeys}, 5s)));
      },
      kRecoveryLimit);
  begin_phase(world, "reading every replica");
  read_every_replica(world, clients);
  world.model.check();
  if (streamers) streamers->finish(kRecoveryLimit);
  if (curators) curators->finish(kRecoveryLimit);
  begin_phase(world, "clean-up");
  check_disks_are_bounded(world);
  begin_phase(world, "done");
  nemesis.relent();  // To hear of any node that has halted.
}

}  // namespace

RunResult run_seed(uint64_t seed) {
  // The nodes share it with all earlier runs of this process, so each must begin where those ended.
  note_protocol_in_force(kProtocol);
  World world(seed);
  RunResult result;
  try {
    run(world);
  } catch (const std::exception& failure) {
    result = {failure.what(), world.describe()};
  }
  result.fingerprint = world.simulator.fingerprint();
  return result;
}

}  // namespace chunkwise::simulation
