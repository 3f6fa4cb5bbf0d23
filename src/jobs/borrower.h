// Where no holder of a range may run a job's code, the records go to the code. A node of the job's
// crew scans the columns that the round needs, as any client would, and makes a segment of them in
// memory. Its pieces cannot tell that from a replica. For the node's thread only.
#pragma once

#include "jobs/calls.h"
#include "jobs/context.h"

namespace chunkwise::jobs {

class Borrower {
 public:
  // What one order has borrowed. Keep it for as long as the views.
  struct Loan {
    std::optional<Semaphore::Permit> turn;
    MemoryBudget::Reservation memory;
    uint64_t bytes = 0;  // As they came.
    uint64_t records = 0;
  };

  explicit Borrower(Context& context) : context_(context) {}

  // Gets a plain scan from whichever holders have its keys.
  std::function<Task<Answer>(Order)> scan;

  // Whether the order should leave its further keys for another.
  bool is_full(const Order& order, const Loan& loan) const;

  // `keys` lie in one range. The view has only the first of them if they take much memory. Throws
  // kUnavailable or kSnapshotExpired.
  Task<View> borrow(const Order& order, Schema schema, KeyInterval keys, Loan& loan);

 private:
  uint64_t most_bytes() const;
  Task<Page> read_page(const Order& order, RoundPtr round, const Schema& schema, KeyInterval run);

  Context& context_;
  Semaphore turns_{2 * context_.executor.slots() + 2};
};

}  // namespace chunkwise::jobs
