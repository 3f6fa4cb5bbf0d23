// A job as the API shows it. Plain values.
#pragma once

#include <absl/time/time.h>

#include "jobs/job_service.h"
#include "server/api/json.h"

namespace chunkwise {

// An id names the node that took the job, so any node can find that one or its backup.
JobId new_job_id(NodeId node, Random& random);
std::string to_text(JobId job);
// Throws kInvalidInput.
JobId parse_job_id(std::string_view text);

enum class JobState : uint8_t { kQueued, kRunning, kDone, kRaised, kFailed, kCancelled };

std::string_view name_of(JobState state);
std::string_view name_of(ResultFormat format);
JobState final_state(const JobOutcome& outcome);
uint64_t size_of(const JobOutcome& outcome);

struct JobSummary {
  JobId id;
  std::string user;
  std::string table;
  std::string function;
  absl::Time submitted;
  Epoch snapshot;
  JobState state = JobState::kQueued;
  double seconds = 0;
  std::string cause;  // Of a failure; or the type of the job's own exception.
  std::optional<KeySample> sample;
  std::string attachment_sha256;  // If it has one.
  std::string result_sha256;      // If it is done, and saved nothing.

  bool ended() const { return state > JobState::kRunning; }
};

std::string to_text(absl::Time time);
Json to_json(const JobSummary& job);
Json describe_sources(const JobRequest& request);
Json describe_receipt(const JobReport& report, Epoch snapshot);

// What became of the start of a large value. The outcome has the rest.
struct ValueParts {
  Rope kept;
  bool streamed = false;  // All of it has gone to the client.
};

// What ends the response to a job: a line of JSON, and perhaps a pickle. It takes the value and
// the pickle out of `report`.
Rope format_report(const JobRequest& request, JobReport& report, Epoch snapshot, ValueParts parts);

}  // namespace chunkwise
