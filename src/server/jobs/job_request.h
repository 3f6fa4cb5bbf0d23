// The body of a request to run a job. Thread-safe.
#pragma once

#include "base/job.h"
#include "jobs/needs.h"

namespace chunkwise {

// It is JSON, and perhaps a zero byte and an attachment. Throws kInvalidInput.
std::pair<JobRequest, JobNeeds> read_job_request(std::string_view whole);

// Of its sources and parameters.
// Throws kInvalidInput.
KeySample parse_sample(const std::string& fraction, uint64_t seed);

uint64_t size_of(const JobRequest& request);

}  // namespace chunkwise
