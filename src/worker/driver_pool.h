// The node's drivers. A few fresh ones are kept ready. A shared one is reset after each job, and
// then serves anybody. Another may run the same user's next job, if the last has left no trace. Both
// save a fork and its page faults. For the node's thread only.
#pragma once

#include <list>

#include "worker/nursery.h"

namespace chunkwise::worker {

class DriverPool {
 public:
  using Driver = std::unique_ptr<Nursery::Child>;

  DriverPool(Env& env, Nursery& nursery, Duration idle_time);

  Driver take(const std::string& user);

  // The driver has sent its job's outcome.
  void give_back(Driver driver);

  // Whatever killed one driver may have killed the spare ones, unnoticed as yet.
  void drop_spares();

  // Ends idle drivers, the least recently used first, until it has freed that much.
  void shed(uint64_t bytes);

  // Replaces the fresh drivers that have been taken.
  void restock();

 private:
  struct Idle {
    Driver driver;
    Time since;
  };

  Task<> keep_if_ready(Driver driver);
  Task<> expire();

  Env& env_;
  Nursery& nursery_;
  Duration idle_time_;
  std::deque<Driver> fresh_;
  size_t fresh_wanted_ = 0;
  std::list<Idle> idle_;  // The most recently used first.
  bool expiring_ = false;
  TaskGroup tasks_;
};

}  // namespace chunkwise::worker
