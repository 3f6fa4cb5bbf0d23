// How each file spells the values of a table's columns, be the table new or old, and the questions
// that this raises.

#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cli/load/inference.h"

namespace chunkwise {
namespace {

using enum Reading;

std::string as_date(int64_t microseconds) {
  return absl::FormatTime("%E4Y-%m-%d", absl::FromUnixMicros(microseconds), absl::UTCTimeZone());
}

bool is_stored_date(const std::string& text) {
  const auto moment = read_moment(text, DateOrder::kDayFirst);
  return moment && as_date(moment->microseconds) == text;
}

// Whether anything in the file is written as where dots mark thousands.
bool may_group_by_dots(const SurveyedFile& file) {
  return std::ranges::any_of(file.survey.columns, [](const ColumnSurvey& column) {
    if (column.values == 0) return false;
    if (column.fits(kComma)) return !column.fits(kPoint) && !column.address;
    return column.fits(kDayFirst) && column.has_dotted_date;
  });
}

// As 950 beside 1.085 and 12.500. A rate of 1 beside 1.085 is no sign.
bool has_counts_below_a_thousand(const ColumnSurvey& column) {
  return column.largest_unmarked < 1000 &&
         column.largest_unmarked >= (column.has_padded_fraction ? 2 : 10);
}

// Whether 1.085 is just that, as programs write it. Any doubt goes to the user.
bool is_plain_fraction(const SurveyedFile& file, const ColumnSurvey& column,
                       const ColumnSurvey& in_all_files) {
  if (column.has_comma || !column.currencies.empty() || may_group_by_dots(file)) return false;
  const Header& header = file.rows.header();
  if (header.dialect.exported.empty() && has_counts_below_a_thousand(in_all_files)) return false;
  return header.dialect.delimiter == ',' && header.fields.size() > 1;
}

// Whether nothing in the column shows its decimal mark, though that matters.
bool is_either_number(const ColumnSurvey& column) {
  return column.fits(kPoint) && column.fits(kComma) && column.two_numbers;
}

std::string_view as_bool(std::string_view text) {
  const auto is = [&](const char* word) { return absl::EqualsIgnoreCase(std::string(text), word); };
  if (text.size() > 3) return text;
  if (is("yes") || is("y") || is("t")) return "true";
  return is("no") || is("n") || is("f") ? "false" : text;
}

}  // namespace

void Spelling::apply(Cell& cell, Bytes& scratch) const {
  if (keeps_json && cell.kind != Cell::Kind::kNull) cell.kind = Cell::Kind::kString;
  if (has_markers && cell.kind == Cell::Kind::kString &&
      (cell.text.empty() || is_missing_marker(cell.text))) {
    cell.kind = Cell::Kind::kNull;
  }
  if (may_round && cell.kind == Cell::Kind::kNumber && type == ColumnType::kFloat)
    cell.kind = Cell::Kind::kBare;
  if (cell.kind == Cell::Kind::kString && (is_date || type == ColumnType::kTimestamp) &&
      (is_json || may_round) && read_moment(cell.text, order)) {
    cell.kind = Cell::Kind::kBare;
  }
  if (cell.kind != Cell::Kind::kBare || (type == ColumnType::kStr && !is_date)) return;
  const std::string_view text = cell.text = trim(cell.text);
  if (type != ColumnType::kStr && is_missing_marker(text)) {
    cell.kind = Cell::Kind::kNull;
  } else if (is_number(type)) {
    const auto number = read_number(text, decimal_mark, scratch);
    // Otherwise "1.5" among decimal commas would be read after all.
    if (!number && !text.empty()) cell.kind = Cell::Kind::kUnreadable;
    if (number) cell.text = number->plain;
  } else if (type == ColumnType::kBool) {
    cell.text = as_bool(text);
  } else if (const auto moment = read_moment(text, order); moment && is_date) {
    cell.text = scratch = as_date(moment->microseconds);
  } else if (moment && type == ColumnType::kTimestamp) {
    cell.kind = Cell::Kind::kTime;
    cell.microseconds = moment->microseconds;
  }
}

char Inference::decimal_mark(const SurveyedFile& file, const ColumnSurvey& column) const {
  if (!column.fits(kText)) return '.';  // JSON.
  if (!options_.decimal_mark.empty()) return options_.decimal_mark == "comma" ? ',' : '.';
  if (!is_either_number(column)) return likelier(column, kPoint, kComma) == kPoint ? '.' : ',';
  const Across& all_files = across(column.name);
  if (const auto mark = all_files.marks.settled_for(file)) return mark == 0 ? '.' : ',';
  if (!all_files.marks.has(1) && is_plain_fraction(file, column, all_files.all)) return '.';
  const auto read_with = [&](char mark) {
    std::string scratch;
    return std::string(
        read_number(column.two_numbers.text, mark, scratch).value_or(Number()).plain);
  };
  throw fault(
      file, column, column.two_numbers,
      fmt::format(", and nothing in the column shows whether that marks thousands or "
                  "decimals; say --decimal point for {}, --decimal comma for {}, or --type {}=str",
                  read_with('.'), read_with(','), column.name));
}

DateOrder Inference::date_order(const SurveyedFile& file, const ColumnSurvey& column) const {
  constexpr DateOrder kByDay = DateOrder::kDayFirst;
  constexpr DateOrder kByMonth = DateOrder::kMonthFirst;
  if (!options_.dates.empty()) return options_.dates == "dmy" ? kByDay : kByMonth;
  if (!column.short_year) {
    if (column.day_first || column.month_first || !column.two_dates) {
      return column.month_first.count > column.day_first.count ? kByMonth : kByDay;
    }
    if (const auto order = across(column.name).orders.settled_for(file))
      return order == 0 ? kByDay : kByMonth;
  }
  const Example& seen = column.short_year ? column.short_year : column.two_dates;
  const auto read_as = [&](DateOrder order) {
    const auto moment = read_moment(seen.text, order);
    return moment ? " for " + as_date(moment->microseconds) : "";
  };
  throw fault(file, column, seen,
              fmt::format(", and nothing in the column shows whether the day or the month comes "
                          "first; say --dates dmy{}, --dates mdy{}, or --type {}=str",
                          read_as(kByDay), read_as(kByMonth), column.name));
}

// Spark and Hive keep a column's value in a folder's name, such as year=2026, and not in the file.
void Inference::check_folders(const SurveyedFile& file, const Schema& schema) {
  for (auto folder = absolute(file.rows.path()).parent_path(); folder.has_relative_path();
       folder = folder.parent_path()) {
    const std::string part = folder.filename();
    const std::string name = part.substr(0, part.find('='));
    const bool names_column = name != part && !name.empty();
    const auto is_elsewhere = [&](const SurveyedFile& other) {
      const std::filesystem::path path = absolute(other.rows.path());
      return std::ranges::count(path, folder.filename()) == 0;
    };
    const auto is_it = [&](const std::string& other) {
      return fold_name(other) == fold_name(name);
    };
    if (!names_column || std::ranges::any_of(file.rows.header().fields, is_it) ||
        std::ranges::any_of(options_.ignored, is_it)) {
      continue;
    }
    if (std::ranges::none_of(schema.columns, is_it, &Column::name) &&
        (&file != &files_.front() ? folders_of_all_.contains(part)
                                  : std::ranges::none_of(files_, is_elsewhere))) {
      if (folders_of_all_.insert(part).second) {
        notes_.push_back(fmt::format("the folder's name {} gives no column", part));
      }
      continue;
    }
    throw Error(ErrorCode::kInvalidInput,
                "{0}: the column '{1}' is in the folder's name ({2}), which is not read; put it "
                "in the files, or say --ignore {1}",
                file.rows.path().string(), name, part);
  }
}

std::vector<Spelling> Inference::spellings(const SurveyedFile& file, const Schema& schema) {
  check_folders(file, schema);
  std::vector<Spelling> spellings;
  for (const ColumnSurvey& column : file.survey.columns) {
    if (!is_chosen_as_text(column.name)) refuse_nested(file, column);
    if (column.not_utf8) {
      throw fault(file, column, column.not_utf8,
                  " that is not UTF-8; name the file's encoding, as in --encoding windows-1252");
    }
    const std::optional<ColumnIndex> index = schema.find(column.name);
    if (!index) {
      throw Error(ErrorCode::kInvalidInput,
                  "{0}: the table has no column '{1}'; add it with `chunkwise add-column`, or say "
                  "--ignore {1}",
                  file.rows.path().string(), column.name);
    }
    const Spelling& spelling =
        spellings.emplace_back(spell(file, column, schema.columns[*index].type));
    const bool is_key = std::ranges::count(schema.key, *index) > 0;
    if (spelling.type == ColumnType::kFloat && (is_key || spelling.decimal_mark == '.')) {
      check_twins(file, column, is_key);
    }
  }
  return spellings;
}

void Inference::ask_for_type(const SurveyedFile& file, const ColumnSurvey& column,
                             const Example& seen, ColumnType type, std::string_view cause,
                             std::string_view effect) {
  if (!seen) return;
  if (!chosen_.contains(column.name)) {
    throw fault(
        file, column, seen,
        fmt::format(", {}; say --type {}={} to {}{}", cause, column.name, name_of(type), effect,
                    stored_ ? "" : fmt::format(", or --type {}=str to keep it", column.name)));
  }
  notes_.push_back(
      about(file, column, seen, fmt::format(", {}; --type says to {}", cause, effect)));
}

void Inference::check_numbers(const SurveyedFile& file, const ColumnSurvey& column,
                              ColumnType type) {
  const ColumnSurvey& all = across(column.name).all;
  const std::set<std::string_view>& currencies = all.currencies;
  if (currencies.size() > 1) {
    throw Error(ErrorCode::kInvalidInput,
                "{}: column '{}' has amounts in several currencies ({}), which no column of "
                "numbers keeps apart; load it as text, or give the currency a column of its own",
                file.rows.path().string(), column.name, fmt::join(currencies, " "));
  }
  if (type == ColumnType::kFloat) {
    ask_for_type(file, column, column.long_number, type, "whose digits a float would not keep",
                 "round it");
    if (column.tenth_version &&
        (may_hold_versions({{&file, &column}}) || across(column.name).has_versions)) {
      ask_for_type(file, column, column.tenth_version, type,
                   "which may be a version that a float would not keep as written",
                   "take it for a number");
    }
  }
  if (column.fits(kText)) {
    if (!all.has_accounts()) {
      ask_for_type(file, column, column.late_minus, type, "which may be a footnote or a grade",
                   "take it for a negative number");
    } else if (column.late_minus) {
      notes_.push_back(about(file, column, column.late_minus, ", which is a negative amount"));
    }
    if (!stored_ && all.tagged.count == all.values) {
      ask_for_type(file, column, column.tagged, type, "which may be a code",
                   "take it for a number");
    }
  }
  const Example* code = is_grouped_code(file, column) ? &column.many_groups : code_in(column);
  if (code == nullptr) return;
  ask_for_type(file, column, *code, type,
               "which looks like a code that a number would not keep as written",
               "take it for a number");
}

// A table's float column says that 1.10 is 1.1, but not that one record is to replace the other.
void Inference::check_twins(const SurveyedFile& file, const ColumnSurvey& column, bool is_key) {
  if ((stored_ && !is_key) || !is_as_typed(file, column)) return;
  Fractions& all = fractions_[column.name];
  const bool is_label = is_key || is_named_as_label(column.name);
  const auto may_be_label = [&] {
    return is_label || (all.may_be_labels() && !column.has_negative && column.currencies.empty());
  };
  const auto is_in_doubt = [&](const Fractions& seen) {
    return seen.twins() && may_be_label() && (is_label || !seen.twins()->are_whole());
  };
  const auto ask = [&](const SurveyedFile& where, const Fractions& seen) {
    const auto& twins = seen.twins();
    if (!twins || !is_in_doubt(seen)) return false;
    ask_for_type(where, column, {1, twins->line, twins->text}, ColumnType::kFloat,
                 fmt::format("which may be a version or a code other than \"{}\"", twins->earlier),
                 "take them for one number");
    return true;
  };
  if (is_in_doubt(all) && chosen_.contains(column.name)) return;  // It has its note.
  all.merge(column.fractions);
  if (ask(file, all) || chosen_.contains(column.name)) return;
  if (!all.may_hide_twins() || !may_be_label()) return;
  const Parts& parts = across(column.name).typed;
  if (parts.back().first == &file) compare_all_fractions(parts, is_label, ask);
}

// "1,3" and "101,102,103" are lists as well as numbers, unless the column has one such as "2,05".
void Inference::check_lists(const SurveyedFile& file, const ColumnSurvey& column,
                            const Spelling& spelling) {
  const ColumnSurvey& all = across(column.name).all;
  if (all.has_no_list || !options_.decimal_mark.empty()) return;
  if (spelling.decimal_mark == '.') {
    if (stored_) return;
    return ask_for_type(file, column, column.list, spelling.type, "which may be a list",
                        "take its commas for marks of thousands");
  }
  const char delimiter = file.rows.header().dialect.delimiter;
  const bool has_points = shows_mark(file, kPoint);
  const auto shows_commas = [](const ColumnSurvey& other) {
    return other.has_no_list && other.has_comma && other.fits(kComma) && !other.fits(kPoint);
  };
  // Semicolons between fields are how a file says that its commas are decimal marks.
  const bool has_commas =
      !has_points && (delimiter == ';' || std::ranges::any_of(file.survey.columns, shows_commas));
  // Numbers are written with as many decimals each, or with no zero at their ends.
  const bool is_even = all.list_widths.count() == 1 || !all.has_padded_list;
  if (stored_ ? !has_points || delimiter != ',' : has_commas && is_even) return;
  ask_for_type(file, column, column.list, spelling.type, "which may be a list",
               "take its comma for a decimal mark");
}

// A file that has \N for NULL may have other escapes too, and both would stay in its text.
void Inference::check_escapes(const SurveyedFile& file, const ColumnSurvey& column) const {
  const Example& seen = column.null_escape ? column.null_escape : column.backslash;
  const auto has_null = [](const ColumnSurvey& any) { return bool(any.null_escape); };
  if (!seen || !options_.escapes.empty() || std::ranges::none_of(file.survey.columns, has_null))
    return;
  throw fault(
      file, column, seen,
      ", and the file may have backslashes as MySQL writes them; say --escapes all to read "
      "\\N as None and \\\\ as one backslash, or --escapes none to keep the text as written");
}

// Numbers and bools enter a column of text if the user says so, or if no other type holds them.
void Inference::check_json_text(const SurveyedFile& file, const ColumnSurvey& column) const {
  const bool is_inferred = !stored_ && !chosen_.contains(column.name);
  if (is_inferred || is_chosen_as_text(column.name)) return;
  if (!chosen_.contains(column.name) && has_long_ids(across(column.name).all)) return;
  throw fault(file, column, column.misfits(kText),
              fmt::format(", which is no JSON string, and the column takes values of type str; say "
                          "--type {}=str to keep it as text",
                          column.name));
}

void Inference::check_times(const SurveyedFile& file, const ColumnSurvey& column) {
  ask_for_type(file, column, column.fine_time, ColumnType::kTimestamp,
               "and a timestamp keeps no digits below a microsecond", "drop them");
  if (column.span.count + column.without_zone.count >= column.values) {
    ask_for_type(file, column, column.span, ColumnType::kTimestamp, "which may be a span of time",
                 "take its end for an offset from UTC");
  }
  if (const Example& off_utc = across(column.name).all.off_utc) {
    ask_for_type(file, column, column.without_zone, ColumnType::kTimestamp,
                 fmt::format("which has no offset, unlike \"{}\"", off_utc.text),
                 "take it for UTC");
  }
}

// Sort codes such as 20-11-03, and versions, read as dates too. --dates may be for another column.
void Inference::check_short_years(const SurveyedFile& file, const ColumnSurvey& column) const {
  const char mark = column.short_year_mark;
  if ((mark != '-' && mark != '.') || chosen_.contains(column.name)) return;
  bool has_others = false;
  for (const ColumnSurvey& other : file.survey.columns) {
    if (&other == &column || !holds_dates(other)) continue;
    if (mark == '.' && other.short_year_mark == mark) return;
    has_others = true;
  }
  if (!has_others) return;
  throw fault(file, column, column.short_year,
              fmt::format(", which may be a date or a code; say --type {0}=date, or --type {0}=str "
                          "to keep it as written",
                          column.name));
}

// Dates in a column of text are rewritten in all files or in none, and as the table has them.
bool Inference::rewrites_dates(const std::string& name) {
  if (const auto chosen = chosen_.find(name); chosen != chosen_.end()) {
    return chosen->second.starts_with("date");
  }
  Parts parts = parts_of(files_, name);
  std::erase_if(parts, [](auto part) { return part.second->strings == part.second->values; });
  const auto spelled =
      std::ranges::find_if(parts, [](auto part) { return bool(part.second->spelled_date); });
  if (spelled == parts.end()) return false;
  const auto is_all_dates = [&](auto part) {
    return holds_dates(*part.second) && !part.second->has_time;
  };
  const std::vector<std::string> stored = stored_ ? stored_(name) : std::vector<std::string>();
  const auto stored_values = std::ranges::count_if(stored, std::not_fn(is_absent));
  const bool stores_dates = 2 * std::ranges::count_if(stored, is_stored_date) > stored_values;
  // JSON says that these are strings, and the table has them as such.
  const auto is_json = [](auto part) { return part.first->survey.is_json; };
  if (stored_values > 0 && !stores_dates && std::ranges::all_of(parts, is_json)) return false;
  const auto ask = [&](auto part, const Example& seen, std::string_view cause) {
    const bool lacks_order = part.second->short_year && options_.dates.empty();
    return fault(*part.first, *part.second, seen,
                 fmt::format(", {0}; say {1}--type {2}=date to store its dates as 2026-01-31, or "
                             "--type {2}=str to keep them as written",
                             cause, lacks_order ? "--dates dmy or --dates mdy and " : "", name));
  };
  const auto odd = std::ranges::find_if_not(parts, is_all_dates);
  if (odd == parts.end()) {
    if (stored_values == 0 || stores_dates) return true;
    throw ask(*spelled, spelled->second->spelled_date,
              "but the table has other text than dates such as 2026-01-31 there");
  }
  if (!stores_dates && std::ranges::none_of(parts, is_all_dates)) return false;
  const ColumnSurvey& column = *odd->second;
  if (const Example& misfit = column.misfits(likelier(column, kDayFirst, kMonthFirst))) {
    throw ask(*odd, misfit, "which is not a date like the others");
  }
  if (column.has_time) {
    throw fault(*odd->first, column, column.spelled_date ? column.spelled_date : column.given,
                fmt::format(" among times, where the rest are dates without one; say --type {}=str "
                            "to keep them as written",
                            name));
  }
  if (!column.short_year) throw ask(*odd, column.date_code, "which may be a code");
  throw ask(*odd, column.short_year, "whose year has two digits");
}

Spelling Inference::spell(const SurveyedFile& file, const ColumnSurvey& column, ColumnType type) {
  Spelling spelling{.column = column.name, .type = type, .is_json = file.survey.is_json};
  const auto note = [&](std::string_view remark) {
    notes_.push_back(
        fmt::format("{}: column '{}' {}", file.rows.path().string(), column.name, remark));
  };
  if (column.marker && takes_markers(type)) {
    ask_for_type(file, column, column.marker, type, "which may mark a missing value",
                 "take it for None");
    spelling.has_markers = true;
  }
  if (is_number(type)) {
    spelling.decimal_mark = decimal_mark(file, column);
    check_numbers(file, column, type);
    check_lists(file, column, spelling);
    spelling.may_round = type == ColumnType::kFloat && column.long_number;
    if (spelling.decimal_mark == ',' && column.has_comma) note("has decimal commas");
    if (!column.currencies.empty()) note(fmt::format("is in {}", *column.currencies.begin()));
  }
  if (type == ColumnType::kStr) {
    check_escapes(file, column);
    spelling.keeps_json = !column.fits(kText);
    if (spelling.keeps_json) check_json_text(file, column);
    if (!rewrites_dates_.contains(column.name)) {
      rewrites_dates_[column.name] = rewrites_dates(column.name);
    }
    spelling.is_date = rewrites_dates_[column.name] && column.spelled_date;
  }
  if (type != ColumnType::kTimestamp && !spelling.is_date) return spelling;

  spelling.order = date_order(file, column);
  const bool day_first = spelling.order == DateOrder::kDayFirst;
  if (const Example& other = day_first ? column.month_first : column.day_first) {
    throw fault(
        file, column, other,
        fmt::format(", which is not a date in that order ({} first)", day_first ? "day" : "month"));
  }
  if (column.two_dates) note(day_first ? "has the day first" : "has the month first");
  if (spelling.is_date) {
    check_short_years(file, column);
    if (column.has_time) {
      throw fault(file, column, column.spelled_date, ", and times, which a date would not keep");
    }
    note("has dates, which are stored as text such as 2026-01-31");
  } else {
    check_times(file, column);
    spelling.may_round = bool(column.fine_time);
  }
  return spelling;
}

}  // namespace chunkwise
