// The generated table as segments in temporary files, read as a worker reads them. One thread for
// each.
#pragma once

#include <vector>

#include "base/record_source.h"

namespace chunkwise {

struct StoredPiece {
  std::unique_ptr<RecordSource> source;
  uint64_t records = 0;
};

// Without `with_raw` that column is empty, which is much quicker to make.
std::vector<StoredPiece> store_pieces(uint64_t table_records, uint64_t piece_records,
                                      bool with_raw);

}  // namespace chunkwise
