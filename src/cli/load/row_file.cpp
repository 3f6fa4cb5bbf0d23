#include "cli/load/row_file.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "cli/load/bare_totals.h"
#include "cli/load/spellings.h"
#include "cli/load/totals.h"
#include "server/api/json_records.h"

namespace chunkwise {
namespace {

constexpr BlockSize kFewRows = {1 << 20, 1000};
constexpr size_t kMostRemarks = 5;
constexpr size_t kMostNamed = 5;  // Rows in a note.

uint64_t line_at(std::string_view text, size_t position, char newline) {
  return std::ranges::count(text.substr(0, position), newline);
}

std::string listed(std::span<const std::string> first, size_t count) {
  return fmt::format("{}{}", fmt::join(first, ", "),
                     count > first.size() ? fmt::format(" and {} more", count - first.size()) : "");
}

}  // namespace

RowFile::RowFile(std::filesystem::path path, const LoadOptions& options,
                 const std::vector<std::string>& key, ColumnNames& names)
    : path_(std::move(path)), options_(options) {
  try {
    Bytes start;
    TextFile file(path_, options.encoding);
    file.read(start);
    has_mark_ = file.has_mark();
    const size_t first = start.find_first_not_of(" \t\r\n");
    const bool named_json = absl::StrContains(path_.filename().string(), "json");
    const size_t second = start.find_first_not_of(" \t\r\n", first + 1);
    const bool has_objects = second != Bytes::npos && start[second] == '{';
    if (first != Bytes::npos &&
        (start[first] == '{' || (start[first] == '[' && (named_json || has_objects)))) {
      format_ = start[first] == '{' ? TextFormat::kJsonLines : TextFormat::kJsonArray;
      header_.dialect.newline = find_newline(start, false);
      return;
    }
    if (Bytes more; file.read(more)) {
      start.resize(std::min(start.size(), start.find_last_of("\r\n")));
    }
    if (start.find("\n{\"") != Bytes::npos &&
        absl::StrContains(path_.extension().string(), "json")) {
      throw LineError(1 + line_at(start, first, '\n'),
                      "it does not start with '{', as each line of JSON Lines must; remove it");
    }
    header_ = find_header(start, key, names, options);
    later_headers_ = LaterHeaders(header_, key, options.second_header);
  } catch (const Error& error) {
    throw blame(error);
  }
  // A header that is good as it stands, and that the user spells the same way, is left alone.
  const std::vector<std::string>& fields = header_.fields;
  const bool keep_case =
      header_.is_bare && std::ranges::all_of(fields, is_column_name) &&
      std::ranges::all_of(key, [&](const auto& name) { return std::ranges::count(fields, name); });
  try {
    columns_ =
        names.name_all(fields, options.ignored, keep_case, [](size_t, size_t) { return true; });
  } catch (const Error& error) {
    throw blame(LineError(header_.first_line, error.what()));
  }
}

void RowFile::for_each_block(BlockSize size, const std::function<void(TextBlock)>& take) const {
  read_blocks(size, [&](TextBlock block) {
    take(std::move(block));
    return true;
  });
}

void RowFile::read_blocks(BlockSize size, const std::function<bool(TextBlock)>& take) const {
  bool taking = false;
  try {
    TextFile file(path_, options_.encoding);
    cut_into_blocks(file, format_, header_, size, [&](TextBlock block) {
      taking = true;
      const bool goes_on = take(std::move(block));
      taking = false;
      return goes_on;
    });
  } catch (const Error& error) {
    if (taking) throw;
    throw blame(error);
  }
}

Survey RowFile::survey(const TextBlock& block, const std::vector<std::string>& key) const {
  Survey survey{.lines = block.lines,
                .bytes = block.text.size(),
                .is_json = format_ != TextFormat::kDelimited,
                .is_last = block.is_last};
  if (block.first_line == header_.first_line) survey.lines += header_.first_line - 1;
  std::ranges::transform(key, std::back_inserter(survey.key), fold_name);
  const LineSink add = [&](std::span<Cell> row, uint64_t line) { survey.add(row, line); };
  if (format_ != TextFormat::kDelimited) {
    read_json(block, add);
    return survey;
  }
  const auto add_row = cells_for(add);
  const bool is_dump = header_.dialect.escapes == Escapes::kAll && header_.dialect.newline == '\n';
  survey.headers = read_rows(block, [&](const CsvRow& row, bool is_last) {
    if (is_dump && !is_named_as_totals(row.line)) survey.row_ends.add(row);
    const bool is_suspect =
        options_.totals != "load" && (may_be_totals(row, is_last) || is_ruled_line(row));
    if (!is_suspect && !is_named_as_totals(row.line)) return add_row(row);
    survey.lacks_rows = true;
  });
  return survey;
}

void RowFile::settle(Survey& survey, ColumnNames& names) {
  try {
    survey.headers.check();
  } catch (const Error& error) {
    throw blame(error);
  }
  if (survey.lacks_rows) find_totals(survey);
  for (const uint64_t line : options_.totals_lines) {
    if (std::ranges::binary_search(totals_, line)) continue;
    throw blame(LineError(line, "--totals names it, but no row of the table starts here"));
  }
  if (format_ != TextFormat::kDelimited) return name_members(survey, names);
  if (options_.totals != "load" && header_.dialect.exported.empty()) check_for_bare_totals(survey);
  check_row_ends(survey);
}

void RowFile::check_row_ends(const Survey& survey) const {
  if (survey.headers.left_out > 0 || columns_.empty()) return;  // Files were joined.
  const ColumnSurvey* const last = survey.find(columns_.back());
  const auto fits = [&](Reading reading) {
    return last->values > 0 && !last->identifier && last->fits(reading);
  };
  using enum Reading;
  const bool ends_in_text =
      last != nullptr &&
      std::ranges::none_of(std::array{kPoint, kComma, kBool, kDayFirst, kMonthFirst}, fits);
  try {
    survey.row_ends.check(has_mark_, ends_in_text);
  } catch (const Error& error) {
    throw blame(error);
  }
}

void RowFile::check_second_header(const RowFile& other) const {
  const SampledRow& ours = *later_headers_.skipped_row();
  const SampledRow& theirs = *other.later_headers_.skipped_row();
  const auto field = [](const SampledRow& row, size_t place) {
    return place < row.fields.size() ? trim(row.fields[place]) : "";
  };
  bool agrees = false;
  for (size_t place = 0; place < columns_.size(); ++place) {
    const auto there = std::ranges::find(other.columns_, columns_[place]);
    if (columns_[place].empty() || there == other.columns_.end()) continue;
    agrees = field(ours, place) == field(theirs, there - other.columns_.begin());
    if (!agrees) break;
  }
  if (agrees) return;
  throw blame(LineError(
      ours.line, fmt::format("this looks like a second header, but differs from line {} of {}, so "
                             "one of them may be a record; load those files apart, with "
                             "--second-header skip to leave the row out, or --second-header load "
                             "to keep it",
                             theirs.line, other.path_.string())));
}

void RowFile::name_members(Survey& survey, ColumnNames& names) {
  const std::vector<ColumnSurvey>& members = survey.columns;
  std::ranges::transform(members, std::back_inserter(header_.fields), &ColumnSurvey::name);
  const std::vector<std::string>& key = survey.key;
  // If two meet in some other record, it is refused for giving a column twice.
  const auto together = [&](size_t one, size_t other) {
    return names.are_two_members(members[one].name, members[other].name, key) ||
           members[one].given.line == members[other].given.line ||
           members[one].given.count + members[other].given.count > survey.rows;
  };
  try {
    columns_ = names.name_members(header_.fields, options_.ignored, together);
  } catch (const Error& error) {
    throw blame(error);
  }
  survey.rename(columns_);
}

// Then the user has seen to the rows that may be either.
bool RowFile::are_totals_named() const {
  if (options_.totals_lines.empty()) return false;
  bool any = false;
  bool is_apart = false;  // As remarks are, from the table.
  for_each_block(kAnyBlock, [&](const TextBlock& block) {
    read_rows(block, [&](const CsvRow& row, bool /*is_last*/) {
      is_apart = is_named_as_totals(row.line) && (is_apart || row.after_blank || !holds_sums(row));
      any |= is_named_as_totals(row.line) && !is_apart;
    });
  });
  return any;
}

bool RowFile::is_ruled_line(const CsvRow& row) const {
  if (row.is_exported()) return false;
  if (columns_.size() > 1) return is_ruled(row.fields);
  // In one column such a value may be a record, except where an SQL shell writes it.
  const std::string_view field = trim(row.fields[0]);
  const bool is_count =
      field.starts_with('(') && field.size() > 1 && is_digit(field[1]) &&
      (field.ends_with(" rows)") || field.ends_with(" row)") || field.ends_with(" affected)"));
  return is_count || (header_.line != 0 && row.line == header_.line + 1 && is_ruled(row.fields));
}

// On one thread, since a total is known by the sum of the rows above it.
void RowFile::find_totals(Survey& survey) {
  const LineSink add = [&](std::span<Cell> row, uint64_t line) { survey.add(row, line); };
  const auto add_row = cells_for(add);
  const auto take = [&](const CsvRow& row, bool is_totals) {
    for (size_t place = 0; !is_totals && place < std::min(row.fields.size(), columns_.size());
         ++place) {
      if (is_label_of_totals(row.fields[place])) labelled_.insert(place);
    }
    if (!is_totals) return add_row(row);
    totals_.push_back(row.line);
    if (first_totals_.size() == kMostNamed) return;
    first_totals_.push_back(fmt::format("line {} (\"{:.60}\")", row.line, label_of(row.fields)));
  };
  const bool looks = !options_.totals.empty() || !are_totals_named();
  std::vector<bool> in_key;
  for (const std::string& name : columns_) {
    in_key.push_back(std::ranges::count(survey.key, fold_name(name)) > 0);
  }
  TotalsFinder finder(std::move(in_key), options_, take);
  std::vector<uint64_t> ruled;
  for_each_block(kAnyBlock, [&](const TextBlock& block) {
    try {
      read_rows(block, [&](const CsvRow& row, bool is_last) {
        if (is_named_as_totals(row.line)) return take(row, true);
        if (options_.totals == "load") return;
        if (is_ruled_line(row)) {
          ruled.push_back(row.line);
          return take(row, true);
        }
        if (looks) return finder.add(row, is_last);
        if (may_be_totals(row, is_last)) take(row, false);
      });
      if (block.is_last) finder.finish();
    } catch (const Error& error) {
      throw blame(error);
    }
  });
  std::ranges::sort(totals_);
  if (ruled.empty() || options_.totals == "skip") return;
  const std::set<uint64_t>& named = options_.totals_lines;
  throw blame(LineError(
      ruled[0], fmt::format("this looks like a ruled line; say --totals {} to leave such lines "
                            "out, or --totals {} if they are records",
                            named.empty() ? "skip" : lines_to_give(named, ruled, false),
                            option_to_load(named))));
}

void RowFile::check_for_bare_totals(const Survey& survey) const {
  std::vector<size_t> places;
  for (size_t place = 0; place < columns_.size(); ++place) {
    const ColumnSurvey* const column = survey.find(columns_[place]);
    if (column == nullptr || column->blanks == 0 || column->values == 0) continue;
    const bool has_amounts = (column->fits(Reading::kPoint) && column->has_fraction[0]) ||
                             (column->fits(Reading::kComma) && column->has_fraction[1]);
    if (!has_amounts) places.push_back(place);
  }
  if (places.empty() && labelled_.empty()) return;
  const auto is_left_out = [&](uint64_t line) { return std::ranges::binary_search(totals_, line); };
  BareTotalsFinder finder(columns_.size(), places, labelled_, survey.rows);
  bool at_end = false;
  read_blocks(kFewRows, [&](const TextBlock& block) {
    read_rows(block, [&](const CsvRow& row, bool /*is_last*/) {
      finder.add(row, is_left_out(row.line) && may_be_totals(row, false));
    });
    at_end = block.is_last;
    return finder.wants_more();
  });
  std::vector<uint64_t> lines = finder.lines(at_end);
  if (std::ranges::all_of(lines, is_left_out)) return;
  const uint64_t first = *std::ranges::find_if_not(lines, is_left_out);
  throw blame(LineError(
      first,
      fmt::format("this looks like a row of totals, since it has a gap or such a word, and holds "
                  "the sum of other rows; say --totals {} if all rows are records, as payments "
                  "are, or give the lines of all totals, as in --totals {}, to leave them out",
                  option_to_load(options_.totals_lines),
                  lines_to_give(options_.totals_lines, lines, !at_end))));
}

SummingRows RowFile::find_summing_rows(const Survey& survey) const {
  if (format_ != TextFormat::kDelimited) return {};
  // Of two names, people too quote only the first, as Excel takes a file that begins ID for SYLK.
  const bool is_exported = !header_.dialect.exported.empty();
  if (is_exported && columns_.size() > 2) return {};
  std::vector<const ColumnSurvey*> amounts;
  for (const std::string& name : columns_) {
    amounts.push_back(std::ranges::count(survey.key, fold_name(name)) > 0 ? nullptr
                                                                          : survey.find(name));
  }
  SummingRowsFinder finder(amounts, survey.last_line, is_exported);
  if (!finder.wants_more()) return {};
  read_blocks(kFewRows, [&](const TextBlock& block) {
    read_rows(block, [&](const CsvRow& row, bool /*is_last*/) {
      if (!std::ranges::binary_search(totals_, row.line)) finder.add(row);
    });
    return finder.wants_more();
  });
  return finder.found();
}

std::vector<std::string> RowFile::notes(const Survey& survey) const {
  std::vector<std::string> notes;
  const auto note = [&](bool applies, const std::string& text) {
    if (applies) notes.push_back(fmt::format("{}: {}", path_.string(), text));
  };
  std::vector<std::string> titles;
  for (Title row : header_.titles) {
    if (titles.size() == kMostNamed) break;
    std::erase(row.fields, "");
    const std::string title = fmt::format("{}", fmt::join(row.fields, " "));
    titles.push_back(is_utf8(title) ? fmt::format("{:?}", fmt::format("{:.60}", title))
                                    : "a title");
  }
  note(!titles.empty(), fmt::format("the {} on line {}, and what is above it is left out: {}",
                                    header_.line == 0 ? "table starts" : "header is",
                                    header_.first_line, listed(titles, header_.titles.size())));
  std::vector<std::string> renamed;
  std::vector<std::string> ignored;
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (columns_[i].empty()) {
      ignored.push_back(fmt::format("\"{}\"", header_.fields[i]));
    } else if (columns_[i] != header_.fields[i]) {
      renamed.push_back(fmt::format("\"{}\" as {}", header_.fields[i], columns_[i]));
    }
  }
  std::vector<std::string> folded(columns_.size());
  std::ranges::transform(columns_, folded.begin(), fold_name);
  for (size_t i = 0; i < columns_.size() && format_ != TextFormat::kDelimited; ++i) {
    const auto twin = std::ranges::find(folded, folded[i]) - folded.begin();
    note(!columns_[i].empty() && columns_[twin] != columns_[i],
         fmt::format("'{}' and '{}' are two columns", columns_[twin], columns_[i]));
  }
  note(!renamed.empty(), fmt::format("read {}", fmt::join(renamed, ", ")));
  note(!ignored.empty(), fmt::format("columns left out: {}", fmt::join(ignored, ", ")));
  std::vector<std::string> headers;
  for (const uint64_t line : survey.headers.first_left_out) {
    headers.push_back(fmt::format("line {}", line));
  }
  note(!headers.empty(),
       "further headers and titles left out: " + listed(headers, survey.headers.left_out));
  note(!totals_.empty(), "rows of totals left out: " + listed(first_totals_, totals_.size()));
  return notes;
}

void RowFile::read(const TextBlock& block, const LineSink& sink) const {
  if (format_ == TextFormat::kDelimited) {
    const auto add_row = cells_for(sink);
    read_rows(block, [&](const CsvRow& row, bool /*is_last*/) {
      if (!std::ranges::binary_search(totals_, row.line)) add_row(row);
    });
    return;
  }
  std::map<std::string_view, std::string_view> names;
  for (size_t i = 0; i < columns_.size(); ++i) {
    names[header_.fields[i]] = columns_[i];
  }
  read_json(block, [&](std::span<Cell> cells, uint64_t line) {
    size_t kept = 0;
    for (const Cell& cell : cells) {
      const auto name = names.find(cell.column.value_or(""));
      if (name == names.end()) throw Error(ErrorCode::kInvalidInput, "the file has changed");
      if (!name->second.empty()) cells[kept++] = {name->second, cell.kind, cell.text};
    }
    sink(cells.first(kept), line);
  });
}

LaterHeaders::Findings RowFile::read_rows(const TextBlock& block,
                                          const RowSinkInOrder& sink) const {
  uint64_t last_line = UINT64_MAX;
  if (block.is_last) {
    const std::string blanks = fmt::format("\r\n\t \"{}", header_.dialect.delimiter);
    const char newline = header_.dialect.newline;
    std::string_view text = block.text;
    for (size_t remarks = 0; !text.empty();) {
      text = text.substr(0, text.find_last_not_of(blanks) + 1);
      last_line = block.first_line + line_at(text, text.size(), newline);
      const size_t start = text.rfind(newline) + 1;
      const bool is_lone = text.find(header_.dialect.delimiter, start) == text.npos;
      std::string row(text.substr(start));
      std::erase(row, header_.dialect.delimiter);
      const std::array<std::string_view, 1> fields{row};
      const bool is_passed = is_named_as_totals(last_line) || is_ruled(fields);
      if (!is_passed && (!is_lone || ++remarks > kMostRemarks)) break;
      text = text.substr(0, start);
    }
  }
  LaterHeaders::Findings before;
  LaterHeaders::Findings findings;
  LaterHeaders::Above above;
  const uint64_t line_before =
      block.first_line - std::ranges::count(block.rows_before, header_.dialect.newline);
  read_csv_rows(block.rows_before, line_before, header_.dialect, [&](const CsvRow& row) {
    if (row.line != header_.line && !is_named_as_totals(row.line))
      later_headers_.is_left_out(row, above, before);
  });
  read_csv_rows(block.text, block.first_line, header_.dialect, [&](const CsvRow& row) {
    if (row.line == header_.line) return;
    if (is_named_as_totals(row.line)) return sink(row, false);
    if (later_headers_.is_left_out(row, above, findings)) return findings.leave_out(row.line);
    sink(row, row.line >= last_line);
  });
  if (block.is_last) LaterHeaders::finish(above, options_.totals_lines);
  return findings;
}

std::function<void(const CsvRow&)> RowFile::cells_for(const LineSink& sink) const {
  return [&, cells = std::vector<Cell>(),
          scratch = std::vector<std::string>(columns_.size())](const CsvRow& row) mutable {
    const Fields fields = row.fields;
    if (fields.size() < columns_.size() ||
        !std::ranges::all_of(fields.subspan(columns_.size()), is_blank)) {
      throw LineError(row.line, fmt::format("the row has {} fields, but the header has {}",
                                            fields.size(), columns_.size()));
    }
    cells.clear();
    for (size_t i = 0; i < columns_.size(); ++i) {
      if (columns_[i].empty()) continue;
      const bool may_be_marked = fields[i].starts_with('=') && header_.dialect.quoting;
      const auto text = may_be_marked ? marked_text(fields[i], scratch[i]) : std::nullopt;
      // Where NULL has a mark, an empty field is the empty string.
      const bool is_text = text || (row.is_exported() && row.quoted[i] != 0) ||
                           (fields[i].empty() && header_.dialect.escapes == Escapes::kAll);
      const Cell::Kind kind = is_text ? Cell::Kind::kString : Cell::Kind::kBare;
      cells.push_back({columns_[i], fields[i].data() == kNullField ? Cell::Kind::kNull : kind,
                       text.value_or(fields[i])});
    }
    sink(cells, row.line);
  };
}

// Cells have the names of their members.
void RowFile::read_json(const TextBlock& block, const LineSink& sink) const {
  JsonRowReader reader;
  std::vector<Cell> cells;
  uint64_t line = block.first_line;  // In an array, the record's number.
  const RowSink take = [&](Row row) {
    if (!row.empty() && !row[0].column) {
      throw Error(ErrorCode::kInvalidInput, "a record must be a JSON object");
    }
    cells.assign(row.begin(), row.end());
    sink(cells, line);
    if (format_ == TextFormat::kJsonArray) ++line;
  };
  try {
    if (format_ == TextFormat::kJsonArray) return reader.read(block.text, take);
    for_each_line(
        block.text, block.first_line, header_.dialect.newline,
        [&](std::string_view text, uint64_t number) {
          line = number;
          const size_t last = text.find_last_not_of(" \t\r\n");
          if (last != text.npos && among(text.substr(last, 1), {"{", "[", ","})) {
            throw Error(ErrorCode::kInvalidInput,
                        "it ends in '{}', so it is not one whole JSON object; put each record on a "
                        "line of its own, or all of them in one array",
                        text[last]);
          }
          reader.read(text, take);
        });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInvalidInput) throw;
    if (format_ == TextFormat::kJsonLines) throw LineError(line, error.what());
    throw Error(error.code(), "record {}: {}", line, error.what());
  }
}

Error RowFile::blame(const Error& error) const {
  if (error.code() != ErrorCode::kInvalidInput) return error;
  const bool has_line = dynamic_cast<const LineError*>(&error) != nullptr;
  return {error.code(), "{}{} {}", path_.string(), has_line ? "," : ":", error.what()};
}

}  // namespace chunkwise
