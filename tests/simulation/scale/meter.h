// What the nodes of each role send during a stretch of simulated time.
#pragma once

#include <ctime>

#include "base/probe.h"
#include "simulation/world/world.h"

namespace chunkwise::simulation {

class Meter {
 public:
  Meter(World& world, bool by_method, Duration every)
      : world_(world), by_method_(by_method), every_(every) {}

  // Runs `phase` and prints a line for each role: its mean and its busiest node.
  void measure(std::string_view name, const std::function<void()>& phase);

  std::set<Address> slowed;  // They have lines of their own.

 private:
  void begin();
  void report(std::string_view name);
  std::string role_of(const Machine& machine) const;

  World& world_;
  bool by_method_;
  Duration every_;  // If set, it also prints so often during a phase.
  std::map<const Env*, RpcStatistics> before_;
  Time began_;
  std::clock_t processor_began_ = 0;
  decltype(probe_counts()) probes_;
};

}  // namespace chunkwise::simulation
