// Finds a delimited file's delimiter and header. Each row of its start, under each delimiter, is a
// way to read the file; the load goes on only if one of them stands out and loses no record.
#pragma once

#include <vector>

#include "cli/load/csv_rows.h"
#include "cli/load/names.h"
#include "cli/load/options.h"

namespace chunkwise {

// A row above the table.
struct Title {
  std::vector<std::string> fields;  // Trimmed, and without blank ones at the end.
  bool is_like_a_record = false;    // Then only --header-line made it a title.
};

struct Header {
  Dialect dialect;
  std::vector<std::string> fields;  // Trimmed, and without blank ones at the end.
  bool is_bare = true;              // None needed trimming.
  uint64_t line = 0;                // Where it starts; 0 if the file has none.
  uint64_t first_line = 1;          // Of the table.
  std::vector<Title> titles;

  // What tells a record from another header.
  bool is_named = false;               // The key, known names or its lower case showed it.
  std::vector<SampledRow> first_rows;  // Below it.
  std::vector<size_t> value_places;    // The columns that begin with numbers or dates.
  std::vector<size_t> digit_places;    // Those, and the ones with codes such as A17.
};

// `start` is the file's first whole lines. Throws kInvalidInput.
Header find_header(std::string_view start, const std::vector<std::string>& key,
                   const ColumnNames& names, const LoadOptions& options);

}  // namespace chunkwise
