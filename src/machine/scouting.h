// Runs a program's scout (rewrite/scout.cpp) on a block, and works out which rows the body needs
// for its window to be exact wherever that can show.
#pragma once

#include "machine/abi.h"

namespace chunkwise::codegen {

class Scouting {
 public:
  // `scout` is null if the program has none.
  Scouting(Session& session, Kernel scout);

  // Null if it cannot tell, or has lately spared few rows.
  const RowBits* rows_needed(const ColumnBatch& batch, size_t base, size_t rows);

 private:
  bool run_scout(const ColumnBatch& batch, size_t first, size_t groups);
  size_t start_of_last_key(const ColumnBatch& batch, size_t base, size_t rows) const;

  Session& session_;
  Kernel scout_;
  size_t distance_ = 0;  // How many rows back the scout looks; zero if it is of no use.
  std::vector<ColumnView> columns_;
  RowBits needed_;
  int blocks_to_skip_ = 0;
};

}  // namespace chunkwise::codegen
