// A node talks to the node in its own seat of each other cell.
#pragma once

#include <cstddef>

namespace chunkwise {

// Tries 0 to `seats` reach every seat. The second goes across the cell, because spared nodes sit
// together, and their next neighbour would get the work of them all.
constexpr size_t seat_to_try(size_t own, size_t tries, size_t seats) {
  return (tries == 0 ? own : own + seats / 2 + tries) % seats;
}

}  // namespace chunkwise
