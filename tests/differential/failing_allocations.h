// Makes one allocation of the runner's own C++ code fail. One thread.
#pragma once

#include <cstdint>

namespace chunkwise {

// While it exists, `operator new` throws once, after that many calls.
class FailingAllocation {
 public:
  explicit FailingAllocation(uint64_t after);
  FailingAllocation(const FailingAllocation&) = delete;
  ~FailingAllocation();

  static bool has_failed();
};

}  // namespace chunkwise
