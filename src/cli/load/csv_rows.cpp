#include "cli/load/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/text.h"
#include "cli/load/spellings.h"
#include "server/api/cells.h"

namespace chunkwise {
namespace {

using Sink = std::function<void(const CsvRow&)>;

constexpr std::string_view kLineEnds = "\r\n";

std::string_view without_end(std::string_view line) {
  return line.substr(0, line.find_last_not_of(kLineEnds) + 1);
}

std::string_view take_line(std::string_view& text, char newline) {
  const std::string_view line = text.substr(0, std::min(text.find(newline), text.size() - 1) + 1);
  text.remove_prefix(line.size());
  return line;
}

void split(std::string_view line, const Dialect& dialect, std::vector<std::string_view>& fields) {
  fields.clear();
  for (size_t end = 0; (end = line.find(dialect.delimiter)) != line.npos;) {
    fields.push_back(line.substr(0, end));
    line.remove_prefix(end + 1);
  }
  fields.push_back(line);
  if (!dialect.padded) return;
  for (std::string_view& field : fields) {
    field.remove_prefix(std::min(field.size(), field.find_first_not_of(' ')));
    field = field.substr(0, field.find_last_not_of(' ') + 1);
  }
}

class CsvReader {
 public:
  CsvReader(const Dialect& dialect, const Sink& sink) : dialect_(dialect), sink_(sink) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
    csv_set_delim(&parser_, dialect.delimiter);
    if (dialect.padded) {
      csv_set_space_func(&parser_, [](unsigned char c) { return c == ' ' ? 1 : 0; });
    } else {
      csv_set_space_func(&parser_, [](unsigned char) { return 0; });
    }
  }
  CsvReader(const CsvReader&) = delete;
  ~CsvReader() { csv_free(&parser_); }

  bool in_row() const { return in_row_ || !masked_.empty(); }

  void read(std::string_view line, uint64_t number) {
    if (dialect_.escapes == Escapes::kNone) return read_plain(line, number);
    if (masked_.empty()) masked_line_ = number;
    if (!mask_escapes(line, dialect_.escapes, in_row_, masked_)) read_masked();
  }

  void finish() {
    if (!masked_.empty()) read_masked();
    at_line_end_ = true;
    const int status = csv_fini(&parser_, on_field, on_row, this);
    if (failure_) std::rethrow_exception(failure_);
    if (status == 0) return;
    throw quote_fault(row_line_, "the file ends inside a quoted field",
                      "if its quotes are plain text, say --quotes none");
  }

 private:
  void read_masked() { read_plain(std::exchange(masked_, {}), masked_line_); }

  void read_plain(std::string_view line, uint64_t number) {
    if (!dialect_.exported.empty()) find_quoted_fields(line);
    note_end(line);
    if (!in_row_) {
      row_line_ = number;
      // Files that were joined each bring their mark.
      row_ends_.has_mark = line.starts_with(kByteOrderMark);
      line = without_byte_order_mark(line);
      row_ends_.begins_with_return = line.starts_with('\r');
      while (line.starts_with('\r') || line.starts_with('\n')) {
        line.remove_prefix(1);
      }
      if (split_plain(without_end(line))) return emit();
      first_delimiters_ = delimiters_in(line);
      spanned_ = spanned_like_rows_ = 0;
      has_escaped_quote_ = false;
    } else if (dialect_.width > 0 && line.find_first_not_of(kLineEnds) != line.npos) {
      ++spanned_;
      spanned_like_rows_ += looks_like_row(line) ? 1 : 0;
    }
    has_escaped_quote_ |= line.find("\\\"") != line.npos;
    line = without_formula_marks(line);
    in_row_ = true;
    const std::string_view text = without_end(line);
    at_line_end_ = false;
    parse(text, number);
    at_line_end_ = true;
    parse(line.substr(text.size()), number);
  }

  void note_end(std::string_view line) {
    const std::string_view text = without_end(line);
    const std::string_view end = line.substr(text.size());
    row_ends_.is_closed = dialect_.quoting && text.ends_with('"');
    row_ends_.returns.reset();
    if (!end.empty()) row_ends_.returns = std::ranges::count(end, '\r');
  }

  // Any other advice would have the backslashes stored.
  LineError quote_fault(uint64_t line, std::string_view cause, std::string_view advice) const {
    constexpr std::string_view kForEscapes =
        "if \\\" stands for a quote, say --escapes quoted for a file of Spark, or --escapes all "
        "for "
        "one of MySQL; otherwise ";
    return {line, fmt::format("{}; {}{}", cause, has_escaped_quote_ ? kForEscapes : "", advice)};
  }

  void parse(std::string_view text, uint64_t number) {
    const size_t parsed = csv_parse(&parser_, text.data(), text.size(), on_field, on_row, this);
    if (failure_) std::rethrow_exception(failure_);
    if (parsed == text.size()) return;
    throw quote_fault(
        number, fmt::format("field {} has a stray quote", ends_.size() + 1),
        "quote the whole field, and double the quotes inside it, or say --quotes none");
  }

  // The library does not tell.
  void find_quoted_fields(std::string_view line) {
    if (!in_row_) quoted_fields_.assign(1, 0);
    for (bool inside = in_row_; const char c : line) {
      if (c == '"') {
        inside = !inside;
        quoted_fields_.back() = 1;
      } else if (!inside && c == dialect_.delimiter) {
        quoted_fields_.push_back(0);
      }
    }
  }

  // A word without quotes shows a header, or a row that somebody has added.
  bool is_as_exported() const {
    if (dialect_.exported.empty() || fields_.size() < 2 ||
        quoted_fields_.size() != fields_.size()) {
      return false;
    }
    // A record of the columns' names has its first one bare, unlike any header.
    const bool has_names = std::ranges::count(dialect_.exported, fields_[0]) > 0 &&
                           std::ranges::count(quoted_fields_, 0) < std::ssize(fields_);
    for (size_t i = has_names ? 1 : 0; i < fields_.size(); ++i) {
      const std::string_view field = fields_[i];
      if (quoted_fields_[i] != 0 || field.empty() || is_digit(field[0]) || field[0] == '-')
        continue;
      if (!among(field, {"true", "false", "nan", "inf", "NaN", "Infinity"})) return false;
    }
    return true;
  }

  LineError other_line_end() const {
    return {row_line_, "it has a line end of another kind (CR or LF) outside quotes"};
  }

  // The library copies a byte at a time, which a line without quotes does not need.
  bool split_plain(std::string_view line) {
    if (dialect_.quoting && line.find('"') != line.npos) return false;
    split(line, dialect_, fields_);
    quoted_ = false;
    // Without quotes it can only be data, and two rows would show by their number of fields.
    const bool is_data = !dialect_.quoting && fields_.size() > 1;
    if (!is_data && line.find(dialect_.newline == '\n' ? '\r' : '\n') != line.npos) {
      throw other_line_end();
    }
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
    if (spanned_like_rows_ == 0 || first_delimiters_ + 1 < dialect_.width) return;
    if (dialect_.delimiter != '\t' && spanned_like_rows_ < spanned_) return;
    throw quote_fault(
        row_line_, "a quote opens a field that takes in the next lines, though they look like rows",
        "say --quotes none if quotes are plain text, or --quotes standard");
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
        if (!self.at_line_end_) throw self.other_line_end();
        self.check_span();
        self.quoted_ = true;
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
    if (dialect_.escapes != Escapes::kNone) {
      unmasked_.resize(fields_.size());
      std::ranges::transform(fields_, unmasked_, fields_.begin(), unmask_escapes);
    }
    // Programs write "" for a row of one empty field, so that it is not taken for a blank line.
    const bool exported = is_as_exported();
    const bool blank = !exported && std::ranges::all_of(fields_, is_blank) &&
                       !(quoted_ && fields_.size() == 1 && dialect_.one_column);
    const bool after_blank = std::exchange(after_blank_, blank);
    if (blank) return;
    try {
      sink_({fields_, row_line_, after_blank,
             std::span(quoted_fields_).first(exported ? fields_.size() : 0), row_ends_});
    } catch (const LineError&) {
      throw;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kInvalidInput) throw;
      throw LineError(row_line_, error.what());
    }
  }

  const Dialect& dialect_;
  const Sink& sink_;
  csv_parser parser_{};
  bool in_row_ = false;
  uint64_t row_line_ = 0;
  CsvRow::Ends row_ends_;
  bool at_line_end_ = false;
  bool quoted_ = false;  // Some field of the row.
  bool after_blank_ = false;
  bool has_escaped_quote_ = false;  // The row has \", which was not read as one.
  size_t first_delimiters_ = 0;     // In the row's first line.
  size_t spanned_ = 0;              // Its other lines.
  size_t spanned_like_rows_ = 0;
  std::string masked_;        // Lines whose ends are escaped,
  uint64_t masked_line_ = 0;  // and the first one's number.
  std::vector<std::string> unmasked_;
  std::string line_;
  std::string text_;
  std::vector<size_t> ends_;
  std::vector<uint8_t> quoted_fields_;
  std::vector<std::string_view> fields_;
  std::exception_ptr failure_;
};

}  // namespace

void read_csv_rows(std::string_view text, uint64_t first_line, const Dialect& dialect,
                   const Sink& sink) {
  CsvReader reader(dialect, sink);
  for_each_line(text, first_line, dialect.newline,
                [&](std::string_view line, uint64_t number) { reader.read(line, number); });
  reader.finish();
}

std::vector<SampledRow> sample_csv_rows(std::string_view text, const Dialect& dialect,
                                        uint64_t from, size_t count) {
  std::vector<SampledRow> rows;
  bool after_blank = false;
  for (uint64_t line = 1; !text.empty() && count > 0;) {
    SampledRow row{.line = line, .after_blank = after_blank};
    const Sink keep = [&](const CsvRow& read) {
      row.fields.assign(read.fields.begin(), read.fields.end());
    };
    const std::string_view whole = text;
    try {
      CsvReader reader(dialect, keep);
      do {
        reader.read(take_line(text, dialect.newline), line++);
      } while (reader.in_row() && !text.empty());
      reader.finish();
    } catch (const LineError&) {
      std::tie(text, line, row.malformed) = std::tuple(whole, row.line + 1, true);
      std::vector<std::string_view> fields;
      split(without_end(take_line(text, dialect.newline)), dialect, fields);
      keep({fields});
    }
    after_blank = std::ranges::all_of(row.fields, is_blank);
    if (after_blank) continue;
    count -= row.line >= from ? 1 : 0;
    rows.push_back(std::move(row));
  }
  return rows;
}

char find_newline(std::string_view text, bool quoting) {
  if (text.find('\n') == text.npos) return text.find('\r') == text.npos ? '\n' : '\r';
  int64_t lead = 0;  // Of CR.
  bool quoted = false;
  for (size_t i = 0; i < text.size(); ++i) {
    if (quoting && text[i] == '"') {
      quoted = !quoted && (i == 0 || std::isalnum(static_cast<uint8_t>(text[i - 1])) == 0);
    } else if (!quoted && (text[i] == '\r' || text[i] == '\n')) {
      const std::string_view ends = text.substr(i, text.find_first_not_of(kLineEnds, i) - i);
      lead += ends.find('\n') == ends.npos ? 1 : -1;
      i += ends.size() - 1;
    }
  }
  return lead > 0 ? '\r' : '\n';
}

std::optional<std::string_view> marked_text(std::string_view field, std::string& scratch) {
  if (field.size() < 3 || !field.starts_with("=\"") || !field.ends_with('"')) return std::nullopt;
  field = field.substr(2, field.size() - 3);
  scratch.clear();
  for (size_t i = 0; i < field.size(); ++i) {
    if (field[i] == '"' && !field.substr(++i).starts_with('"')) return std::nullopt;
    scratch += field[i];
  }
  return scratch;
}

void for_each_line(std::string_view text, uint64_t first_line, char newline,
                   const std::function<void(std::string_view, uint64_t)>& read) {
  for (uint64_t number = first_line; !text.empty(); ++number) {
    read(take_line(text, newline), number);
  }
}

}  // namespace chunkwise
