// The generated table as segments in temporary files, read as a worker reads them. One thread for
// each.
#pragma once

#include <vector>

#include "base/record_source.h"
#include "generator/generated_table.h"

namespace chunkwise {

struct StoredPiece {
  std::unique_ptr<RecordSource> source;
  uint64_t records = 0;
};

// Columns other than the key and `wanted` are empty, which is much quicker to make.
std::vector<StoredPiece> store_pieces(const GeneratedTable& table, const Schema& schema,
                                      std::vector<ColumnIndex> wanted, uint64_t table_records,
                                      uint64_t piece_records);

}  // namespace chunkwise
