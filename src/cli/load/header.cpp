#include "cli/load/header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <span>

#include "base/text.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr size_t kRowsConsidered = 50;
constexpr size_t kRowsSampled = 2 * kRowsConsidered;

using Rows = std::span<const SampledRow>;

// Up to its last field that is not blank.
size_t width_of(const SampledRow& row) {
  return row.fields.rend() -
         std::ranges::find_if_not(row.fields.rbegin(), row.fields.rend(), is_blank);
}

std::vector<std::string> filled_fields(const SampledRow& row) {
  std::vector<std::string> fields = row.fields;
  std::erase_if(fields, is_blank);
  return fields;
}

bool fits(const SampledRow& row, size_t width) {
  return !row.malformed && row.fields.size() >= width && width_of(row) <= width;
}

bool names_all(const std::vector<std::string>& fields, const std::vector<std::string>& key) {
  return !key.empty() && std::ranges::all_of(key, [&](const std::string& name) {
    return std::ranges::count(fields, fold_name(name), fold_name) > 0;
  });
}

bool is_year(std::string_view field) {
  field = trim(field);
  return field.size() == 4 && (field.starts_with("19") || field.starts_with("20")) &&
         std::ranges::all_of(field, is_digit);
}

bool has_digit(std::string_view text) {
  return std::ranges::any_of(text, is_digit);
}

bool repeats_a_title(const SampledRow& row, Rows above) {
  return std::ranges::any_of(
      above.first(std::min(above.size(), kRowsConsidered)), [&](const SampledRow& title) {
        return std::ranges::equal(row.fields, title.fields, is_same_but_for_numbers) &&
               std::ranges::any_of(title.fields, is_word);
      });
}

// One way to read the file.
struct Candidate {
  Dialect dialect;
  Rows above;
  const SampledRow* row = nullptr;
  Rows below;
  size_t width = 0;
  size_t fitting = 0;  // Of the rows below.
  bool is_named = false;
  bool is_prose = false;  // It has spaces after its delimiters, unlike the next row.

  bool all_fit() const { return fitting == below.size(); }

  // Whether a column has such fields, and no others. Rows of words may be further headers.
  bool column_is(size_t place, bool (*is_such)(std::string_view)) const {
    bool any = false;
    for (const SampledRow& each : below) {
      if (place >= each.fields.size() || is_absent(each.fields[place]) ||
          std::ranges::none_of(each.fields, is_value)) {
        continue;
      }
      if (!is_such(each.fields[place])) return false;
      any = true;
    }
    return any;
  }

  // Whether most of a column's fields are such, in any kind of row.
  bool column_is_mostly(size_t place, bool (*is_such)(std::string_view)) const {
    int64_t lead = 0;
    for (const SampledRow& each : below) {
      if (place >= each.fields.size() || is_absent(each.fields[place])) continue;
      lead += is_such(each.fields[place]) ? 1 : -1;
    }
    return lead > 0;
  }

  // A word above a column of numbers or dates is not one of them.
  bool stands_out(const SampledRow& other) const {
    for (size_t place = 0; place < std::min(width, other.fields.size()); ++place) {
      if (is_word(other.fields[place]) && column_is(place, is_value)) return true;
    }
    return false;
  }
};

// A first line such as "sep=;" tells a spreadsheet the delimiter.
std::string declared_delimiter(std::string_view start) {
  const std::string_view line = start.substr(0, start.find_first_of("\r\n"));
  return line.size() == 5 && line.starts_with("sep=") ? std::string(1, line.back()) : "";
}

std::string delimiters_to_try(std::string_view start, const LoadOptions& options) {
  const std::string given =
      options.delimiter.empty() ? declared_delimiter(start) : options.delimiter;
  if (given.empty()) return std::string(kDelimiters);
  if (given == "tab" || given == "\\t") return "\t";
  if (given.size() == 1 && given != "\"") return given;
  throw Error(ErrorCode::kInvalidInput, "--delimiter takes one character, or tab");
}

bool is_padded(const SampledRow& row) {
  return width_of(row) > 1 &&
         std::ranges::all_of(std::span(row.fields).first(width_of(row)).subspan(1),
                             [](const std::string& text) { return text.starts_with(' '); });
}

// Whether a row above the header would be at home below it.
bool could_be_a_record(const SampledRow& row, const Candidate& header) {
  if (!fits(row, header.width) || header.stands_out(row)) return false;
  if (header.width == 1) return !header.row->after_blank;
  const std::vector<std::string> fields = filled_fields(row);
  const bool is_prose = is_padded(row) && !header.dialect.padded;
  if (fields.size() < 2 || is_prose || trim(fields[0]).ends_with(':')) return false;
  for (size_t place = 0; place < header.width && 2 * fields.size() <= header.width; ++place) {
    const auto lacks_it = [&](const SampledRow& each) {
      return place < each.fields.size() && is_blank(each.fields[place]);
    };
    if (lacks_it(row) && std::ranges::none_of(header.below, lacks_it)) return false;
  }
  return true;
}

// Whether `rows` begin with a header and its records, and not with lines such as "Account;DE89".
bool begin_a_table(Rows rows, const Candidate& header, const std::vector<std::string>& key) {
  const std::vector<std::string> fields = filled_fields(rows[0]);
  if (rows.size() < 2 || filled_fields(rows[1]).size() < std::min<size_t>(fields.size(), 2)) {
    return false;
  }
  const auto is_name = [&](const std::string& text) {
    return names_all(header.row->fields, {text});
  };
  if (std::ranges::count_if(fields, is_name) >= 2) return true;
  if (std::ranges::any_of(fields, has_digit) || rows[0].fields.size() != rows[1].fields.size()) {
    return false;
  }
  if (names_all(fields, key)) return true;
  const auto is_alike = [&](const SampledRow& row) {
    return !row.after_blank && filled_fields(row).size() == fields.size();
  };
  const Rows records(rows.begin() + 1, std::ranges::find_if_not(rows.subspan(1), is_alike));
  if (records.empty() || fields.size() != 2) return !records.empty() && fields.size() > 2;
  return records.size() > 1 && std::ranges::all_of(records, [](const SampledRow& row) {
           const std::string last = filled_fields(row).back();
           return is_value(last) && !is_date(trim(last));
         });
}

// Titles may be left out. Records and their header may not.
bool is_of_a_table(const SampledRow& row, const Candidate& header) {
  const std::vector<std::string> fields = filled_fields(row);
  const size_t names = filled_fields(*header.row).size();
  const auto has_rows = [](const std::string& text) {
    return text.find_first_of("\r\n") != text.npos;
  };
  return (fields.size() >= std::min<size_t>(names, 2) && is_value(fields[0])) ||
         (fields.size() > 2 && fields.size() == names && std::ranges::any_of(fields, is_value)) ||
         (row.malformed && std::ranges::any_of(fields, has_rows)) || could_be_a_record(row, header);
}

// Years and dates do name columns of other things.
bool has_a_records_value(const Candidate& header) {
  if (is_value(header.row->fields[0])) return true;
  for (size_t place = 0; place < header.width; ++place) {
    const std::string_view field = trim(header.row->fields[place]);
    if (!is_value(field)) continue;
    if (is_year(field) ? header.column_is(place, is_year)
                       : !is_date(field) || header.column_is(place, is_date)) {
      return true;
    }
  }
  return false;
}

bool has_capital(std::string_view field) {
  return std::ranges::any_of(field, absl::ascii_isupper);
}

bool is_lower_case(std::string_view field) {
  return std::ranges::any_of(field, absl::ascii_islower) && !has_capital(field);
}

// A header that nothing marks as one must be the first row, or be set apart from its titles.
bool is_plainly_the_header(const Candidate& header) {
  if (header.stands_out(*header.row) || header.row->after_blank) return true;
  return std::ranges::all_of(header.above, [&](const SampledRow& row) {
    return (row.fields.size() == header.row->fields.size() && width_of(row) == 1) ||
           row.fields[0].starts_with("sep=");
  });
}

// As in "Made by, Ann", or "Made by,Ann" and a blank line, above a table of text.
bool may_be_a_title(const Candidate& header) {
  if (header.below.size() < 2) return false;
  const bool is_apart = header.below[0].after_blank && !header.below[1].after_blank;
  return (is_apart || header.is_prose) && std::ranges::none_of(header.below[0].fields, is_value);
}

// Whether its commas are those of numbers, in rows that are more than lists of numbers.
bool has_decimal_commas(const Candidate& reading) {
  bool has_more = false;
  for (const SampledRow& row : reading.below) {
    for (const std::string& field : row.fields) {
      if (field.find(',') != field.npos && !is_value(field)) return false;
      has_more |= is_word(field) || is_date(field);
    }
  }
  return has_more;
}

std::string shown(char delimiter) {
  return delimiter == '\t' ? "tab" : fmt::format("'{}'", delimiter);
}

// `export` puts all names but the last in quotes. Readers of CSV see no difference, and other
// writers have no reason to, so this tells its files from those that people have arranged.
std::optional<Header> header_of_export(std::string_view start) {
  const std::string line(start.substr(0, start.find('\n')));
  Header header{.fields = absl::StrSplit(line, ','), .line = 1};
  if (header.fields.size() < 2) return std::nullopt;
  for (std::string& name : std::span(header.fields).first(header.fields.size() - 1)) {
    if (name.size() < 3 || !name.starts_with('"') || !name.ends_with('"')) return std::nullopt;
    name = name.substr(1, name.size() - 2);
  }
  if (!std::ranges::all_of(header.fields, is_column_name)) return std::nullopt;
  header.is_named = true;
  header.dialect.exported = header.fields;
  return header;
}

class HeaderFinder {
 public:
  HeaderFinder(std::string_view start, const std::vector<std::string>& key,
               const ColumnNames& names, const LoadOptions& options)
      : start_(start), key_(key), names_(names), options_(options) {
    const bool quoting = options.quotes != "none";
    const char newline = find_newline(start, quoting);
    const Escapes escapes = options.escapes == "all"                 ? Escapes::kAll
                            : options.escapes == "quoted" && quoting ? Escapes::kQuoted
                                                                     : Escapes::kNone;
    for (const char delimiter : delimiters_to_try(start, options)) {
      add_candidates(
          {.delimiter = delimiter, .newline = newline, .quoting = quoting, .escapes = escapes});
    }
    std::ranges::sort(all_, {}, [](const Candidate& each) {
      return std::pair(each.row->line, kDelimiters.find(each.dialect.delimiter));
    });
  }

  Header find() const {
    if (all_.empty() && options_.header_line != 0) {
      throw LineError(options_.header_line, "no row starts here to be the header");
    }
    if (all_.empty()) return {};
    const Candidate& best = choose();
    const std::string text = fmt::format("{}", fmt::join(best.row->fields, ", "));
    const bool is_header = options_.columns.empty();
    if ((is_header && !is_utf8(text)) || text.find('\0') != text.npos) {
      throw LineError(best.row->line,
                      "the text is not UTF-8; name its encoding, as in --encoding windows-1252");
    }
    if (is_header && !best.is_named && !key_.empty()) {
      throw LineError(best.row->line,
                      fmt::format("no header names the key ({}); this line has: {:.300}. If the "
                                  "file has no header, name its columns with --columns",
                                  fmt::join(key_, ", "), text));
    }
    // The reader says what is wrong with a malformed one.
    if (is_header && options_.header_line == 0 && !best.row->malformed) check_nothing_is_lost(best);
    if (is_header && options_.header_line != 0) check_later_file(best);
    return describe(best);
  }

 private:
  bool has_no_header() const { return !options_.columns.empty() && options_.header_line == 0; }

  void add_candidates(Dialect dialect) {
    const auto sample = [&] {
      return Rows(samples_.emplace_back(
          sample_csv_rows(start_, dialect, options_.header_line, kRowsSampled)));
    };
    const Rows plain = sample();
    dialect.padded = true;
    const Rows padded = sample();
    const size_t first = declared_delimiter(start_).empty() ? 0 : 1;
    for (size_t i = first; i < plain.size(); ++i) {
      const uint64_t line = plain[i].line;
      if (options_.header_line != 0 && line != options_.header_line) continue;
      if (options_.header_line == 0 && i >= (has_no_header() ? first + 1 : kRowsConsidered)) break;
      dialect.padded = is_padded(plain[i]);
      const Rows rows = dialect.padded ? padded : plain;
      const auto row = std::ranges::find(rows, line, &SampledRow::line);
      if (row == rows.end()) continue;
      Candidate each{
          dialect, {rows.begin(), row}, &*row, {row + (has_no_header() ? 0 : 1), rows.end()}};
      each.width = options_.columns.empty() ? width_of(*row) : options_.columns.size();
      each.fitting = std::ranges::count_if(each.below, [&](const SampledRow& other) {
        return fits(other, each.width) || repeats_a_title(other, each.above);
      });
      each.is_named = options_.columns.empty() && is_named(*row);
      each.is_prose = dialect.padded && i + 1 < plain.size() && !is_padded(plain[i + 1]);
      all_.push_back(each);
    }
  }

  bool is_named(const SampledRow& row) const {
    if (!key_.empty()) return names_all(row.fields, key_);
    return std::ranges::all_of(filled_fields(row),
                               [&](const auto& name) { return names_.is_known(name); });
  }

  const Candidate& choose() const {
    if (std::ranges::any_of(all_, &Candidate::is_named)) {
      const Candidate* first = first_that([](const Candidate& each) {
        return each.is_named && each.width > 1 && !each.row->malformed && each.all_fit();
      });
      if (first != nullptr) return *first;
      return *std::ranges::max_element(all_, {}, [](const Candidate& each) {
        return each.is_named ? each.row->fields.size() : 0;
      });
    }
    // A title with a comma would fit the rows of such a table.
    const auto decimal_table = std::ranges::find_if(all_, [](const Candidate& each) {
      return each.dialect.delimiter != ',' && each.width > 1 && each.all_fit() &&
             each.stands_out(*each.row) && has_decimal_commas(each);
    });
    const Candidate* first = first_that([&](const Candidate& each) {
      if (!options_.columns.empty()) return each.width > 1 && each.all_fit();
      if (each.dialect.delimiter == ',' && decimal_table != all_.end()) return false;
      // Names of groups of columns have gaps between them. pandas leaves the first names blank.
      const auto& fields = each.row->fields;
      const size_t filled = filled_fields(*each.row).size();
      const size_t lead = std::ranges::find_if_not(fields, is_blank) - fields.begin();
      return each.width > 1 && !each.row->malformed && 2 * each.fitting > each.below.size() &&
             (2 * filled > each.width || lead + filled == each.width);
    });
    if (first != nullptr) return *first;
    // One column, or rows that the reader will refuse.
    return *std::ranges::max_element(all_, {}, [&](const Candidate& each) {
      return std::pair(~each.row->line,
                       options_.columns.empty() ? each.row->fields.size() : each.fitting);
    });
  }

  // Of several on one line, the one whose delimiter is beyond doubt.
  const Candidate* first_that(const std::function<bool(const Candidate&)>& is_sound) const {
    const Candidate* best = nullptr;
    for (const Candidate& each : all_) {
      if (best != nullptr && each.row->line != best->row->line) break;
      if (!is_sound(each)) continue;
      if (best == nullptr || beats(each, *best)) {
        best = &each;
      } else if (!beats(*best, each)) {
        throw LineError(each.row->line,
                        fmt::format("the rows split into {0} fields at {1}, and into {2} at {3}; "
                                    "say --delimiter {1} or --delimiter {3}",
                                    best->width, shown(best->dialect.delimiter), each.width,
                                    shown(each.dialect.delimiter)));
      }
    }
    return best;
  }

  static bool beats(const Candidate& one, const Candidate& other) {
    if (one.all_fit() != other.all_fit()) return one.all_fit();
    if (other.dialect.delimiter == '\t') return false;
    return one.dialect.delimiter == '\t' ||
           (other.dialect.delimiter == ',' && has_decimal_commas(one));
  }

  void check_nothing_is_lost(const Candidate& best) const {
    const uint64_t line = best.row->line;
    const auto refuse = [&](uint64_t at) {
      throw LineError(at, fmt::format("this looks like part of a table, but the header seems to be "
                                      "on line {0}; save each table in a file of its own, or say "
                                      "--header-line {0} to leave out what is above it, or "
                                      "--header-line {1} if this is the header",
                                      line, at));
    };
    for (size_t i = 0; i < best.above.size(); ++i) {
      if (is_of_a_table(best.above[i], best) || begin_a_table(best.above.subspan(i), best, key_)) {
        refuse(best.above[i].line);
      }
    }
    // Under another delimiter this row may be a record, as "1;en,id,fr" is below "id;languages".
    for (const Candidate& rival : all_) {
      if (rival.dialect.delimiter == best.dialect.delimiter || rival.width < 2) continue;
      const auto same = std::ranges::find(rival.below, line, &SampledRow::line);
      if (rival.is_named && same != rival.below.end() && fits(*same, rival.width)) {
        refuse(rival.row->line);
      }
    }
    if (best.is_named) return;
    if (!has_a_records_value(best)) {
      if (!is_plainly_the_header(best)) refuse(best.above[0].line);
      if (may_be_a_title(best)) {
        throw LineError(line, fmt::format("this may be the header, or a title above the one on "
                                          "line {1}; say --header-line {0} or --header-line {1}",
                                          line, best.below[0].line));
      }
    }
    // Any row of words may be a record, as "Pending,Zoe,Withheld" above "2026-01-02,Ann,5". A load
    // with no key at all is asked for one.
    const bool is_like_a_record = has_a_records_value(best);
    if (!is_like_a_record && (options_.line_column.empty() || has_a_spoken_name(*best.row))) return;
    const std::string doubt =
        is_like_a_record
            ? "this looks like a record as much as a header"
            : fmt::format("no key shows whether \"{:.100}\" is the header or a record of words",
                          fmt::to_string(fmt::join(best.row->fields, ", ")));
    throw LineError(line, fmt::format("{}; say --header-line {} if it is the header, or name the "
                                      "columns with --columns if the file has none",
                                      doubt, line));
  }

  // --header-line is for every file, but `split` leaves the header in the first alone.
  void check_later_file(const Candidate& best) const {
    if (best.is_named || !names_.has_named_a_file() || has_a_spoken_name(*best.row)) return;
    throw LineError(best.row->line,
                    fmt::format("\"{:.100}\" has no column of the earlier files, so it may be a "
                                "record; load a file without a header by itself, with --columns, "
                                "or give one of these columns a --type if it is a header",
                                fmt::to_string(fmt::join(best.row->fields, ", "))));
  }

  bool has_a_spoken_name(const SampledRow& row) const {
    return std::ranges::any_of(filled_fields(row),
                               [&](const auto& field) { return is_spoken_of(field); });
  }

  // By the table, an earlier file or an option.
  bool is_spoken_of(const std::string& field) const {
    const auto is_it = [&](std::string_view name) { return fold_name(name) == fold_name(field); };
    const auto types_it = [&](std::string_view word) {
      return is_it(word.substr(0, word.find('=')));
    };
    return names_.is_known(field) || std::ranges::any_of(options_.types, types_it) ||
           std::ranges::any_of(options_.ignored, is_it);
  }

  Header describe(const Candidate& best) const {
    Header header{.dialect = best.dialect,
                  .fields = options_.columns,
                  .line = has_no_header() ? 0 : best.row->line,
                  .first_line = best.row->line};
    std::string scratch;
    for (size_t place = 0; place < best.width; ++place) {
      if (options_.columns.empty()) {
        const std::string& field = best.row->fields[place];
        header.fields.emplace_back(trim(marked_text(field, scratch).value_or(field)));
        header.is_bare &= header.fields.back() == field && !best.dialect.padded;
      }
      if (best.column_is(place, is_value)) header.value_places.push_back(place);
      if (best.column_is_mostly(place, has_digit)) header.digit_places.push_back(place);
    }
    for (const SampledRow& row : best.above) {
      Title& title = header.titles.emplace_back();
      title.is_like_a_record = options_.header_line != 0 && is_of_a_table(row, best);
      for (const std::string& field : std::span(row.fields).first(width_of(row))) {
        title.fields.emplace_back(trim(field));
      }
    }
    const auto is_in_lower_case = [](const SampledRow& row) {
      return std::ranges::all_of(filled_fields(row), is_lower_case);
    };
    header.is_named = best.is_named || options_.header_line != 0 ||
                      (!has_no_header() && !best.below.empty() && is_in_lower_case(*best.row) &&
                       !is_in_lower_case(best.below[0]));
    header.first_rows.assign(best.below.begin(), best.below.end());
    header.dialect.one_column = best.width == 1;
    if (options_.quotes.empty() && options_.escapes != "quoted" && best.width > 1 &&
        !has_quoted_names(header)) {
      header.dialect.width = best.width;
    }
    return header;
  }

  // Then quotes are not plain text in this file.
  bool has_quoted_names(const Header& header) const {
    bool quoted = false;
    for_each_line(start_, 1, header.dialect.newline, [&](std::string_view text, uint64_t line) {
      quoted |= line == header.line && text.starts_with('"');
    });
    return quoted;
  }

  std::string_view start_;
  const std::vector<std::string>& key_;
  const ColumnNames& names_;
  const LoadOptions& options_;
  std::deque<std::vector<SampledRow>> samples_;
  std::vector<Candidate> all_;  // By line.
};

}  // namespace

Header find_header(std::string_view start, const std::vector<std::string>& key,
                   const ColumnNames& names, const LoadOptions& options) {
  const bool is_as_usual = options.columns.empty() && options.header_line <= 1 &&
                           options.quotes != "none" && among(options.escapes, {"", "none"}) &&
                           among(options.delimiter, {"", ","});
  if (const auto header = header_of_export(start);
      header && is_as_usual && (key.empty() || names_all(header->fields, key))) {
    return *header;
  }
  return HeaderFinder(start, key, names, options).find();
}

}  // namespace chunkwise
