// The walls around job code. Landlock leaves only Python's library and time zones readable; seccomp
// leaves only computing, reading those files and using descriptors that are already open; limits
// bound memory. For a process with one thread.
#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <vector>

#include "io/image.h"

namespace chunkwise::worker {

struct MemoryLimit {
  uint64_t bytes = 0;      // On top of what the process has now.
  bool maps_data = false;  // Then only writable memory counts, so that segments do not.
};

// The slow part is done once, in the zygote, and each child then enters.
class Sandbox {
 public:
  // This and enter throw if the kernel lacks a part: the process must then run no job code.
  Sandbox();

  // There is no way back.
  void enter(MemoryLimit limit) const;

 private:
  Descriptor file_rules_;
  std::vector<sock_filter> call_filter_;
};

}  // namespace chunkwise::worker
