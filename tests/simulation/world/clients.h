// The users of the simulated cluster: writers, a bulk loader, analysts, and an inspector that reads
// single replicas. They pick nodes at random, and tell the model all that they send and get.
#pragma once

#include "simulation/world/world.h"

namespace chunkwise::simulation {

// What a FakeExecutor has listed of the first three columns.
Rows parse_rows(std::string_view text);

// A job of one round, which lists the first three columns.
Task<Rows> run_round(Server& server, ReadPoint point, RoundRequest round);

class Clients {
 public:
  explicit Clients(World& world) : world_(world), random_(world.random()) {}

  void start();
  // They begin nothing new, and finish what they have begun.
  void stop() { stopping_ = true; }
  bool idle() const { return tasks_.empty(); }
  // Loads are numbered from 1. One that has ended will not be committed later.

  // These throw what the node throws.
  Task<> write_one(Machine& machine);
  Task<> run_job(Machine& machine, Reading reading, Duration timeout);
  Task<> read_replica(Machine& machine, Reading reading, KeyInterval keys);

 private:
  Task<> pause();
  Machine& any_machine() { return random_.pick(world_.machines); }
  Duration any_timeout() { return random_.between(20ms, random_.chance(0.3) ? 200ms : 3s); }
  int64_t shared_key();
  int64_t fresh_key();
  Batch& draw_batch(size_t most, bool fresh_only);
  Reading draw_reading();

  Task<> write_patiently();
  Task<> write_impatiently();
  Task<Epoch> send(Machine& machine, const Batch& batch, BatchId id, Duration timeout);
  Task<> load();
  Task<> load_once();
  Task<> churn_tables();
  Task<> add_column();
  Task<> expire();
  Task<> rest_for(Duration duration);
  Task<> analyse();
  Task<> explore();
  Task<> explore_once();
  Task<> inspect();

  World& world_;
  Random& random_;
  bool stopping_ = false;
  uint64_t writers_ = 0;
  uint64_t loads_begun_ = 0;
  bool has_twins_ = false;
  std::set<int64_t> values_with_twins_;
  std::set<int64_t> used_fresh_keys_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::simulation
