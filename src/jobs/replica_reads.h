// Opens a holder's own replicas for its share of a round. Neighbouring ranges are opened as one
// view, so that the work follows the share's runs more than its ranges. For the node's thread only.
#pragma once

#include "jobs/context.h"
#include "jobs/pieces.h"

namespace chunkwise::jobs {

struct ReplicaReads {
  std::vector<LocalPart> parts;  // In key order.
  std::vector<std::pair<KeyInterval, Error>> failures;
};

// Waits a little for replicas that lag. Throws kStale if the node does not know the table.
Task<ReplicaReads> open_replicas(Context& context, const Order& order);

}  // namespace chunkwise::jobs
