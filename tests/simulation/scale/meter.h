// What the nodes of each role send during a stretch of simulated time.
#pragma once

#include "simulation/world/world.h"

namespace chunkwise::simulation {

class Meter {
 public:
  Meter(World& world, bool by_method) : world_(world), by_method_(by_method) {}

  // Runs `phase` and prints a line for each role: its mean and its busiest node.
  void measure(std::string_view name, const std::function<void()>& phase);

 private:
  std::string role_of(const Machine& machine) const;

  World& world_;
  bool by_method_;
};

}  // namespace chunkwise::simulation
