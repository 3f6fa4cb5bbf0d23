// The node's drivers. A few fresh ones are kept ready. One whose job has left no trace may run the
// same user's next job, with the code and plans that it has kept. A shared one serves anybody after
// a reset. For the node's thread only.
#pragma once

#include <list>

#include "worker/nursery.h"

namespace chunkwise::worker {

class DriverPool {
 public:
  using Driver = std::unique_ptr<Nursery::Child>;

  DriverPool(Env& env, Nursery& nursery, Duration idle_time);

  // Notes a new job. Says whether its user has had another lately, so that the driver should look
  // for traces and stay theirs.
  bool note_job(const std::string& user);

  Task<Driver> take(std::string user, Interpreter interpreter);

  // The driver has sent its job's outcome. It `stays` if its job was started so.
  void give_back(Driver driver, bool stays);

  // Whatever killed one driver may have killed the spare ones, unnoticed as yet.
  void drop_spares();

  // Ends idle drivers, the least recently used first, until it has freed that much.
  void shed(uint64_t bytes);

  // Replaces the fresh drivers that have been taken.
  void restock(const Interpreter& interpreter);

 private:
  struct Idle {
    Driver driver;
    bool is_reset = false;
    Time since;
  };

  // Null if there is none.
  Driver take_idle(const Interpreter& interpreter, const std::function<bool(const Idle&)>& suits);
  Driver take_fresh(const Interpreter& interpreter);
  size_t count_fresh(const Interpreter& interpreter) const;
  Task<> keep_if_ready(Driver driver, bool stays);
  Task<> expire();

  Env& env_;
  Nursery& nursery_;
  Duration idle_time_;
  std::deque<Driver> fresh_;
  size_t fresh_wanted_ = 0;
  std::list<Idle> idle_;                  // The most recently used first.
  std::deque<std::string> recent_users_;  // Of the latest jobs.
  bool expiring_ = false;
  TaskGroup tasks_;
};

}  // namespace chunkwise::worker
