// Where one of a job's loops is in its source. Plain values.
#pragma once

#include <cstdint>
#include <string>

#include "base/fields.h"

namespace chunkwise {

struct LoopPlace {
  std::string filename;
  uint32_t line = 0;  // 0 for none.

  bool operator==(const LoopPlace&) const = default;

  CW_FIELDS(filename, line)
};

// In a driver, the loop that its next requests are for. Its node is told, since a job that is
// stopped gives no receipt.
inline LoopPlace current_loop;

}  // namespace chunkwise
