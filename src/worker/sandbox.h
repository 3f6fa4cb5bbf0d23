// The walls around job code. Landlock leaves only Python's library and time zones readable; seccomp
// leaves only computing, reading those files and using descriptors that are already open; limits
// bound memory. For a process with one thread.
#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <vector>

#include "io/image.h"

namespace chunkwise::worker {

// Recursion through a hooked call takes a few times the stack that it does in plain Python.
inline constexpr uint64_t kStackBytes = 64 << 20;

struct MemoryLimit {
  uint64_t bytes = 0;      // On top of what the process has now.
  bool maps_data = false;  // Then only writable memory counts, so that segments do not.
};

// The slow part is done once, in the zygote, and each child then enters.
class Sandbox {
 public:
  // This and enter throw if the kernel lacks a part: the process must then run no job code.
  Sandbox();

  // There is no way back. A process that `has_checkpoint` also gives up the calls that a reset
  // could not undo, or that could stop one.
  void enter(MemoryLimit limit, bool has_checkpoint = false) const;

 private:
  Descriptor file_rules_;
  std::vector<sock_filter> call_filter_;
  std::vector<sock_filter> checkpoint_filter_;
};

}  // namespace chunkwise::worker
