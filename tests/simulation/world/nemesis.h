// Makes things go wrong. Processes, the network and clocks may fail in any number at once. Disks
// lose synced data on one node at a time, which is what the promises allow for: another is damaged
// only when the cluster has restored every copy.
#pragma once

#include "simulation/world/world.h"

namespace chunkwise::simulation {

class Nemesis {
 public:
  explicit Nemesis(World& world) : world_(world), random_(world.random()) {}

  void strike();
  // Ends every fault that can end.
  void relent();

 private:
  // A node whose disk has lost something.
  struct Damage {
    Machine* machine = nullptr;
    bool hidden = false;  // It may not have been noticed yet, so it never counts as repaired.
    std::shared_ptr<bool> is_repaired = std::make_shared<bool>();
  };

  void stop_process(Machine& machine);
  void pause(Machine& machine);
  void reboot(Machine& machine);
  void cut_power(Machine& machine);
  void crash_all(Machine& machine);
  void ambush(Machine& machine);
  void slow_disk(Machine& machine);
  void lose_zone(Machine& machine);
  void lag(Machine& machine);
  bool await_left_behind(const Machine& machine);
  void slow_link(Machine& machine);
  void starve(Machine& machine);
  void cut_network(Machine& machine);
  void jump_clock(Machine& machine);
  void fill_disk(Machine& machine);
  void lose_disk(Machine& machine);
  void roll_back_voter(Machine& machine);
  void return_from_the_past(Machine& machine);
  void corrupt_disk(Machine& machine);
  void hide_segments(Machine& machine);
  void destroy(Machine& machine);
  void add_node(Machine& machine);
  void drain(Machine& machine);
  void split(Machine& machine);
  void move(Machine& machine);

  Machine& choose_victim();
  void revive(Machine& machine);
  void recover_something();
  bool begin_damage(Machine& machine, bool hidden);
  void watch_repair();
  std::optional<Range> any_range();
  void submit(Machine& machine, Command command);

  World& world_;
  Random& random_;
  std::optional<Damage> damage_;
  TaskGroup counting_;
};

}  // namespace chunkwise::simulation
