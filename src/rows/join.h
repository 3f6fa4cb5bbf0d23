// A source of records joined to a side (base/scratch.h), by merging the two in key order. Not
// thread-safe.
#pragma once

#include <memory>

#include "base/record_source.h"

namespace chunkwise::rows {

// `source` and `side` must outlive the result. The side is scanned from a record's key onwards, and
// need only be right about the keys that records have.
std::unique_ptr<RecordSource> join(RecordSource& source, const Schema& schema, RecordSource& side,
                                   const Schema& side_schema, std::vector<ColumnIndex> columns);

}  // namespace chunkwise::rows
