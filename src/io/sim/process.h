// One run of a node's program: the Env that it sees. Private to the simulator.
#pragma once

#include "io/sim/drive.h"
#include "io/sim/event_queue.h"

namespace chunkwise::sim {

// What a process needs from its machine.
struct Hardware {
  Address address;
  EventQueue& events;
  Drive drive;
  std::map<std::string, Bytes> marks;
  Duration lateness{};
  std::function<void(const Address& to, Bytes message)> transmit;
  std::function<void(const std::string& reason)> on_halt;
};

// It stays in memory after its death, doing nothing, so that late events need no care.
class Process final : public Env, Disk, Marks, Network {
 public:
  explicit Process(Hardware& hardware);

  bool alive() const { return alive_; }
  void boot(const SimNode::Boot& boot);
  void* program() { return program_.get(); }
  // The test's tasks: the one that it is waiting for, and the others.
  TaskGroup& foreground() { return foreground_; }
  TaskGroup& background() { return background_; }
  void die();
  void pause() { paused_ = true; }
  void resume();
  void jump_clock(Duration ahead);
  void receive(const Address& from, Bytes message);
  void lose_connection(const Address& peer, const std::string& reason);

  Time now() const override { return events_.now() + clock_offset_; }
  Random& random() override { return random_; }
  Disk& disk() override { return *this; }
  Marks& marks() override { return *this; }
  Rpc& rpc() override { return rpc_; }
  const Address& address() const override { return hardware_.address; }
  ClusterId cluster_id() const override { return Simulator::kClusterId; }
  Task<> readable(int descriptor) override;
  Task<> writable(int descriptor) override;
  [[noreturn]] void halt(const std::string& reason) override;

 private:
  struct Halted {};

  // Runs `action` inside this process: now, after a pause, or never if it has died.
  void enter(EventQueue::Action action);
  void schedule_turn(Duration least_delay);
  void on_new_work() override { schedule_turn(0us); }
  Future<> run_in_pool(Haste haste, std::function<void()> work) override;

  template <class Operation>
  Future<std::invoke_result_t<Operation&>> on_drive(std::initializer_list<std::string> names,
                                                    Operation operation);
  Future<> append(std::string name, Bytes bytes) override;
  Future<> extend(std::string name, uint64_t size, Bytes bytes) override;
  Future<> write(std::string name, uint64_t offset, Bytes bytes) override;
  Future<> truncate(std::string name, uint64_t size) override;
  Future<> sync(std::string name) override;
  Future<> replace(std::string name, Bytes contents) override;
  Future<> rename(std::string from, std::string to) override;
  Future<> remove(std::string name) override;
  Future<std::optional<Bytes>> read(std::string name, uint64_t offset, uint64_t size) override;
  Future<ImagePtr> map(std::string name) override;
  Future<std::vector<FileInfo>> list(std::string folder) override;
  Future<DiskSpace> space() override;
  uint64_t arrivals(std::string_view folder) override { return drive_.arrivals(folder); }
  Duration longest_running() const override;

  std::optional<Bytes> get(const std::string& name) override;
  void set(const std::string& name, std::string_view value) override;

  bool send(const Address& to, Bytes message) override;
  void set_receiver(Receiver* receiver) override { receiver_ = receiver; }

  Hardware& hardware_;
  EventQueue& events_;
  Drive& drive_;
  Random random_;
  Duration clock_offset_{};
  bool alive_ = true;
  bool paused_ = false;
  std::optional<std::string> halt_reason_;
  std::vector<EventQueue::Action> backlog_;
  std::optional<Time> turn_at_;
  std::map<std::string, Time> file_busy_until_;
  std::multiset<Time> disk_work_starts_;
  Receiver* receiver_ = nullptr;
  Rpc rpc_;
  std::shared_ptr<void> program_;
  TaskGroup background_;
  TaskGroup foreground_;
};

}  // namespace chunkwise::sim
