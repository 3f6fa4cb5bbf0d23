// The records of several views, one after another, so that one piece can span ranges.
// Not thread-safe.
#pragma once

#include <memory>
#include <vector>

#include "base/record_source.h"
#include "storage/view.h"

namespace chunkwise::worker {

// `views` are in key order and disjoint. A scan of keys that they lack throws kStale.
std::unique_ptr<RecordSource> join_views(std::vector<View> views, std::vector<ColumnBounds> bounds);

}  // namespace chunkwise::worker
