// Runs one job in this process's CPython, turning its loops over the table into passes.
#pragma once

#include "base/job.h"
#include "base/round.h"

namespace chunkwise {

// Does what the first job of a process would otherwise wait for. A process that forks drivers
// calls it once beforehand, after start_python().
void prepare_driver();

// For the jobs that follow: collections with more entries stay in the cluster if they can, and
// none is brought to the driver that cannot fit in `memory_bytes`, or in its page file if it has
// one.
void hold_above(uint64_t entries, uint64_t memory_bytes, uint64_t page_bytes);

// Thrown when a job must start again, and the run that it gave up may have changed the standard
// library. Another process is to run it, with these lessons.
struct StartElsewhere {
  Bytes lessons;

  CW_FIELDS(lessons)
};

struct Restarts {
  Bytes lessons;                         // Of the process before, if there was one.
  std::function<bool()> has_left_trace;  // Without it, every run is in this process.
  // As in pass/consumer.h.
  std::function<void(bool)> wish_for_pages;
};

// start_python() must have been called. Every failure, the link's included, is in the outcome.
// A large value goes through `send`, which may throw Error; without it the outcome has all of it.
JobOutcome run_job(const JobRequest& request, TableLink& table, SendPart send = {},
                   const Restarts& restarts = {});

}  // namespace chunkwise
