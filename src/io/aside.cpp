#include "io/aside.h"

#include "io/env.h"

namespace chunkwise {

// The work is short and somebody waits for it, so it does not queue behind jobs' merges.
Task<> run_aside(std::function<void()> work) {
  return dynamic_cast<Env&>(Scheduler::current()).offload(std::move(work), Haste::kWrite);
}

}  // namespace chunkwise
