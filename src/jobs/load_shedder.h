// Decides which waiting jobs to refuse. Oldest first, an overloaded cluster would start each job
// just before its timeout and finish none. A job that is getting on is never refused, nor is one
// that has time for the queue ahead of it. For the node's thread only.
#pragma once

#include <functional>

#include "jobs/departures.h"

namespace chunkwise::jobs {

class LoadShedder {
 public:
  // None unless the job has stood still for that long.
  using Forecaster = std::function<std::optional<Forecast>(Duration standstill)>;

  explicit LoadShedder(Env& env) : env_(env) {}

  // Ends once the job should be refused, with the reason.
  Task<Forecast> until_hopeless(Time began, Time deadline, Forecaster forecaster);

 private:
  Env& env_;
  // The latest spell of refusals.
  Time first_refusal_ = Time::max();
  Time calm_at_;
};

}  // namespace chunkwise::jobs
