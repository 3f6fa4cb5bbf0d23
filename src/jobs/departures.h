// The jobs that have lately left a queue with their work done, and from them how long a job that
// still waits will have to. It needs no sizes, so it covers rounds that are yet to come, drivers
// and slow machines alike. For the node's thread only.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "io/env.h"

namespace chunkwise::jobs {

struct Forecast {
  size_t jobs_ahead = 0;
  Duration wait{};  // It errs on the short side.
};

class Departures {
 public:
  // What one job waits for.
  struct Queue {
    Time job_began;
    bool is_of_heavy_jobs = false;  // Then the pace of light ones says nothing.
    std::vector<Time> ahead;        // When each began.
    std::vector<Time> behind;       // Likewise.
    Duration work_in_hand{};
  };
  // Where it is known: a job's own, and what all the unfinished jobs have had.
  struct Work {
    Duration own;
    Duration in_hand;
  };

  explicit Departures(Env& env) : env_(env) {}

  // The result is for `take_back`, in case the job returns.
  uint64_t note(Time job_began, Duration stay, bool is_heavy = false, Work work = {});
  void take_back(uint64_t departure) { latest_.erase(departure); }

  // From the pace at which older jobs have left since the queue formed. Those that stayed for less
  // than half of what its middle job has waited passed it by. None while the others are too few.
  // It is far more hopeful of a queue that hardly any job still joins.
  std::optional<Forecast> forecast(Queue queue) const;

 private:
  struct Departure {
    Time job_began;
    Duration stay;
    bool is_heavy;
    Time left;
    Work work;
  };

  Env& env_;
  std::map<uint64_t, Departure> latest_;
  uint64_t count_ = 0;
};

}  // namespace chunkwise::jobs
