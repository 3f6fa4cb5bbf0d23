#include "cli/load/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

using Sink = std::function<void(Fields, uint64_t)>;

class CsvReader {
 public:
  CsvReader(const Dialect& dialect, bool strict, const Sink& sink)
      : dialect_(dialect), strict_(strict), sink_(sink) {
    csv_init(&parser_, strict ? CSV_STRICT | CSV_STRICT_FINI : 0);
    csv_set_delim(&parser_, dialect.delimiter);
    if (dialect.padded) {
      csv_set_space_func(&parser_, [](unsigned char c) { return c == ' ' ? 1 : 0; });
    } else {
      csv_set_space_func(&parser_, [](unsigned char) { return 0; });
    }
  }
  CsvReader(const CsvReader&) = delete;
  ~CsvReader() { csv_free(&parser_); }

  void read(std::string_view line, uint64_t number) {
    if (!in_row_) {
      row_line_ = number;
      if (split_plain(line)) return emit();
      first_text_ = line;
      spanned_ = spanned_like_rows_ = 0;
    } else if (dialect_.width > 0 && line.find_first_not_of("\r\n") != line.npos) {
      ++spanned_;
      spanned_like_rows_ += looks_like_row(line) ? 1 : 0;
    }
    line = without_formula_marks(line);
    in_row_ = true;
    const size_t parsed = csv_parse(&parser_, line.data(), line.size(), on_field, on_row, this);
    if (failure_) std::rethrow_exception(failure_);
    if (parsed == line.size()) return;
    throw LineError(number, fmt::format("field {} has a stray quote; quote the whole field, and "
                                        "double the quotes inside it, or say --quotes none",
                                        ends_.size() + 1));
  }

  void finish() {
    const int status = csv_fini(&parser_, on_field, on_row, this);
    if (failure_) std::rethrow_exception(failure_);
    if (status == 0) return;
    throw LineError(row_line_,
                    "the file ends inside a quoted field; if its quotes are plain text, say "
                    "--quotes none");
  }

 private:
  // The library copies a byte at a time, which a line without quotes does not need.
  bool split_plain(std::string_view line) {
    while (line.ends_with('\n') || line.ends_with('\r')) {
      line.remove_suffix(1);
    }
    const char other_newline = dialect_.newline == '\n' ? '\r' : '\n';
    if (dialect_.quoting &&
        (dialect_.padded || line.find('"') != line.npos || line.find(other_newline) != line.npos)) {
      return false;
    }
    fields_.clear();
    for (size_t end = 0; (end = line.find(dialect_.delimiter)) != line.npos;) {
      fields_.push_back(line.substr(0, end));
      line.remove_prefix(end + 1);
    }
    fields_.push_back(line);
    return true;
  }

  // Prose has a space after its commas, and rows do not.
  bool looks_like_row(std::string_view line) const {
    const std::string spaced = {dialect_.delimiter, ' '};
    const bool prose =
        dialect_.delimiter != '\t' && !dialect_.padded && line.find(spaced) != line.npos;
    return !prose && delimiters_in(line) + 1 == dialect_.width;
  }

  size_t delimiters_in(std::string_view line) const {
    return std::ranges::count(line, dialect_.delimiter);
  }

  // Two stray quotes make one well-formed field of all the rows between them. Text seldom has a
  // row's worth of tabs, but one of its lines may have as many commas by chance.
  void check_span() const {
    if (spanned_like_rows_ == 0 || delimiters_in(first_text_) + 1 < dialect_.width) return;
    if (dialect_.delimiter != '\t' && spanned_like_rows_ < spanned_) return;
    throw LineError(row_line_,
                    "a quote opens a field that takes in the next lines, though they look like "
                    "rows; say --quotes none if quotes are plain text, or --quotes standard");
  }

  // Spreadsheets read ="0012" as the text 0012, so exporters write that to keep leading zeros.
  std::string_view without_formula_marks(std::string_view line) {
    if (line.find("=\"") == line.npos) return line;
    line_.clear();
    bool quoted = in_row_;
    bool at_start = !quoted;
    for (size_t i = 0; i < line.size(); ++i) {
      const char c = line[i];
      if (!at_start || !line.substr(i).starts_with("=\"")) line_ += c;
      quoted ^= c == '"';
      at_start = !quoted && (c == dialect_.delimiter || (at_start && dialect_.padded && c == ' '));
    }
    return line_;
  }

  static void on_field(void* data, size_t size, void* context) {
    auto& self = *static_cast<CsvReader*>(context);
    self.text_.append(static_cast<const char*>(data), size);
    self.ends_.push_back(self.text_.size());
  }

  // An exception must not pass through the C library.
  static void on_row(int /*terminator*/, void* context) {
    auto& self = *static_cast<CsvReader*>(context);
    self.fields_.clear();
    for (size_t start = 0; const size_t end : self.ends_) {
      self.fields_.push_back(std::string_view(self.text_).substr(start, end - start));
      start = end;
    }
    try {
      if (!self.failure_) {
        self.check_span();
        self.emit();
      }
    } catch (...) {
      self.failure_ = std::current_exception();
    }
    self.text_.clear();
    self.ends_.clear();
    self.in_row_ = false;
  }

  void emit() {
    if (std::ranges::all_of(fields_, [](auto field) { return trim(field).empty(); })) return;
    if (std::exchange(emitted_line_, row_line_) == row_line_ && strict_) {
      throw LineError(row_line_, "it has a line end of another kind (CR or LF) outside quotes");
    }
    try {
      sink_(fields_, row_line_);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kInvalidInput) throw;
      throw LineError(row_line_, error.what());
    }
  }

  const Dialect& dialect_;
  bool strict_;
  const Sink& sink_;
  csv_parser parser_{};
  bool in_row_ = false;
  uint64_t row_line_ = 0;
  uint64_t emitted_line_ = 0;
  std::string_view first_text_;  // The row's first line.
  size_t spanned_ = 0;           // Its other lines.
  size_t spanned_like_rows_ = 0;
  std::string line_;
  std::string text_;
  std::vector<size_t> ends_;
  std::vector<std::string_view> fields_;
  std::exception_ptr failure_;
};

}  // namespace

void read_csv_rows(std::string_view text, uint64_t first_line, const Dialect& dialect, bool strict,
                   const Sink& sink) {
  CsvReader reader(dialect, strict, sink);
  for_each_line(text, first_line, dialect.newline,
                [&](std::string_view line, uint64_t number) { reader.read(line, number); });
  reader.finish();
}

void for_each_line(std::string_view text, uint64_t first_line, char newline,
                   const std::function<void(std::string_view, uint64_t)>& read) {
  for (uint64_t number = first_line; !text.empty(); ++number) {
    const size_t size = std::min(text.find(newline), text.size() - 1) + 1;
    read(text.substr(0, size), number);
    text.remove_prefix(size);
  }
}

}  // namespace chunkwise
