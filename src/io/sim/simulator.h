// Many nodes in one thread, on virtual time. The same seed gives the same run. Link cw_sim.
//
//   Simulator simulator(seed);
//   SimNode& node = simulator.add_node("n1", [](Env& env) { return std::make_shared<Log>(env); });
//   simulator.run([&]() -> Task<> { co_await simulator.env().rpc().call("n1", Ping{}, 1s); });
//   node.crash();
//   node.start();
//   ASSERT_TRUE(simulator.run_until([&] { return node.program<Log>().ready(); }, 10s));
//
// Faults may be injected between runs, or from a task of the test's own node.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "io/env.h"

namespace chunkwise {

struct NetworkFaults {
  Duration min_delay = 100us;
  Duration max_delay = 1ms;  // Each message draws its own delay, so they reorder.
  double drop = 0;           // Probabilities for each message.
  double duplicate = 0;
  double straggle = 0;  // Held for up to `straggle_delay` more.
  Duration straggle_delay = 2s;
};

// What the network costs a machine, which works off all that it sends and receives in one queue.
// Nothing overtakes there, so a machine that is sent too much is late with everything.
struct NetworkCosts {
  Duration message{};
  Duration megabyte{};
  Duration connection{};  // For the first message between two processes, to each of them.

  bool operator==(const NetworkCosts&) const = default;
};

// A machine's use of that queue.
struct NetworkLoad {
  Duration busy{};
  Duration longest_queue{};
  size_t peers = 0;  // To which it has sent. Each would take a connection.
};

// One machine's link. Each way has a queue, in which nothing overtakes and nothing is dropped.
struct LinkFaults {
  Duration delay{};
  uint64_t bytes_per_second = 0;  // 0 for no limit.
};

struct DiskFaults {
  Duration min_delay = 50us;
  Duration max_delay = 2ms;
  double failed_write = 0;  // Probabilities for each operation. A failed write may be partial.
  double failed_sync = 0;   // What was not yet synced still reads back, but is lost in a crash.
  double failed_read = 0;
  uint64_t capacity_bytes = uint64_t{1} << 40;  // Writes past it fail.
  std::set<std::string> unreadable;             // Listed, but not to be read, mapped or synced.
};

// The files of a disk, by name.
using DiskCopy = std::map<std::string, Bytes>;

// One machine.
class SimNode {
 public:
  // Builds what runs on the node, each time that it starts. A crash destroys it.
  using Boot = std::function<std::shared_ptr<void>(Env&)>;

  virtual ~SimNode() = default;

  virtual const Address& address() const = 0;
  virtual bool running() const = 0;
  // Why the program stopped itself (Env::halt); empty if it has not since it last started.
  virtual const std::string& halt_reason() const = 0;
  // These two only while it is running.
  virtual Env& env() = 0;
  template <class Program>
  Program& program() {
    return *static_cast<Program*>(program_pointer());
  }

  virtual void start() = 0;   // Does nothing if it is running.
  virtual void kill() = 0;    // The process dies; unsynced data stays, and is still unsynced.
  virtual void crash() = 0;   // Unsynced data is also lost or torn. The marks stay.
  virtual void reboot() = 0;  // A crash that also erases the marks. Call start afterwards.
  virtual void pause() = 0;   // Nothing runs; messages and timers pile up.
  virtual void resume() = 0;
  virtual void jump_clock(Duration ahead) = 0;

  // Since the last call.
  virtual NetworkLoad take_load() = 0;
  // Multiplies the machine's network costs from now on.
  virtual void set_slowness(double slowness) = 0;
  // All the time that its queue has been given.
  virtual Duration busy_time() const = 0;

  // Each turn of its event loop comes this much late, as on a starved machine.
  virtual void set_lateness(Duration lateness) = 0;
  // Messages that are on their way stay as late as they were.
  virtual void set_link(LinkFaults link) = 0;

  virtual DiskFaults& disk_faults() = 0;
  virtual DiskCopy copy_disk() const = 0;
  // For a stopped node: rolls its disk back to a copy, or with {} empties it.
  virtual void restore_disk(const DiskCopy& copy) = 0;
  // Puts these files on its disk, durably, whether it is running or not.
  virtual void add_files(const DiskCopy& files) = 0;
  // Flips one bit in a random non-empty file whose name starts with `prefix`; false if there is
  // none. Images that are already mapped keep the old bytes.
  virtual bool corrupt_file(const std::string& prefix = "") = 0;

 protected:
  virtual void* program_pointer() = 0;
};

class Simulator {
 public:
  static constexpr ClusterId kClusterId{0x51};

  explicit Simulator(uint64_t seed);
  ~Simulator();

  // Adds a node and starts it.
  SimNode& add_node(const Address& address, SimNode::Boot boot);
  SimNode& node(const Address& address);

  // The test's own node, "test", which never fails. It is current outside the run calls.
  Env& env();
  Random& random();
  Time now() const;

  NetworkFaults& network_faults();
  NetworkCosts& network_costs();  // None at first.
  // Silently drops what `from` sends to `to`.
  void cut(const Address& from, const Address& to);
  // Cuts both ways between `side` and every other node but "test".
  void partition(const std::vector<Address>& side);
  void heal();

  void run_for(Duration duration);
  // Checks after every event. False if `limit` passed first.
  bool run_until(const std::function<bool()>& condition, Duration limit);

  // Runs a Task, a Future or a lambda on the test's node or on `node`, and returns its value.
  // Throws what it throws, kTimeout after `limit`, or kUnreachable if the node stops.
  template <class Work>
  ValueOf<Work> run(Work work, Duration limit = 10min) {
    return run_on(node("test"), std::move(work), limit);
  }
  template <class Work>
  ValueOf<Work> run_on(SimNode& node, Work work, Duration limit = 10min) {
    std::optional<Result<ValueOf<Work>>> result;
    auto record = [&]() -> Task<> { result.emplace(co_await attempt(std::move(work))); };
    run_to_end(node, as_task(record), limit);
    return result->take();
  }

  // Starts a task that ends with the node's process.
  template <class Work>
  void spawn_on(SimNode& node, Work work) {
    spawn_task(node, as_task(std::move(work)));
  }

  // A hash of every event so far, to check that a run repeats.
  uint64_t fingerprint() const;

 private:
  class Impl;
  void run_to_end(SimNode& node, Task<> task, Duration limit);
  void spawn_task(SimNode& node, Task<> task);

  std::unique_ptr<Impl> impl_;
};

}  // namespace chunkwise
