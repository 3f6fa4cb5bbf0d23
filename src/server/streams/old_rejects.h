// The rejects that a table has from before a stream is given it. They may be the last copies of
// what an earlier topic had at those offsets. They may as well be this very topic's, since a
// batch's rejects commit before its offsets, and a backup or a removal can come in between.
#pragma once

#include <stop_token>

#include "base/record_batch.h"
#include "server/streams/topic_survey.h"

namespace chunkwise {

// Whether the stream would leave each of these rejects, or write it again with the same record.
// They are in key order, and at offsets that it has yet to read. It blocks, and throws if the
// brokers do not say, or it is stopped.
bool would_keep_rejects(const StreamInfo& stream, const RecordBatch& rejects, FetchRoom room,
                        const std::stop_token& stop);

}  // namespace chunkwise
