// Settings of the processes that run job code. Plain values.
#pragma once

#include <cstdint>
#include <filesystem>

#include "io/clock.h"
#include "jobs/settings.h"

namespace chunkwise {

struct WorkerSettings {
  uint32_t workers = 0;  // 0: one for each core that the node may use.
  uint64_t job_memory_bytes = JobSettings().job_memory_bytes;  // A copy of that setting.
  uint64_t hold_above = 32'000;
  uint64_t kept_addend_bytes = 64 << 20;  // For each worker.
  Duration worker_idle_time = 5min;
  bool portable_math = false;
  std::string python_environments;
  bool guard_jobs = true;
  std::filesystem::path folder;  // The node's, for page files. It is no setting.

  void declare(Settings& settings);
};

}  // namespace chunkwise
