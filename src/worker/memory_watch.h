// Holds each job to job_memory_bytes on this node, in sum: its driver, the workers that are running
// or have last run its pieces, and what the node itself keeps for it. A job that is over has its
// largest worker killed, and then runs fewer pieces at once. Only when that cannot help does it
// fail. For the node's thread only.
#pragma once

#include <list>
#include <map>

#include "jobs/executor.h"
#include "worker/nursery.h"

namespace chunkwise::worker {

class MemoryWatch {
 public:
  enum class Verdict : uint8_t { kNone, kRunAgain, kTooLarge };

  // One process at work for one job.
  class Seat {
   public:
    Seat(MemoryWatch& watch, JobMemory job, Role role);
    Seat(const Seat&) = delete;
    ~Seat();

    // Waits until the job may run another piece.
    Task<> wait_for_turn();
    // `child` outlives this. One that is not `fresh` may still hold an earlier job's memory.
    void take(Nursery::Child& child, bool fresh);
    void leave();

    // Why the child was killed, if it was.
    Verdict verdict() const { return verdict_; }

   private:
    friend class MemoryWatch;

    MemoryWatch& watch_;
    JobMemory job_;
    Role role_;
    bool has_turn_ = false;
    Nursery::Child* child_ = nullptr;
    bool fresh_ = false;
    Verdict verdict_ = Verdict::kNone;
    Time judged_;
  };

  MemoryWatch(Env& env, uint64_t limit) : env_(env), limit_(limit) {}

  uint64_t limit() const { return limit_; }
  Error too_large() const;

  // Ends idle workers until those that last served the job have no more than `room`.
  std::function<void(exchange::SpaceId job, uint64_t room)> fit_idle;

 private:
  struct Job {
    std::list<Seat*> seats;
    size_t pieces = 0;
    size_t most_pieces = SIZE_MAX;
    WaitList turn_ended;
  };

  Task<> watch();
  void check(Job& job) const;

  Env& env_;
  uint64_t limit_;
  std::map<exchange::SpaceId, Job> jobs_;
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise::worker
