// Counts the rounds' results that are in a node's own memory, as a holder, a head or a driver's
// node. They cannot spill, and merging and sending them takes several times their size, so they get
// only a small part of node_memory_bytes. For the node's thread only.
#pragma once

#include <vector>

#include "exchange/placement.h"
#include "io/env.h"

namespace chunkwise::jobs {

class ResultMemory {
 public:
  // Some results of one job.
  class Charge {
   public:
    Charge(ResultMemory& memory, exchange::SpaceId job) : memory_(memory), job_(job) {}
    Charge(const Charge&) = delete;
    ~Charge() { set(0); }

    // Throws kOutOfMemory if they are too large for any job, and kCrowdedOut if they are too large
    // beside those of jobs that came first.
    void resize(uint64_t bytes);

   private:
    void set(uint64_t bytes);

    ResultMemory& memory_;
    exchange::SpaceId job_;
    uint64_t bytes_ = 0;
  };

  ResultMemory(Env& env, uint64_t job_memory_bytes)
      : env_(env), job_memory_bytes_(job_memory_bytes) {}

  uint64_t bytes() const { return total_; }
  uint64_t bytes_of(const exchange::SpaceId& job) const;

 private:
  using Held = std::pair<exchange::SpaceId, uint64_t>;

  Env& env_;
  uint64_t job_memory_bytes_;
  uint64_t total_ = 0;
  std::vector<Held> by_job_;  // In order of arrival.
};

}  // namespace chunkwise::jobs
