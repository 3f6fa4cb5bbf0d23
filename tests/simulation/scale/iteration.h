// A job that shuffles as a graph's iteration does. Each turn scans the table with a large lookup
// table, writes rows at random keys, gathers them, and checks in a second round that all arrived.
#pragma once

#include "simulation/world/world.h"

namespace chunkwise::simulation {

struct Iteration {
  int turns = 3;
  size_t rows_per_range = 12'000;
  size_t broadcast_bytes = 1 << 20;

  // Returns how long it took. Throws Violation.
  Duration run(World& world) const;
};

}  // namespace chunkwise::simulation
