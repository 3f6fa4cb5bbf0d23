#include "worker/settings.h"

#include "io/settings.h"

namespace chunkwise {

void WorkerSettings::declare(Settings& settings) {
  settings.add("workers", workers, "Pieces that a node runs at once; 0 is one for each core.");
  settings.add("hold_above", hold_above,
               "A dict, set or list with more entries than this stays in the cluster if it can.");
  settings.add(
      "kept_addend_bytes", kept_addend_bytes,
      "Memory, for each worker, in which float sums keep their addends to spare a second scan.");
  settings.add("worker_idle_time", worker_idle_time, "How long an unused worker process is kept.");
  settings.add(
      "portable_math", portable_math,
      "Use the libm variant that needs no FMA instructions. Set it on every node or none.");
  settings.add("python_environments", python_environments,
               "Conda or venv prefixes, between commas, whose Python and packages jobs may use.");
  settings.add("guard_jobs", guard_jobs,
               "Refuse jobs that use the clock, files and the like. Off only to test the sandbox.");
}

}  // namespace chunkwise
