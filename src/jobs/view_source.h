// The views of a piece or a page, and those of its sides, as one source of records. Not
// thread-safe.
#pragma once

#include "base/record_source.h"
#include "base/scratch.h"
#include "storage/view.h"

namespace chunkwise::jobs {

struct SideViews {
  std::vector<View> views;  // In key order and disjoint; one at least.
  std::vector<ColumnIndex> columns;

  CW_FIELDS(views, columns)
};

// `views` are in key order and disjoint. A scan of keys that they lack throws kStale.
std::unique_ptr<RecordSource> open_views(std::vector<View> views, std::vector<ColumnBounds> bounds,
                                         std::vector<SideViews> sides);

}  // namespace chunkwise::jobs
