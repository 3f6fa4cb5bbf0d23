// A sample of a table from a node's own replicas, on which a driver tries a loop before it asks the
// cluster for anything. For the node's thread only.
#pragma once

#include "jobs/context.h"

namespace chunkwise::jobs {

// A few stretches of up to `most` records in all, at the round's snapshot and with its columns.
// There are fewer or none if the replicas are missing, late or slow.
Task<RecordBatch> read_sample(Context& context, const Round& round, const Schema& schema,
                              uint64_t most);

}  // namespace chunkwise::jobs
