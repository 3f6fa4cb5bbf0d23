// The latest attempt of each recent call that submits a job, as far as this node has heard.
#pragma once

#include <deque>

#include "server/jobs/job_entry.h"

namespace chunkwise {

class Successions {
 public:
  void note(const Succession& succession, Time now);
  void forget_old(Time now);

  bool is_latest(const Succession& succession) const;
  bool is_superseded(const JobEntry& job) const;

 private:
  std::map<CallId, Succession> latest_;
  std::deque<std::pair<Time, CallId>> by_age_;
};

}  // namespace chunkwise
