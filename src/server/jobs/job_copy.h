// A kept job as it goes to another node, or to a file. Plain values.
#pragma once

#include "server/jobs/job_entry.h"

namespace chunkwise {

struct JobCopy {
  uint64_t takeovers = 0;
  JobSummary summary;
  int64_t submitted_nanoseconds = 0;
  int64_t age_nanoseconds = 0;
  int64_t timeout_nanoseconds = 0;
  std::vector<TableId> tables;
  JobRequest request;
  bool has_packages = false;
  // Until it has ended:
  JobEntry::Origin origin;
  Bytes attachment;
  // And from then on:
  JobReport report;
  Bytes reply;
  bool is_unclaimed = false;
  bool should_be_retried = false;
  bool has_data = false;
  bool is_stub = false;

  // Without the request, attachment and reply, which may be too long for the node's thread.
  static JobCopy outline(const JobEntry& job, Time now);
  // It has no partner yet.
  JobPtr to_entry(Time now) &&;

  CW_FIELDS(takeovers, summary.id, summary.user, summary.table, summary.function, summary.snapshot,
            summary.state, summary.seconds, summary.cause, summary.sample,
            summary.attachment_sha256, summary.result_sha256, submitted_nanoseconds,
            age_nanoseconds, timeout_nanoseconds, tables, request, has_packages, origin, attachment,
            report.outcome, report.queue_seconds, report.plan_seconds, report.compile_seconds,
            report.total_seconds, report.sampled_costs, report.last_loop, reply, is_unclaimed,
            should_be_retried, has_data, is_stub)
};

}  // namespace chunkwise
