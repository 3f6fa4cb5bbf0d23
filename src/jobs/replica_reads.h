// Opens a holder's own replicas for its share of a round. Neighbouring ranges are opened as one
// view, so that the work follows the share's runs more than its ranges. For the node's thread only.
#pragma once

#include "jobs/borrower.h"
#include "jobs/pieces.h"

namespace chunkwise::jobs {

struct ReplicaReads {
  std::vector<LocalPart> parts;  // In key order.
  std::vector<std::pair<KeyInterval, Error>> failures;
  Borrower::Loan loan;
  std::vector<KeyInterval> put_off;  // The share's last keys, for which the loan had no room.
};

// Waits a little for replicas that lag, and borrows ranges that the job's crew lacks.
// Throws kStale if the node does not know the table.
Task<ReplicaReads> open_replicas(Context& context, Borrower& borrower, const Order& order);

}  // namespace chunkwise::jobs
