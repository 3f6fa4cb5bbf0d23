// Measures a node's processes, and holds them to two limits.
//
// job_memory_bytes is for each job in sum: its driver, the workers that are running or have last
// run its pieces, and what the node itself keeps for it. A job that is over has its largest worker
// killed, and then runs fewer pieces at once. Only when that cannot help does it fail.
//
// node_memory_bytes is for everything. When memory is tight, what is idle is freed. When it is
// full, the youngest large jobs are crowded out: their pieces run again, or they start again later.
// The oldest goes on, so one always finishes. Between two looks, each process keeps to its share of
// what was left (allowance.h). For the node's thread only.
#pragma once

#include <list>
#include <map>

#include "jobs/executor.h"
#include "worker/nursery.h"

namespace chunkwise::worker {

class MemoryWatch {
 public:
  enum class Verdict : uint8_t { kNone, kRunAgain, kTooLarge, kCrowdedOut };

  // What the pools keep that is at work for no job.
  struct Spares {
    // Ends idle workers until those that last served the job have no more than `room`.
    std::function<void(exchange::SpaceId job, uint64_t room)> fit_job;
    // Ends idle processes to free about that much.
    std::function<void(uint64_t bytes)> shed;
    std::function<uint64_t()> shared_bytes;
  };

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
    // What to add to the error of a job that was too large for its node, though within its limit.
    std::string remark() const;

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
    bool lacked_room_ = false;
  };

  MemoryWatch(Env& env, Nursery& nursery, uint64_t job_limit, Spares spares);

  Error too_large(std::string_view remark = "") const;
  Error crowded_out() const;

 private:
  struct Job {
    std::list<Seat*> seats;
    size_t pieces = 0;
    size_t most_pieces = SIZE_MAX;
    WaitList turn_ended;
    Time rival_seen;  // Another job that was large.
    // As last measured, without processes that are being ended:
    uint64_t bytes = 0;
    size_t workers = 0;
    Seat* largest = nullptr;  // A worker if it has one.

    const JobMemory& memory() const { return seats.front()->job_; }
  };

  Task<> watch();
  Task<> release_when_tight();
  std::chrono::milliseconds time_to_keep_freed() const;
  bool is_quiet() const;
  void measure(Job& job) const;
  uint64_t measure_node();
  bool is_large(const Job& job) const;
  void check_jobs();
  void check_node();
  void allow_growth();
  // Waiting would not help it.
  bool is_alone(const Job& job);
  // Null if nothing can help.
  Job* choose_victim();
  void condemn_largest(Job& job, bool is_crowded_out) const;

  Env& env_;
  Nursery& nursery_;
  uint64_t job_limit_;
  Spares spares_;
  Descriptor own_sizes_;
  uint64_t own_bytes_ = 0;
  std::map<exchange::SpaceId, Job> jobs_;
  Signal job_came_;
  Time looked_around_;
  Time large_job_seen_;
  // The last job that found no room though it had no rival: when it began, and since when.
  Time lone_job_;
  Time lone_since_;
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise::worker
