// News of the jobs with scratch state that have just ended. It rides on other jobs' orders and
// answers, so on a busy cluster it reaches every node within a second or so, and none has to ask a
// driver's node. For the node's thread only.
#pragma once

#include <deque>

#include "exchange/placement.h"
#include "io/clock.h"

namespace chunkwise::exchange {

class EndedJobs {
 public:
  void note(const SpaceId& job, Time now);
  // What this node has only just heard.
  std::vector<SpaceId> news(Time now) const;

 private:
  std::deque<std::pair<Time, SpaceId>> heard_;  // The latest last.
  std::set<SpaceId> known_;                     // The same, so that no news goes round twice.
};

}  // namespace chunkwise::exchange
