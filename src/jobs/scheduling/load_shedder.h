// Decides which waiting jobs to refuse. Oldest first, an overloaded cluster would start each job
// just before its timeout and finish none. A job that is getting on is never refused, nor is one
// that has time for the queue ahead of it. For the node's thread only.
#pragma once

#include <functional>

#include "jobs/departures.h"

namespace chunkwise::jobs {

class LoadShedder {
 public:
  struct Job {
    uint64_t code = 0;    // A hash of its source. It is only a hint.
    uint64_t inputs = 0;  // Likewise, of its table and parameters.
    Time began;
    Time deadline;
  };

  // None unless the job has stood still for that long.
  using Forecaster = std::function<std::optional<Forecast>(Duration standstill)>;

  explicit LoadShedder(Env& env) : env_(env) {}

  // Whether others are being refused, and meanwhile the job's code has always had to queue with
  // these inputs. Such a job can be judged before it costs a driver. With others it may be a
  // lookup.
  bool is_bound_to_queue(const Job& job) const;
  bool should_refuse(const Job& job, const Forecast& queue);
  // Ends once the job should be refused, with the reason.
  Task<Forecast> until_refused(Job job, Forecaster forecaster);
  void note_answered(const Job& job);

 private:
  bool is_overloaded() const { return env_.now() < calm_at_; }
  void remember(const Job& job, bool was_quick);

  Env& env_;
  // The latest spell of refusals.
  Time first_refusal_;
  Time calm_at_;
  std::map<std::pair<uint64_t, uint64_t>, bool> has_been_quick_;  // By code and inputs.
};

}  // namespace chunkwise::jobs
