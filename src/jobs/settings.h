// Settings of jobs and their rounds. Plain values.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/clock.h"

namespace chunkwise {

class Settings;

struct JobSettings {
  uint32_t running_jobs = 64;
  uint32_t waiting_jobs = 1024;
  uint32_t waiting_pieces = 65'536;
  Duration least_piece_time = 500us;
  Duration longest_piece_time = 50ms;
  Duration silence_limit = 400ms;
  Duration checkpoint_interval = 1s;
  uint64_t reused_result_bytes = 0;
  bool cut_ranges = true;
  uint64_t job_memory_bytes = uint64_t{4} << 30;  // A real node works out its own.
  // Found by the node itself. Programs, machine code and partial results have no version, so only
  // nodes of one build work on a job.
  std::string build;
  std::vector<std::string> given;  // As Software::settings.

  void declare(Settings& settings);
};

}  // namespace chunkwise
