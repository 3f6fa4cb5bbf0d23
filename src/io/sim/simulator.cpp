#include "io/sim/simulator.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "base/checksum.h"
#include "io/sim/process.h"

namespace chunkwise {
namespace {

const Address kTestAddress = "test";

class Machine;

// The machines, and the network between them.
class World {
 public:
  explicit World(uint64_t seed) : events(seed) {}

  void transmit(const Address& from, const Address& to, Bytes message);
  // Closes the connections of a process that has died.
  void announce_death(const Address& dead);

  sim::EventQueue events;
  NetworkFaults faults;
  std::set<std::pair<Address, Address>> cuts;
  std::map<Address, std::unique_ptr<Machine>> machines;

 private:
  Duration draw_delay();
  sim::Process* process_at(const Address& address);
  void deliver(const Address& from, const Address& to, Bytes message);
  void disconnect(const Address& from, const Address& to, const std::string& reason);
};

class Machine final : public SimNode {
 public:
  Machine(World& world, const Address& address, Boot boot)
      : world_(world),
        boot_(std::move(boot)),
        hardware_{address, world.events, sim::Drive(world.events.random())} {
    hardware_.transmit = [this](const Address& to, Bytes message) {
      peers_.insert(std::hash<Address>()(to));
      world_.transmit(hardware_.address, to, std::move(message));
    };
    hardware_.on_halt = [this](const std::string& reason) {
      halt_reason_ = reason;
      kill();
    };
  }

  sim::Process& process() {
    CW_CHECK(running());
    return *processes_.back();
  }

  const Address& address() const override { return hardware_.address; }
  bool running() const override { return running_; }
  const std::string& halt_reason() const override { return halt_reason_; }
  Env& env() override { return process(); }

  void start() override {
    if (std::exchange(running_, true)) return;
    halt_reason_.clear();
    processes_.emplace_back(std::make_unique<sim::Process>(hardware_))->boot(boot_);
  }
  void kill() override {
    if (stop()) world_.announce_death(address());
  }
  void crash() override {
    kill();
    hardware_.drive.crash();
  }
  // A machine that loses power closes no connections.
  void reboot() override {
    stop();
    hardware_.drive.crash();
    hardware_.marks.clear();
  }
  void pause() override {
    if (running_) process().pause();
  }
  void resume() override {
    if (running_) process().resume();
  }
  void jump_clock(Duration ahead) override {
    if (running_) process().jump_clock(ahead);
  }

  size_t take_peer_count() override { return std::exchange(peers_, {}).size(); }

  DiskFaults& disk_faults() override { return hardware_.drive.faults(); }
  DiskCopy copy_disk() const override { return hardware_.drive.copy(); }
  void restore_disk(const DiskCopy& copy) override {
    CW_CHECK(!running_);
    hardware_.drive.restore(copy);
  }
  bool corrupt_file(const std::string& prefix) override { return hardware_.drive.corrupt(prefix); }

  bool stop() {
    if (!std::exchange(running_, false)) return false;
    processes_.back()->die();
    return true;
  }

 private:
  void* program_pointer() override { return process().program(); }

  World& world_;
  Boot boot_;
  sim::Hardware hardware_;
  bool running_ = false;
  std::string halt_reason_;
  std::set<size_t> peers_;  // Hashes of their addresses.
  std::vector<std::unique_ptr<sim::Process>> processes_;
};

void World::transmit(const Address& from, const Address& to, Bytes message) {
  events.mix(checksum(message));
  if (events.random().chance(faults.drop)) return;
  if (events.random().chance(faults.duplicate)) deliver(from, to, message);
  deliver(from, to, std::move(message));
}

void World::announce_death(const Address& dead) {
  for (const auto& [address, machine] : machines) {
    if (machine->running()) disconnect(dead, address, "Connection reset by peer");
  }
}

Duration World::draw_delay() {
  Random& random = events.random();
  const Duration delay = random.between(faults.min_delay, faults.max_delay);
  return random.chance(faults.straggle) ? delay + random.between(0us, faults.straggle_delay)
                                        : delay;
}

sim::Process* World::process_at(const Address& address) {
  const auto machine = machines.find(address);
  if (machine == machines.end() || !machine->second->running()) return nullptr;
  return &machine->second->process();
}

void World::deliver(const Address& from, const Address& to, Bytes message) {
  if (cuts.contains({from, to})) return;
  events.after(draw_delay(), [this, from, to, message = std::move(message)]() mutable {
    if (sim::Process* process = process_at(to)) {
      process->receive(from, std::move(message));
    } else {
      disconnect(to, from, "Connection refused");
    }
  });
}

void World::disconnect(const Address& from, const Address& to, const std::string& reason) {
  sim::Process* process = process_at(to);
  if (process == nullptr || cuts.contains({from, to})) return;
  events.after(faults.min_delay, [=] { process->lose_connection(from, reason); });
}

}  // namespace

class Simulator::Impl : public World {
 public:
  using World::World;
  std::optional<Scheduler::Scope> test_scope;
};

Simulator::Simulator(uint64_t seed) : impl_(std::make_unique<Impl>(seed)) {
  impl_->test_scope.emplace(add_node(kTestAddress, [](Env&) { return nullptr; }).env());
}

Simulator::~Simulator() {
  impl_->machines.at(kTestAddress)->stop();
  for (const auto& [address, machine] : impl_->machines) {
    machine->stop();
  }
  impl_->events.clear();
}

SimNode& Simulator::add_node(const Address& address, SimNode::Boot boot) {
  CW_CHECK(!impl_->machines.contains(address));
  auto& machine = impl_->machines[address];
  machine = std::make_unique<Machine>(*impl_, address, std::move(boot));
  machine->start();
  return *machine;
}

SimNode& Simulator::node(const Address& address) {
  return *impl_->machines.at(address);
}

Env& Simulator::env() {
  return node(kTestAddress).env();
}

Random& Simulator::random() {
  return impl_->events.random();
}

Time Simulator::now() const {
  return impl_->events.now();
}

NetworkFaults& Simulator::network_faults() {
  return impl_->faults;
}

void Simulator::cut(const Address& from, const Address& to) {
  impl_->cuts.emplace(from, to);
}

void Simulator::partition(const std::vector<Address>& side) {
  for (const auto& [other, machine] : impl_->machines) {
    if (other == kTestAddress || std::ranges::count(side, other) > 0) continue;
    for (const Address& address : side) {
      cut(address, other);
      cut(other, address);
    }
  }
}

void Simulator::heal() {
  impl_->cuts.clear();
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time deadline = now() + limit;
  while (!condition()) {
    if (!impl_->events.step(deadline)) return condition();
  }
  return true;
}

uint64_t Simulator::fingerprint() const {
  return impl_->events.fingerprint();
}

void Simulator::run_to_end(SimNode& node, Task<> task, Duration limit) {
  sim::Process& process = static_cast<Machine&>(node).process();
  TaskGroup& group = process.foreground();
  const absl::Cleanup cancel = [&] { group.cancel(); };
  {
    const Scheduler::Scope scope(process);
    group.spawn(std::move(task));
  }
  if (!run_until([&] { return group.empty(); }, limit)) {
    throw Error(ErrorCode::kTimeout, "a task on {} did not end within {} simulated seconds",
                node.address(), to_seconds(limit));
  }
  if (!process.alive()) {
    throw Error(ErrorCode::kUnreachable, "{} stopped. {}", node.address(), node.halt_reason());
  }
}

void Simulator::spawn_task(SimNode& node, Task<> task) {
  sim::Process& process = static_cast<Machine&>(node).process();
  const Scheduler::Scope scope(process);
  process.background().spawn(std::move(task));
}

}  // namespace chunkwise
