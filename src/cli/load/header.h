// Finds a delimited file's delimiter and header, and what its columns are called in the table.
#pragma once

#include <vector>

#include "cli/load/csv_rows.h"
#include "cli/load/options.h"

namespace chunkwise {

// Headers become the names that the table or the user has for them, and otherwise clean ones.
class ColumnNames {
 public:
  void add_known(std::string name) { known_.push_back(std::move(name)); }
  // With `keep_case`, a header that is a good name stays as it is.
  std::string resolve(std::string_view header, bool keep_case) const;

 private:
  std::vector<std::string> known_;
};

struct Header {
  Dialect dialect;
  std::vector<std::string> fields;  // As written.
  uint64_t line = 0;                // Where it starts; 0 if the file has none.
  uint64_t title_rows = 0;          // Above it.
};

// `start` is the file's first whole lines. The header is the widest row that names all of `key`.
// Throws kInvalidInput, also if records would be left out above it.
Header find_header(std::string_view start, const std::vector<std::string>& key,
                   const LoadOptions& options);

}  // namespace chunkwise
