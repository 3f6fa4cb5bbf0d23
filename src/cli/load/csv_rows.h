// Delimited text to rows of fields, through libcsv. For one thread.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "cli/load/escapes.h"

namespace chunkwise {

struct Dialect {
  char delimiter = ',';
  char newline = '\n';
  bool padded = false;  // Spaces after a delimiter are not data.
  bool quoting = true;  // Otherwise quotes are data.
  Escapes escapes = Escapes::kNone;
  bool one_column = false;
  // Its columns, if it is by `export`, which quotes all text and nothing else.
  std::vector<std::string> exported;
  // If not 0, a quoted field may not span lines that each look like a row of this many fields.
  size_t width = 0;
};

using Fields = std::span<const std::string_view>;

struct CsvRow {
  // What stood around the fields.
  struct Ends {
    bool has_mark = false;  // U+FEFF.
    bool begins_with_return = false;
    bool is_closed = false;         // By a quote.
    std::optional<size_t> returns;  // The CRs at its end, unless the file ends with its text.
  };

  Fields fields;
  uint64_t line = 0;  // Where it starts.
  bool after_blank = false;
  // Whether each field has quotes, if the row is as `export` wrote it. Then it is a record.
  std::span<const uint8_t> quoted;
  Ends ends;

  bool is_exported() const { return !quoted.empty(); }
};

// A row from a file's start, which may be a title and need not be well-formed.
struct SampledRow {
  std::vector<std::string> fields;
  uint64_t line = 0;
  bool after_blank = false;
  bool malformed = false;  // Then it is one line, split at every delimiter.
};

// A fault that knows its line.
class LineError : public Error {
 public:
  LineError(uint64_t line, std::string_view cause)
      : Error(ErrorCode::kInvalidInput, "line {}: {}", line, cause) {}
};

// Calls `sink` with each row that is not blank. A kInvalidInput, the sink's too, becomes a
// LineError.
void read_csv_rows(std::string_view text, uint64_t first_line, const Dialect& dialect,
                   const std::function<void(const CsvRow&)>& sink);

// The rows before the line `from`, and `count` more.
std::vector<SampledRow> sample_csv_rows(std::string_view text, const Dialect& dialect,
                                        uint64_t from, size_t count);

// LF, or CR if that ends most lines outside quotes.
char find_newline(std::string_view text, bool quoting);

// A spreadsheet shows the field ="007" as the text 007, whatever that looks like. This gives the
// text of such a field, in `scratch`.
std::optional<std::string_view> marked_text(std::string_view field, std::string& scratch);

// Calls `read` with each line, its end included, and that line's number.
void for_each_line(std::string_view text, uint64_t first_line, char newline,
                   const std::function<void(std::string_view, uint64_t)>& read);

}  // namespace chunkwise
