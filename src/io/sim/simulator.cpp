#include "io/sim/simulator.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "base/checksum.h"
#include "io/sim/process.h"

namespace chunkwise {
namespace {

const Address kTestAddress = "test";

class Machine;

enum class Way : uint8_t { kOut, kIn };

// The machines, and the network between them.
class World {
 public:
  explicit World(uint64_t seed) : events(seed) {}

  void transmit(Machine& from, const Address& to, Bytes message);
  // Closes the connections of a process that has died.
  void announce_death(const Address& dead, const sim::Process* process);

  sim::EventQueue events;
  NetworkFaults faults;
  NetworkCosts costs;
  std::set<std::pair<Address, Address>> cuts;
  std::map<Address, std::unique_ptr<Machine>> machines;
  absl::flat_hash_map<Address, Machine*> index;  // Of the same.

 private:
  Duration draw_delay();
  Machine* find(const Address& address) const;
  void deliver(Machine& from, const Address& to, Bytes message, Duration queued);
  void receive(Machine& from, const Address& to, Bytes message);
  void disconnect(const Address& from, Machine& to, const std::string& reason);
};

class Machine final : public SimNode {
 public:
  Machine(World& world, const Address& address, Boot boot)
      : world_(world),
        boot_(std::move(boot)),
        hardware_{address, world.events, sim::Drive(world.events.random())} {
    hardware_.transmit = [this](const Address& to, Bytes message) {
      peers_.insert(std::hash<Address>()(to));
      world_.transmit(*this, to, std::move(message));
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

  sim::Process* running_process() { return running_ ? processes_.back().get() : nullptr; }
  // Only costs keep track of that.
  bool may_be_connected(const sim::Process* peer) const {
    return world_.costs == NetworkCosts{} || connected_.contains(peer);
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
    if (stop()) world_.announce_death(address(), processes_.back().get());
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

  NetworkLoad take_load() override {
    load_.peers = std::exchange(peers_, {}).size();
    return std::exchange(load_, {});
  }
  void set_slowness(double slowness) override { slowness_ = slowness; }
  Duration busy_time() const override { return busy_time_; }
  // Queues a message to or from `peer`, and gives the time until it is through.
  Duration charge(Machine* other, size_t bytes) {
    const NetworkCosts& costs = world_.costs;
    if (costs == NetworkCosts{}) return {};
    const sim::Process* peer = other == nullptr ? nullptr : other->running_process();
    Duration cost = costs.message + costs.megabyte * static_cast<int64_t>(bytes) / 1'000'000;
    if (peer != nullptr && connected_.insert(peer).second) cost += costs.connection;
    cost = std::chrono::duration_cast<Duration>(cost * slowness_);
    busy_time_ += cost;
    const Time now = world_.events.now();
    busy_until_ = std::max(busy_until_, now) + cost;
    load_.busy += cost;
    load_.longest_queue = std::max(load_.longest_queue, busy_until_ - now);
    return busy_until_ - now;
  }

  void set_lateness(Duration lateness) override { hardware_.lateness = lateness; }
  void set_link(LinkFaults link) override {
    link_ = link;
    link_free_at_ = {};
  }
  // The time until a message that gets to the link after `wait` has crossed it.
  Duration cross_link(Way way, size_t bytes, Duration wait) {
    constexpr size_t kHeaderBytes = 100;  // Of TCP, TLS and a frame.
    if (link_.bytes_per_second == 0) return wait + link_.delay;
    Time& free_at = link_free_at_[static_cast<size_t>(way)];
    const Time now = world_.events.now();
    free_at = std::max(free_at, now + wait) + Duration(1s) *
                                                  static_cast<int64_t>(bytes + kHeaderBytes) /
                                                  static_cast<int64_t>(link_.bytes_per_second);
    return free_at - now + link_.delay;
  }

  DiskFaults& disk_faults() override { return hardware_.drive.faults(); }
  DiskCopy copy_disk() const override { return hardware_.drive.copy(); }
  void restore_disk(const DiskCopy& copy) override {
    CW_CHECK(!running_);
    hardware_.drive.restore(copy);
  }
  void add_files(const DiskCopy& files) override { hardware_.drive.add(files); }
  bool corrupt_file(const std::string& prefix) override { return hardware_.drive.corrupt(prefix); }

  bool stop() {
    if (!std::exchange(running_, false)) return false;
    processes_.back()->die();
    connected_.clear();
    busy_until_ = {};
    return true;
  }

 private:
  void* program_pointer() override { return process().program(); }

  World& world_;
  Boot boot_;
  sim::Hardware hardware_;
  bool running_ = false;
  std::string halt_reason_;
  absl::flat_hash_set<size_t> peers_;  // Hashes of their addresses.
  absl::flat_hash_set<const sim::Process*> connected_;
  Time busy_until_;
  Duration busy_time_{};
  double slowness_ = 1;
  NetworkLoad load_;
  LinkFaults link_;
  std::array<Time, 2> link_free_at_;  // For each way.
  std::vector<std::unique_ptr<sim::Process>> processes_;
};

void World::transmit(Machine& from, const Address& to, Bytes message) {
  events.mix(checksum(message));
  const Duration queued =
      from.cross_link(Way::kOut, message.size(), from.charge(find(to), message.size()));
  if (events.random().chance(faults.drop)) return;
  if (events.random().chance(faults.duplicate)) deliver(from, to, message, queued);
  deliver(from, to, std::move(message), queued);
}

void World::announce_death(const Address& dead, const sim::Process* process) {
  for (const auto& [address, machine] : machines) {
    if (machine->may_be_connected(process)) disconnect(dead, *machine, "Connection reset by peer");
  }
}

Duration World::draw_delay() {
  Random& random = events.random();
  const Duration delay = random.between(faults.min_delay, faults.max_delay);
  return random.chance(faults.straggle) ? delay + random.between(0us, faults.straggle_delay)
                                        : delay;
}

Machine* World::find(const Address& address) const {
  const auto machine = index.find(address);
  return machine == index.end() ? nullptr : machine->second;
}

void World::deliver(Machine& from, const Address& to, Bytes message, Duration queued) {
  if (!cuts.empty() && cuts.contains({from.address(), to})) return;
  events.after(queued + draw_delay(), [this, &from, to, message = std::move(message)]() mutable {
    receive(from, to, std::move(message));
  });
}

void World::receive(Machine& from, const Address& to, Bytes message) {
  Machine* machine = find(to);
  sim::Process* process = machine == nullptr ? nullptr : machine->running_process();
  if (process == nullptr) return disconnect(to, from, "Connection refused");
  const Duration queued =
      machine->cross_link(Way::kIn, message.size(), machine->charge(&from, message.size()));
  if (queued == Duration{}) return process->receive(from.address(), std::move(message));
  events.after(queued, [process, &from, message = std::move(message)]() mutable {
    process->receive(from.address(), std::move(message));
  });
}

void World::disconnect(const Address& from, Machine& to, const std::string& reason) {
  sim::Process* process = to.running_process();
  if (process == nullptr || cuts.contains({from, to.address()})) return;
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
  impl_->index[address] = machine.get();
  machine->start();
  return *machine;
}

SimNode& Simulator::node(const Address& address) {
  return *impl_->index.at(address);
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

NetworkCosts& Simulator::network_costs() {
  return impl_->costs;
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
