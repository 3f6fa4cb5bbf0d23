// What a cached function stands on: its code and defaults, what its free names stand for, and so on
// down.
#pragma once

#include <cstdint>

#include "cpython/objects.h"

namespace chunkwise {

// It holds none of the objects, whose counts of references tell what is shared.
struct Footing {
  // Runs none of the job's code.
  static Footing of(py::handle cache);

  uint64_t digest = 0;
  int64_t steps = 0;      // What it took to make.
  bool is_whole = false;  // It could be made, and was not too large.
};

}  // namespace chunkwise
