#include "simulation/world/nemesis.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "cluster/replicas/replica_calls.h"

namespace chunkwise::simulation {
namespace {

constexpr size_t kMaxMachines = 11;

}  // namespace

void Nemesis::strike() {
  struct Fault {
    std::string_view name;
    void (Nemesis::*apply)(Machine&);
    int weight;
  };
  static constexpr std::array<Fault, 24> kFaults{{
      {"stop", &Nemesis::stop_process, 6},
      {"pause", &Nemesis::pause, 4},
      {"reboot", &Nemesis::reboot, 2},
      {"cut power", &Nemesis::cut_power, 1},
      {"crash all", &Nemesis::crash_all, 1},
      {"cut", &Nemesis::cut_network, 5},
      {"jump clock", &Nemesis::jump_clock, 2},
      {"fill disk", &Nemesis::fill_disk, 1},
      {"lose disk", &Nemesis::lose_disk, 6},
      {"corrupt disk", &Nemesis::corrupt_disk, 2},
      {"destroy", &Nemesis::destroy, 1},
      {"add node", &Nemesis::add_node, 1},
      {"drain", &Nemesis::drain, 1},
      {"split", &Nemesis::split, 3},
      {"move", &Nemesis::move, 6},
      {"roll back a voter", &Nemesis::roll_back_voter, 2},
      {"ambush", &Nemesis::ambush, 3},
      {"slow disk", &Nemesis::slow_disk, 3},
      {"return from the past", &Nemesis::return_from_the_past, 2},
      {"hide segments", &Nemesis::hide_segments, 2},
      {"slow link", &Nemesis::slow_link, 3},
      {"starve", &Nemesis::starve, 2},
      {"lose zone", &Nemesis::lose_zone, 1},
      {"lag", &Nemesis::lag, 1},
  }};
  watch_repair();
  if (random_.chance(0.45)) return recover_something();
  std::vector<const Fault*> choices;
  for (size_t kind = 0; kind < kFaults.size(); ++kind) {
    if ((world_.scenario.fault_kinds >> kind & 1) == 0) continue;
    choices.insert(choices.end(), kFaults[kind].weight, &kFaults[kind]);
  }
  Machine& machine = choose_victim();
  if (choices.empty() || machine.destroyed) return;
  const Fault& fault = *random_.pick(choices);
  spdlog::debug("{:.3f} s, epoch {}: {} {}", to_seconds(world_.simulator.now().time_since_epoch()),
                world_.model.newest(), fault.name, machine.node.address());
  (this->*fault.apply)(machine);
}

Machine& Nemesis::choose_victim() {
  Server* leader = world_.leader();
  if (leader == nullptr || random_.chance(0.75)) return random_.pick(world_.machines);
  return *std::ranges::find_if(world_.machines, [&](const Machine& machine) {
    return machine.node.address() == leader->env.address();
  });
}

void Nemesis::recover_something() {
  if (random_.chance(0.6)) return relent();
  Machine& machine = random_.pick(world_.machines);
  revive(machine);
  if (random_.chance(0.5)) machine.past.push_back(machine.node.copy_disk());
}

void Nemesis::relent() {
  spdlog::debug("relent");
  world_.simulator.heal();
  for (Machine& machine : world_.machines) {
    revive(machine);
  }
}

void Nemesis::revive(Machine& machine) {
  if (!machine.node.halt_reason().empty()) {
    throw Violation("{} halted: {}", machine.node.address(), machine.node.halt_reason());
  }
  if (machine.destroyed) return;
  machine.node.disk_faults() = world_.scenario.disk;
  machine.node.set_link({});
  machine.node.set_lateness({});
  machine.paused = false;
  machine.node.resume();
  machine.node.start();
}

void Nemesis::stop_process(Machine& machine) {
  random_.chance(0.3) ? machine.node.kill() : machine.node.crash();
  if (random_.chance(0.5)) revive(machine);
}

void Nemesis::pause(Machine& machine) {
  if (!machine.node.running()) return;
  machine.paused = true;
  machine.node.pause();
}

// With one member's disk lost and the marks of others erased, the log waits for an operator.
void Nemesis::reboot(Machine& machine) {
  if (damage_) return;
  machine.node.reboot();
  if (random_.chance(0.5)) revive(machine);
}

void Nemesis::cut_power(Machine& /*machine*/) {
  for (Machine& machine : world_.machines) {
    reboot(machine);
  }
}

void Nemesis::crash_all(Machine& /*machine*/) {
  for (Machine& machine : world_.machines) {
    stop_process(machine);
  }
}

// Most of the cluster dies just as a client is told something new, with some disks lagging.
void Nemesis::ambush(Machine& /*machine*/) {
  for (Machine& machine : world_.machines) {
    if (random_.chance(0.4)) slow_disk(machine);
  }
  const Epoch newest = world_.model.newest();
  world_.simulator.run_until([&] { return world_.model.newest() > newest; }, 1s);
  for (Machine& machine : world_.machines) {
    if (random_.chance(0.8)) stop_process(machine);
  }
}

void Nemesis::slow_disk(Machine& machine) {
  DiskFaults& faults = machine.node.disk_faults();
  faults.max_delay = std::max(faults.min_delay, random_.between(50ms, 800ms));
}

void Nemesis::slow_link(Machine& machine) {
  machine.node.set_link(random_.chance(0.5)
                            ? LinkFaults{.delay = random_.between(20ms, 300ms)}
                            : LinkFaults{.bytes_per_second = 20'000 + random_.below(100'000)});
}

void Nemesis::starve(Machine& machine) {
  machine.node.set_lateness(random_.between(5ms, 100ms));
}

// It lasts until the trim has left it behind, if the quota is small enough for that to come soon.
void Nemesis::lose_zone(Machine& machine) {
  const Server* leader = world_.leader();
  if (leader == nullptr) return;
  const Layout& layout = leader->store.leader_layout();
  const NodeInfo* first = layout.node_at(machine.node.address());
  if (first == nullptr) return;
  std::vector<Address> zone;
  for (const auto& [id, node] : layout.nodes()) {
    if (node.domain == first->domain) zone.push_back(node.address);
  }
  if (random_.chance(0.5)) {
    world_.simulator.partition(zone);
  } else {
    for (const Address& address : zone) {
      if (world_.simulator.node(address).running()) world_.simulator.node(address).crash();
    }
  }
  if (await_left_behind(machine)) CW_PROBE("nemesis.zone_left_behind");
}

// Its heartbeats pass, and its disk is too slow to keep up but does not count as failing.
void Nemesis::lag(Machine& machine) {
  machine.node.disk_faults().min_delay = machine.node.disk_faults().max_delay = 2s;
  if (await_left_behind(machine)) CW_PROBE("nemesis.laggard_left_behind");
}

bool Nemesis::await_left_behind(const Machine& machine) {
  const auto is_left_behind = [&] {
    const Server* leader = world_.leader();
    const NodeInfo* node =
        leader == nullptr ? nullptr : leader->store.leader_layout().node_at(machine.node.address());
    return node != nullptr && node->left_behind;
  };
  return world_.simulator.run_until(is_left_behind, 3s);
}

void Nemesis::cut_network(Machine& machine) {
  const Address& one = machine.node.address();
  const Address& other = random_.pick(world_.machines).node.address();
  const uint64_t kind = random_.below(4);
  if (kind == 0) world_.simulator.partition({one});
  if (kind == 1) world_.simulator.partition({one, other});
  if (kind == 2) world_.simulator.cut(other, one);
  if (kind != 3) return;
  for (const Machine& peer : world_.machines) {
    world_.simulator.cut(one, peer.node.address());
  }
}

void Nemesis::jump_clock(Machine& machine) {
  machine.node.jump_clock(random_.between(0s, 20s));
}

void Nemesis::fill_disk(Machine& machine) {
  machine.node.disk_faults().capacity_bytes = 0;
}

void Nemesis::lose_disk(Machine& machine) {
  if (!begin_damage(machine, /*hidden=*/false)) return;
  CW_PROBE("nemesis.disk_lost");
  random_.chance(0.7) ? machine.node.crash() : machine.node.reboot();
  const bool empty = machine.past.empty() || random_.chance(0.3);
  machine.node.restore_disk(empty ? DiskCopy() : random_.pick(machine.past));
  if (random_.chance(0.7)) revive(machine);
}

// A voter that has forgotten the last commits is left with those that never saw them.
void Nemesis::roll_back_voter(Machine& machine) {
  const Address& victim = machine.node.address();
  Server* leader = world_.leader();
  if (leader == nullptr || leader->env.address() == victim) return;
  std::vector<Address> laggards = leader->store.member().voters();
  const size_t voters = laggards.size();
  if (std::erase(laggards, victim) == 0 || !begin_damage(machine, /*hidden=*/false)) return;
  CW_PROBE("nemesis.voter_rolled_back");
  std::erase(laggards, leader->env.address());
  laggards.resize(voters / 2);
  const DiskCopy old = machine.node.copy_disk();
  world_.simulator.partition(laggards);
  world_.simulator.run_for(random_.between(200ms, 1s));

  random_.chance(0.5) ? machine.node.crash() : machine.node.reboot();
  machine.node.restore_disk(old);
  revive(machine);
  laggards.push_back(victim);
  world_.simulator.heal();
  world_.simulator.partition(laggards);
  world_.simulator.run_for(random_.between(500ms, 2s));
}

// After a reboot on any of its earlier disks, a node is alone for a while. Often it is the founder.
void Nemesis::return_from_the_past(Machine& chosen) {
  Machine& machine = random_.chance(0.5) ? world_.machines.front() : chosen;
  if (machine.destroyed || machine.past.empty()) return;
  if (!begin_damage(machine, /*hidden=*/false)) return;
  CW_PROBE("nemesis.returned_from_the_past");
  machine.node.reboot();
  machine.node.restore_disk(random_.chance(0.5) ? machine.past.front()
                                                : random_.pick(machine.past));
  world_.simulator.partition({machine.node.address()});
  revive(machine);
  world_.simulator.run_for(random_.between(1s, 3s));
}

void Nemesis::corrupt_disk(Machine& machine) {
  if (!begin_damage(machine, /*hidden=*/true)) return;
  CW_PROBE("nemesis.disk_corrupted");
  machine.node.crash();
  for (size_t flips = 1 + random_.below(4); flips > 0; --flips) {
    machine.node.corrupt_file();
  }
  revive(machine);
}

// A load commits and its ranges split. Once a node has saved it for only some of them, all nodes
// start without their segments, which later come back whole. So no disk has lost anything.
void Nemesis::hide_segments(Machine& machine) {
  if (damage_) return;
  const auto last_load = [&] {
    const Server* leader = world_.leader();
    const TableInfo* table = leader ? leader->store.leader_layout().table(world_.table) : nullptr;
    return table == nullptr ? Epoch{} : table->last_load;
  };
  const Epoch earlier = last_load();
  if (!world_.simulator.run_until([&] { return last_load() > earlier; }, 3s)) return;
  const Epoch loaded = last_load();
  split(machine);
  const auto has_saved_some = [&](const Machine& each) {
    if (!each.node.running()) return false;
    const std::vector<ReplicaPtr>& replicas = each.server().store.replicas().replicas();
    const size_t saved = std::ranges::count_if(
        replicas, [&](const ReplicaPtr& replica) { return replica->synced() >= loaded; });
    return saved > 0 && saved < replicas.size();
  };
  if (world_.simulator.run_until(
          [&] { return std::ranges::any_of(world_.machines, has_saved_some); }, 1s)) {
    CW_PROBE("nemesis.half_saved_load_hidden");
  }

  ++world_.hidings;
  const bool are_absent = random_.chance(0.5);
  std::map<Machine*, DiskCopy> absent;
  for (Machine& each : world_.machines) {
    each.node.crash();
    DiskCopy disk = each.node.copy_disk();
    DiskCopy segments;
    for (const auto& [name, bytes] : disk) {
      if (name.starts_with("segments/")) segments.emplace(name, bytes);
    }
    if (are_absent) {
      std::erase_if(disk, [&](const auto& file) { return segments.contains(file.first); });
      each.node.restore_disk(disk);
      absent[&each] = segments;
    }
    revive(each);
    if (are_absent) continue;
    for (const auto& [name, bytes] : segments) {
      each.node.disk_faults().unreadable.insert(name);
    }
  }
  world_.simulator.run_for(random_.between(2s, 12s));
  for (Machine& each : world_.machines) {
    each.node.disk_faults().unreadable.clear();
    each.node.add_files(absent[&each]);
    if (random_.chance(0.5)) stop_process(each);
  }
  ++world_.hidings_ended;
}

void Nemesis::destroy(Machine& machine) {
  if (world_.in_service() <= kCopies || !begin_damage(machine, /*hidden=*/true)) return;
  CW_PROBE("nemesis.node_destroyed");
  machine.node.reboot();
  machine.destroyed = true;
}

void Nemesis::add_node(Machine& /*machine*/) {
  if (world_.machines.size() < kMaxMachines) world_.add_machine();
}

void Nemesis::drain(Machine& machine) {
  Server* leader = world_.leader();
  if (leader == nullptr || world_.in_service() <= kCopies) return;
  const NodeInfo* node = leader->store.leader_layout().node_at(machine.node.address());
  if (node == nullptr) return;
  machine.drained = true;
  submit(random_.pick(world_.machines), DrainNode{node->id});
}

void Nemesis::split(Machine& machine) {
  const std::optional<Range> range = any_range();
  if (!range) return;
  const Key cut = world_.key(static_cast<int64_t>(random_.below(World::kKeys)));
  const Range& cut_range = world_.leader()->store.leader_layout().range_at(world_.table, cut);
  submit(machine, SplitRange{cut_range.id, cut_range.version, {cut}});
}

// A careless balancer: any holder to any node, and slow to commit.
void Nemesis::move(Machine& machine) {
  const std::optional<Range> range = any_range();
  if (!range || !machine.node.running()) return;
  Machine& receiver = random_.pick(world_.machines);
  const Address target = receiver.node.address();
  const NodeId removed = random_.pick(range->holders).node;
  const bool restart = &receiver != &machine && random_.chance(0.3);
  const Duration longest = random_.chance(0.6) ? 6s : 100ms;
  const Duration delay = restart ? 600ms : random_.between(longest / 3, longest);
  world_.simulator.spawn_on(machine.node, [=, &machine]() -> Task<> {
    Server& server = machine.server();
    auto ticket = co_await attempt(
        server.env.rpc().call(target, PrepareReplica{range->id, range->version}, 5s));
    if (!ticket) co_return;
    co_await server.env.sleep(delay);
    co_await attempt(server.store.client().submit(
        MoveRange{range->id, range->version, {removed}, {*ticket}}, server.env.now() + 2s));
  });
  if (!restart) return;
  // The ticket then outlives the process that gave it.
  world_.simulator.run_for(200ms);
  receiver.node.crash();
  revive(receiver);
}

std::optional<Range> Nemesis::any_range() {
  Server* leader = world_.leader();
  if (leader == nullptr) return std::nullopt;
  const std::vector<const Range*> ranges = leader->store.leader_layout().ranges_in(world_.table);
  if (ranges.empty()) return std::nullopt;
  return *random_.pick(ranges);
}

void Nemesis::submit(Machine& machine, Command command) {
  if (!machine.node.running()) return;
  world_.simulator.spawn_on(machine.node, [&machine, command]() -> Task<> {
    Server& server = machine.server();
    co_await attempt(server.store.client().submit(command, server.env.now() + 2s));
  });
}

bool Nemesis::begin_damage(Machine& machine, bool hidden) {
  if ((damage_ && damage_->machine != &machine) || !world_.log_is_sound()) return false;
  damage_ = Damage{&machine, hidden || (damage_ && damage_->hidden)};
  spdlog::debug("{} is damaged", machine.node.address());
  return true;
}

// The operator's rule: the next disk may follow once no range is counted as short of copies.
void Nemesis::watch_repair() {
  if (!damage_ || damage_->hidden || !damage_->machine->node.running()) return;
  if (!*damage_->is_repaired && counting_.empty() &&
      damage_->machine->server().store.view().self()) {
    counting_.spawn([this, is_repaired = damage_->is_repaired]() -> Task<> {
      *is_repaired = co_await world_.counts_none_short();
    });
  }
  if (!*damage_->is_repaired || !world_.log_is_sound()) return;
  CW_PROBE("nemesis.damage_repaired");
  damage_.reset();
}

}  // namespace chunkwise::simulation
