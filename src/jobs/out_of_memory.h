// Tells running out of memory, which smaller steps may avoid, from a job's other limits.
#pragma once

#include "base/error.h"

namespace chunkwise::jobs {

// Every such error tells the analyst of the setting.
inline bool is_out_of_memory(ErrorCode code, std::string_view message) {
  return code == ErrorCode::kLimitExceeded &&
         message.find("job_memory_bytes") != std::string_view::npos;
}

}  // namespace chunkwise::jobs
