#include "cli/load/header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

constexpr size_t kRowsConsidered = 50;

// One row of the file under one delimiter, as it would be if it were the header.
struct Candidate {
  Header header;
  bool names_key = false;
  size_t rows_as_wide = 0;
  bool mostly_named = false;

  // Without a key to go by, the first full row that is as wide as most.
  auto score() const {
    const size_t width = header.fields.size();
    return std::tuple(names_key, names_key ? width : 0, width > 1 && mostly_named, rows_as_wide);
  }
};

std::string delimiters_to_try(const LoadOptions& options) {
  if (options.delimiter.empty()) return ",;\t|";
  if (options.delimiter == "tab" || options.delimiter == "\\t") return "\t";
  if (options.delimiter.size() == 1 && options.delimiter != "\"") return options.delimiter;
  throw Error(ErrorCode::kInvalidInput, "--delimiter takes one character, or tab");
}

bool names_all(const std::vector<std::string>& fields, const std::vector<std::string>& key) {
  std::vector<std::string> folded(fields.size());
  std::ranges::transform(fields, folded.begin(), fold_name);
  return !key.empty() && std::ranges::all_of(key, [&](const std::string& name) {
    return std::ranges::count(folded, fold_name(name)) > 0;
  });
}

bool is_value(std::string_view field) {
  std::string scratch;
  field = trim(field);
  return std::ranges::any_of(field, is_digit) &&
         (read_number(field, '.', scratch) || read_number(field, ',', scratch) ||
          read_moment(field, DateOrder::kDayFirst) || read_moment(field, DateOrder::kMonthFirst));
}

std::vector<std::string> filled_fields(const Candidate& row) {
  std::vector<std::string> fields = row.header.fields;
  std::erase_if(fields, [](const std::string& field) { return trim(field).empty(); });
  return fields;
}

// Titles, and lines such as "Account;DE89 3704", may be left out. Records and their header may not.
bool is_of_a_table(const Candidate& row, const Candidate& next, const Candidate& header) {
  const std::vector<std::string> fields = filled_fields(row);
  const std::vector<std::string> names = filled_fields(header);
  if (fields.size() >= std::min<size_t>(names.size(), 2) && is_value(fields[0])) return true;
  if (fields.size() > 2 && fields.size() == names.size() && std::ranges::any_of(fields, is_value)) {
    return true;
  }
  if (&next == &header || filled_fields(next).size() < std::min<size_t>(fields.size(), 2)) {
    return false;
  }
  const auto is_word = [](const std::string& text) { return std::ranges::none_of(text, is_digit); };
  const auto is_name = [&](const std::string& text) { return names_all(names, {text}); };
  return std::ranges::count_if(fields, is_name) >= 2 ||
         (row.names_key && std::ranges::all_of(fields, is_word) &&
          row.header.fields.size() == next.header.fields.size());
}

// Where no key shows the header, a record could be taken for it. Years and dates do name columns,
// and pandas numbers them from 0.
bool is_a_record(const Candidate& row) {
  const std::vector<std::string> fields = filled_fields(row);
  if (fields.size() > 1 && fields[0] == "0" && fields[1] == "1") return false;
  return is_value(fields[0]) || std::ranges::any_of(fields, [](const std::string& field) {
           const bool year =
               field.size() == 4 && (field.starts_with("19") || field.starts_with("20"));
           return is_value(field) && !year && !read_moment(field, DateOrder::kDayFirst) &&
                  !read_moment(field, DateOrder::kMonthFirst);
         });
}

// `best` lies in an array, right after the rows above it.
void check_nothing_is_lost(const Candidate& best) {
  for (const Candidate* row = &best - best.header.title_rows; row != &best; ++row) {
    if (!is_of_a_table(row[0], row[1], best)) continue;
    throw LineError(row->header.line,
                    fmt::format("this looks like part of a table, but the header seems to be on "
                                "line {0}; save each table in a file of its own, or say "
                                "--header-line {0} to leave out what is above it",
                                best.header.line));
  }
  if (best.names_key || !is_a_record(best)) return;
  throw LineError(best.header.line,
                  fmt::format("this looks like a record, not a header; name the columns with "
                              "--columns, or say --header-line {} if it is the header",
                              best.header.line));
}

void add_candidates(std::vector<Candidate>& all, std::string_view start, Dialect dialect,
                    const std::vector<std::string>& key, uint64_t header_line) {
  std::vector<Candidate> rows;
  std::map<size_t, size_t> widths;
  read_csv_rows(start, 1, dialect, false, [&](Fields fields, uint64_t line) {
    if (rows.size() >= kRowsConsidered && line > header_line) return;
    Candidate row{{dialect, {fields.begin(), fields.end()}, line, rows.size()}};
    const auto named = std::ranges::count_if(fields, [](auto text) { return !trim(text).empty(); });
    row.mostly_named = 2 * static_cast<size_t>(named) > fields.size();
    row.names_key = names_all(row.header.fields, key);
    row.header.dialect.padded =
        fields.size() > 1 &&
        std::ranges::all_of(fields.subspan(1), [](auto text) { return text.starts_with(' '); });
    ++widths[fields.size()];
    rows.push_back(std::move(row));
  });
  for (Candidate& row : rows) {
    row.rows_as_wide = widths[row.header.fields.size()];
    all.push_back(std::move(row));
  }
}

}  // namespace

std::string ColumnNames::resolve(std::string_view header, bool keep_case) const {
  if (std::ranges::count(known_, header) > 0) return std::string(header);
  const std::string clean = clean_name(header);
  if (std::ranges::count(known_, clean) > 0 && !keep_case) return clean;
  const auto alike = std::ranges::find(known_, fold_name(header), fold_name);
  if (alike != known_.end()) return *alike;
  return keep_case && is_column_name(std::string(header)) ? std::string(header) : clean;
}

Header find_header(std::string_view start, const std::vector<std::string>& key,
                   const LoadOptions& options) {
  const bool old_mac = std::ranges::count(start, '\r') > 2 * std::ranges::count(start, '\n');
  std::vector<Candidate> rows;
  for (const char delimiter : delimiters_to_try(options)) {
    add_candidates(rows, start,
                   {.delimiter = delimiter,
                    .newline = old_mac ? '\r' : '\n',
                    .quoting = options.quotes != "none"},
                   key, options.header_line);
  }
  if (options.header_line != 0) {
    std::erase_if(rows,
                  [&](const Candidate& row) { return row.header.line != options.header_line; });
    if (rows.empty()) throw LineError(options.header_line, "no row starts here to be the header");
  }
  if (rows.empty()) return {};
  if (!options.columns.empty()) {
    const auto fitting = std::ranges::max_element(rows, {}, [&](const Candidate& row) {
      return row.header.fields.size() == options.columns.size() ? row.rows_as_wide : 0;
    });
    return {fitting->header.dialect, options.columns, options.header_line};
  }
  const Candidate& best = *std::ranges::max_element(rows, {}, &Candidate::score);
  const std::string shown = fmt::format("{}", fmt::join(best.header.fields, ", "));
  if (!is_utf8(shown) || shown.find('\0') != shown.npos) {
    throw LineError(best.header.line,
                    "the text is not UTF-8; name its encoding, as in --encoding windows-1252");
  }
  if (best.names_key || key.empty()) {
    if (options.header_line == 0) check_nothing_is_lost(best);
    return best.header;
  }
  throw LineError(best.header.line,
                  fmt::format("no header names the key ({}); this line has: {:.300}. If the file "
                              "has no header, name its columns with --columns",
                              fmt::join(key, ", "), shown));
}

}  // namespace chunkwise
