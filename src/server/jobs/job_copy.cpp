#include "server/jobs/job_copy.h"

namespace chunkwise {

JobCopy JobCopy::outline(const JobEntry& job, Time now) {
  return {.takeovers = job.takeovers,
          .summary = job.summary,
          .submitted_nanoseconds = absl::ToUnixNanos(job.summary.submitted),
          .age_nanoseconds = (now - job.started).count(),
          .timeout_nanoseconds = (job.deadline - job.started).count(),
          .tables = job.tables,
          .has_packages = job.has_packages,
          .origin = job.origin,
          .report = job.report,
          .is_unclaimed = job.is_unclaimed,
          .should_be_retried = job.should_be_retried,
          .has_data = job.has_data,
          .is_stub = job.is_stub};
}

JobPtr JobCopy::to_entry(Time now) && {
  const auto job = std::make_shared<JobEntry>();
  job->summary = std::move(summary);
  job->summary.submitted = absl::FromUnixNanos(submitted_nanoseconds);
  job->tables = std::move(tables);
  job->request = std::make_shared<const JobRequest>(std::move(request));
  job->progress = std::make_shared<JobProgress>(JobProgress{.job = job->summary.id});
  job->progress->may_run_twice = true;
  job->started = now - Duration(age_nanoseconds);
  job->deadline = job->started + Duration(timeout_nanoseconds);
  job->keep = true;
  job->has_packages = has_packages;
  job->is_unclaimed = is_unclaimed;
  job->should_be_retried = should_be_retried;
  job->has_data = has_data;
  job->is_stub = is_stub;
  job->takeovers = takeovers;
  job->origin = std::move(origin);
  job->report = std::move(report);
  job->reply = Rope(std::move(reply));
  if (job->summary.ended()) job->ended.set();
  return job;
}

}  // namespace chunkwise
