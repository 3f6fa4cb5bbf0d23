// A page for which any of a table's records will do, or none. The driver's node gives some that it
// has itself, so it is no step.
#pragma once

#include "base/round.h"

namespace chunkwise {

// No other request has both `scattered` keys and `room`.
inline PageRequest sample_request(std::vector<ColumnIndex> columns, uint64_t records) {
  return {KeySet::all(), std::move(columns), records, /*scattered=*/true, {}, {}, /*room=*/1};
}

inline bool is_sample(const PageRequest& request) {
  return request.scattered && request.room > 0;
}

}  // namespace chunkwise
