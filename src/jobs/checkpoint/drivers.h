// The driver of each attempt at one job. A new driver must run the job's own code again as far as
// the checkpoint. If that is slow and the job has met a loss, a standby does so ahead of the next.
// For the node's thread only.
#pragma once

#include "jobs/checkpoint/replaying_link.h"

namespace chunkwise::jobs {

class Drivers {
 public:
  Drivers(Context& context, Reader& reader, Recovery& recovery, const ReadPoint& point,
          std::string user, const JobRequest& request)
      : context_(context),
        reader_(reader),
        recovery_(recovery),
        point_(point),
        user_(std::move(user)),
        request_(request) {}

  // One attempt, as Executor::drive.
  Task<JobOutcome> drive();
  // Whether the last one did not repeat its checkpoint's calls.
  bool has_diverged() const { return has_diverged_; }

 private:
  struct Driver {
    Driver(Drivers& job, uint64_t subject);

    uint64_t fresh_starts;  // Of the job, before this began.
    bool has_ended = false;
    ReplayingLink link;
    Completions<JobOutcome> outcome;
  };

  Context& context_;
  Reader& reader_;
  Recovery& recovery_;
  const ReadPoint& point_;
  std::string user_;
  const JobRequest& request_;
  bool has_diverged_ = false;
  std::unique_ptr<Driver> standby_;
};

}  // namespace chunkwise::jobs
