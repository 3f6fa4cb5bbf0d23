// The body of a request to run a job. Thread-safe.
#pragma once

#include "base/job.h"

namespace chunkwise {

// Throws kInvalidInput.
JobRequest read_job_request(std::string_view text);

// Of its sources and parameters.
uint64_t size_of(const JobRequest& request);

}  // namespace chunkwise
