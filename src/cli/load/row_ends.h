// MySQL escapes neither a carriage return nor U+FEFF. So at either end of a dump's row, one may be
// a part of a value, or the line end or mark of a file that was joined on. Plain values.
#pragma once

#include <map>

#include "cli/load/csv_rows.h"

namespace chunkwise {

class RowEnds {
 public:
  void add(const CsvRow& row);
  void merge(const RowEnds& later);
  // Throws a LineError if a value may have lost one. `has_mark` says that the file begins with a
  // byte-order mark, and `ends_in_text` that its last column can hold a carriage return.
  void check(bool has_mark, bool ends_in_text) const;

 private:
  struct Ending {
    uint64_t first_line = 0;
    bool is_line_end = false;  // It stands where no value can have it.
  };

  void add(size_t returns, Ending seen);

  std::map<size_t, Ending> endings_;  // By their number of carriage returns.
  std::optional<uint64_t> first_with_mark_;
  std::optional<uint64_t> first_with_return_;  // At its start.
};

}  // namespace chunkwise
