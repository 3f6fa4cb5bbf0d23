// Delimited text to rows of fields, through libcsv. For one thread.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "base/error.h"

namespace chunkwise {

struct Dialect {
  char delimiter = ',';
  char newline = '\n';
  bool padded = false;  // Spaces after a delimiter are not data.
  bool quoting = true;  // Otherwise quotes are data.
  // If not 0, a quoted field may not span lines that each look like a row of this many fields.
  size_t width = 0;
};

using Fields = std::span<const std::string_view>;

// A fault that knows its line.
class LineError : public Error {
 public:
  LineError(uint64_t line, std::string_view cause)
      : Error(ErrorCode::kInvalidInput, "line {}: {}", line, cause) {}
};

// Calls `sink` with each row that is not blank, and the line on which it starts. A kInvalidInput,
// the sink's too, becomes a LineError. Unless `strict`, stray quotes are data.
void read_csv_rows(std::string_view text, uint64_t first_line, const Dialect& dialect, bool strict,
                   const std::function<void(Fields, uint64_t line)>& sink);

// Calls `read` with each line, its end included, and that line's number.
void for_each_line(std::string_view text, uint64_t first_line, char newline,
                   const std::function<void(std::string_view, uint64_t)>& read);

}  // namespace chunkwise
