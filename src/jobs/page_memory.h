// The memory of the pages that a holder is reading or sending: an eighth of the node's. It is apart
// from that of clients' requests, which hold theirs while they wait for this. For the node's thread
// only.
#pragma once

#include "io/env.h"
#include "io/task_group.h"

namespace chunkwise::jobs {

class PageMemory {
 public:
  explicit PageMemory(Env& env) : env_(env) {}

  // Waits for room; more than there is, is granted alone. Throws kLimitExceeded if the whole node
  // has too little.
  Task<MemoryBudget::Reservation> reserve(uint64_t bytes);
  // Keeps the memory of pages that are on their way, until `release` gets the receipt that this
  // returns, or they seem to be lost. 0 for pages that are too small to matter.
  uint64_t keep(MemoryBudget::Reservation memory);
  void release(uint64_t receipt) { sent_.erase(receipt); }

 private:
  struct Sent {
    MemoryBudget::Reservation memory;
    TaskGroup expiry;
  };

  Env& env_;
  MemoryBudget budget_;
  std::map<uint64_t, Sent> sent_;  // By receipt.
};

}  // namespace chunkwise::jobs
