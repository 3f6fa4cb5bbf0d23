// For work that changes nothing outside itself, and that the caller can do without.
#pragma once

#include <stdexcept>

namespace chunkwise {

struct CheckFailed : std::logic_error {
  using logic_error::logic_error;
};

// While one exists, a CW_CHECK that fails on this thread throws CheckFailed, and the process lives.
class ChecksThrow {
 public:
  ChecksThrow();
  ChecksThrow(const ChecksThrow&) = delete;
  ~ChecksThrow();
};

}  // namespace chunkwise
