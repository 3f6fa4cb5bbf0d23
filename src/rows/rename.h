// A scratch table that stands in for the job's own, and has only some of its columns (see
// Source::places). Not thread-safe.
#pragma once

#include <memory>

#include "base/record_source.h"
#include "base/scratch.h"

namespace chunkwise::rows {

// `schema` with its columns where the job's table has them. The others have no meaning.
Schema rename(const Schema& schema, const ColumnPlaces& places);

// `source` must outlive the result. A scan of a column that has no place throws kInvalidInput.
std::unique_ptr<RecordSource> rename(RecordSource& source, ColumnPlaces places);

}  // namespace chunkwise::rows
