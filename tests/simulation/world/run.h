// One run of the whole store under faults. The same seed gives the same run.
#pragma once

#include <cstdint>
#include <string>

namespace chunkwise::simulation {

struct RunResult {
  std::string failure;  // Empty if every promise was kept.
  std::string state;    // After a failure: the nodes and ranges as it left them.
  uint64_t fingerprint = 0;
};

RunResult run_seed(uint64_t seed);

}  // namespace chunkwise::simulation
