#include "cli/load/inference.h"

#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace chunkwise {
namespace {

using enum Reading;

// A column of which only one value in this many spoils a type was probably meant to have it.
constexpr uint64_t kNearMiss = 3;

std::string about(const SurveyedFile& file, const ColumnSurvey& column, const Example& seen,
                  std::string_view remark) {
  return fmt::format("{}, line {}: column '{}' has {}{}", file.rows.path().string(), seen.line,
                     column.name, seen.text.empty() ? "a value" : '"' + seen.text + '"', remark);
}

Error fault(const SurveyedFile& file, const ColumnSurvey& column, const Example& seen,
            std::string_view remark) {
  return {ErrorCode::kInvalidInput, "{}", about(file, column, seen, remark)};
}

// Whether some column is numbers under that decimal mark alone.
bool shows_mark(const SurveyedFile& file, Reading mark) {
  return std::ranges::any_of(file.survey.columns, [&](const ColumnSurvey& column) {
    return column.fits(mark) && !column.fits(mark == kPoint ? kComma : kPoint) &&
           column.has_fraction.at(static_cast<size_t>(mark));
  });
}

// Whether anything in the file is written as where dots mark thousands.
bool may_group_by_dots(const SurveyedFile& file) {
  return std::ranges::any_of(file.survey.columns, [](const ColumnSurvey& column) {
    if (column.values == 0) return false;
    if (column.fits(kComma)) return !column.fits(kPoint) && !column.address;
    return column.fits(kDayFirst) && column.has_dotted_date;
  });
}

// Whether 1.085 is just that, as programs write it. Any doubt goes to the user.
bool is_plain_fraction(const SurveyedFile& file, const ColumnSurvey& column) {
  if (column.has_comma || !column.currencies.empty() || may_group_by_dots(file)) return false;
  const Header& header = file.rows.header();
  return (header.dialect.delimiter == ',' && header.fields.size() > 1) || shows_mark(file, kPoint);
}

Reading likelier(const ColumnSurvey& column, Reading one, Reading other) {
  const auto badness = [&](Reading reading) {
    return std::pair(std::min(column.misfits(reading).count, ColumnSurvey::kMostMisfits),
                     ~column.misfits(reading).line);
  };
  return badness(other) < badness(one) ? other : one;
}

// Whether nothing in the column shows its decimal mark, though that matters.
bool is_either_number(const ColumnSurvey& column) {
  return column.fits(kPoint) && column.fits(kComma) && column.two_numbers;
}

// A value that shows the column to hold codes or addresses, though all read as numbers.
const Example* code_in(const ColumnSurvey& column) {
  if (column.identifier) return &column.identifier;
  if (column.address && column.address.count == column.values) return &column.address;
  const bool amounts =
      column.has_negative || std::ranges::any_of(column.has_fraction, std::identity());
  return column.phone && !amounts ? &column.phone : nullptr;
}

void refuse_nested(const SurveyedFile& file, const ColumnSurvey& column) {
  if (!column.nested) return;
  throw fault(file, column, column.nested,
              fmt::format(" that is a JSON array or object, which no column can hold; give its "
                          "parts columns of their own, or say --ignore {}",
                          column.name));
}

bool is_number(ColumnType type) {
  return type == ColumnType::kInt || type == ColumnType::kFloat || type == ColumnType::kDecimal;
}

std::string_view as_bool(std::string_view text) {
  const auto is = [&](const char* word) { return absl::EqualsIgnoreCase(std::string(text), word); };
  if (text.size() > 3) return text;
  if (is("yes") || is("y") || is("t")) return "true";
  return is("no") || is("n") || is("f") ? "false" : text;
}

}  // namespace

void Spelling::apply(Cell& cell, Bytes& scratch) const {
  if (cell.kind == Cell::Kind::kString && cuts_times) {
    const auto moment = read_moment(cell.text, order);
    if (moment && moment->year_first && moment->cut_short) cell.kind = Cell::Kind::kBare;
  }
  if (cell.kind != Cell::Kind::kBare || (type == ColumnType::kStr && !is_date)) return;
  const std::string_view text = cell.text = trim(cell.text);
  if (type != ColumnType::kBytes && type != ColumnType::kStr && is_missing_marker(text)) {
    cell.kind = Cell::Kind::kNull;
  } else if (is_number(type)) {
    const auto number = read_number(text, decimal_mark, scratch);
    // Otherwise "1.5" among decimal commas would be read after all.
    if (!number && !text.empty()) cell.kind = Cell::Kind::kUnreadable;
    if (number) cell.text = number->plain;
  } else if (type == ColumnType::kBool) {
    cell.text = as_bool(text);
  } else if (const auto moment = read_moment(text, order); moment && is_date) {
    cell.text = scratch = absl::FormatTime("%E4Y-%m-%d", absl::FromUnixMicros(moment->microseconds),
                                           absl::UTCTimeZone());
  } else if (moment && type == ColumnType::kTimestamp) {
    cell.kind = Cell::Kind::kTime;
    cell.microseconds = moment->microseconds;
  }
}

std::vector<Column> Inference::columns() {
  std::vector<Column> columns;
  for (const SurveyedFile& file : files_) {
    for (const ColumnSurvey& column : file.survey.columns) {
      if (std::ranges::count(columns, column.name, &Column::name) > 0) continue;
      columns.push_back(infer_column(column.name));
    }
  }
  for (const auto& [name, type] : chosen_) {
    if (std::ranges::count(columns, name, &Column::name) > 0) continue;
    std::vector<std::string> names(columns.size());
    std::ranges::transform(columns, names.begin(), &Column::name);
    throw Error(ErrorCode::kInvalidInput,
                "--type names the column '{}', which the files lack; they have {}", name,
                fmt::join(names, ", "));
  }
  return columns;
}

Column Inference::infer_column(const std::string& name) {
  const auto chosen = chosen_.find(name);
  std::set<ColumnType> types;
  ColumnSurvey all;
  uint64_t rows = 0;
  for (const SurveyedFile& file : files_) {
    rows += file.survey.rows;
    const ColumnSurvey* column = file.survey.find(name);
    if (column == nullptr) continue;
    refuse_nested(file, *column);
    all.merge(*column);
    if (column->values > 0 && chosen == chosen_.end()) types.insert(infer_type(file, *column));
  }
  if (types.contains(ColumnType::kFloat) && !all.long_whole) types.erase(ColumnType::kInt);
  if (types.contains(ColumnType::kDecimal)) {
    types.erase(ColumnType::kInt);
    types.erase(ColumnType::kFloat);
  }
  if (all.currencies.size() > 1 && types.size() == 1 && is_number(*types.begin())) {
    types.insert(ColumnType::kStr);
  }
  if (types.size() > 1) {
    notes_.push_back(fmt::format(
        "the files differ in the type or currency of column '{}', so it stays text", name));
  }
  if (types.size() > 1 && !all.fits(kText)) {
    throw Error(ErrorCode::kInvalidInput,
                "the files disagree on the type of column '{0}'; choose one with --type {0}=TYPE",
                name);
  }
  Column column{name, types.size() == 1 ? *types.begin() : ColumnType::kStr};
  if (chosen != chosen_.end()) column = Column::parse(name, chosen->second);
  column.nullable |= all.values + (column.type == ColumnType::kStr ? all.blanks : 0) < rows;
  return column;
}

ColumnType Inference::infer_type(const SurveyedFile& file, const ColumnSurvey& column) {
  if (const auto type = number_type(file, column)) return *type;
  if (column.fits(kBool)) return ColumnType::kBool;
  if (holds_dates(column)) return column.has_time ? ColumnType::kTimestamp : ColumnType::kStr;
  if (!column.fits(kText)) {
    const bool numbers = column.misfits(kText).count > column.misfits(kPoint).count;
    const Example& odd =
        column.fits(kPoint) ? column.misfits(kText) : column.misfits(numbers ? kPoint : kText);
    throw fault(file, column, odd,
                fmt::format(", so no one type fits it; choose one with --type "
                            "{0}=TYPE, or say --ignore {0}",
                            column.name));
  }
  note_near_miss(file, column);
  return ColumnType::kStr;
}

std::optional<ColumnType> Inference::number_type(const SurveyedFile& file,
                                                 const ColumnSurvey& column) {
  if (code_in(column) != nullptr || column.currencies.size() > 1) return std::nullopt;
  if (!column.fits(kPoint) && !column.fits(kComma)) return std::nullopt;
  const Reading reading = decimal_mark(file, column) == '.' ? kPoint : kComma;
  const auto index = static_cast<size_t>(reading);
  if (!column.fits(reading)) return std::nullopt;
  if (column.has_fraction.at(index)) {
    if (column.long_whole) return std::nullopt;
    if (!column.long_number) return ColumnType::kFloat;
    notes_.push_back(about(file, column, column.long_number,
                           ", whose digits a float would not keep, so its type is decimal"));
    return ColumnType::kDecimal;
  }
  if (!column.has_odd_groups.at(index) || options_.decimal_mark == "comma") return ColumnType::kInt;
  // Phone and tax numbers are grouped like this too, and then all of them are long.
  if (column.many_groups.count == column.values) return std::nullopt;
  if (!shows_mark(file, kComma) || shows_mark(file, kPoint)) return std::nullopt;
  return ColumnType::kInt;
}

void Inference::note_near_miss(const SurveyedFile& file, const ColumnSurvey& column) {
  const auto note = [&](const Example& seen, std::string_view remark) {
    notes_.push_back(about(file, column, seen, fmt::format("{}, so it stays text", remark)));
  };
  const Example& not_number = column.misfits(likelier(column, kPoint, kComma));
  const Example& not_date = column.misfits(likelier(column, kDayFirst, kMonthFirst));
  const auto is_rare = [&](const Example& seen) {
    return seen.count <= ColumnSurvey::kMostMisfits && kNearMiss * seen.count <= column.values;
  };
  if (!not_number && column.currencies.size() > 1) {
    notes_.push_back(
        fmt::format("column '{}' has several currencies, so it stays text", column.name));
  } else if (!not_number && (column.identifier || column.long_whole)) {
    note(column.identifier ? column.identifier : column.long_whole,
         ", whose digits a number would not keep");
  } else if (!not_number && (column.phone || column.many_groups)) {
    note(column.phone ? column.phone : column.many_groups, ", which may be a code or an address");
  } else if (!not_date && column.short_year) {
    note(column.short_year, ", which is a date only with --dates dmy or --dates mdy");
  } else if (not_number && is_rare(not_number)) {
    note(not_number, ", which is not a number like the others");
  } else if (not_date && is_rare(not_date)) {
    note(not_date, ", which is not a date like the others");
  }
}

bool Inference::holds_dates(const ColumnSurvey& column) const {
  if (column.values == 0 || (column.short_year && options_.dates.empty())) return false;
  return column.fits(kDayFirst) || column.fits(kMonthFirst);
}

char Inference::decimal_mark(const SurveyedFile& file, const ColumnSurvey& column) const {
  if (!column.fits(kText)) return '.';  // JSON.
  if (!options_.decimal_mark.empty()) return options_.decimal_mark == "comma" ? ',' : '.';
  if (!is_either_number(column)) return likelier(column, kPoint, kComma) == kPoint ? '.' : ',';
  if (is_plain_fraction(file, column)) return '.';
  throw fault(
      file, column, column.two_numbers,
      fmt::format(", and nothing in the column shows whether that marks thousands or decimals; say "
                  "--decimal point, --decimal comma or --type {}=str",
                  column.name));
}

DateOrder Inference::date_order(const SurveyedFile& file, const ColumnSurvey& column) const {
  std::optional<Reading> reading = likelier(column, kDayFirst, kMonthFirst);
  const bool unclear = column.fits(kDayFirst) && column.fits(kMonthFirst) && column.two_dates;
  if (unclear || column.short_year) reading.reset();
  if (!options_.dates.empty()) reading = options_.dates == "dmy" ? kDayFirst : kMonthFirst;
  if (reading) return reading == kDayFirst ? DateOrder::kDayFirst : DateOrder::kMonthFirst;
  throw fault(
      file, column, column.short_year ? column.short_year : column.two_dates,
      fmt::format(", and nothing in the column shows whether the day or the month comes first; say "
                  "--dates dmy, --dates mdy or --type {}=str",
                  column.name));
}

std::vector<Spelling> Inference::spellings(const SurveyedFile& file, const Schema& schema) {
  std::vector<Spelling> spellings;
  for (const ColumnSurvey& column : file.survey.columns) {
    refuse_nested(file, column);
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
    spellings.push_back(spell(file, column, schema.columns[*index].type));
  }
  return spellings;
}

Spelling Inference::spell(const SurveyedFile& file, const ColumnSurvey& column, ColumnType type) {
  Spelling spelling{column.name, type};
  const bool chosen = chosen_.contains(column.name);
  const auto note = [&](std::string_view remark) {
    notes_.push_back(
        fmt::format("{}: column '{}' {}", file.rows.path().string(), column.name, remark));
  };
  if (is_number(type)) {
    spelling.decimal_mark = decimal_mark(file, column);
    std::set<std::string_view> currencies;
    for (const SurveyedFile& each : files_) {
      if (const ColumnSurvey* same = each.survey.find(column.name)) {
        currencies.insert(same->currencies.begin(), same->currencies.end());
      }
    }
    if (currencies.size() > 1 && !chosen) {
      throw Error(
          ErrorCode::kInvalidInput,
          "{0}: column '{1}' has amounts in several currencies ({2}); say --type {1}={3} to "
          "drop their signs",
          file.rows.path().string(), column.name, fmt::join(currencies, " "), name_of(type));
    }
    if (column.long_number && !chosen && type == ColumnType::kFloat) {
      throw fault(file, column, column.long_number,
                  fmt::format(", whose digits the table's float would not keep; say --type "
                              "{}=float to round it",
                              column.name));
    }
    if (const Example* code = code_in(column);
        code != nullptr && !chosen && type != ColumnType::kDecimal) {
      throw fault(file, column, *code,
                  fmt::format(", which looks like a code that the table's {0} would not keep as "
                              "written; say --type {1}={0} if it is a number",
                              name_of(type), column.name));
    }
    if (spelling.decimal_mark == ',' && column.has_comma) note("has decimal commas");
    if (!column.currencies.empty()) note(fmt::format("is in {}", *column.currencies.begin()));
  }
  spelling.is_date = type == ColumnType::kStr && !chosen && holds_dates(column) &&
                     !column.has_time && !column.all_iso;
  if (type == ColumnType::kTimestamp || spelling.is_date) {
    spelling.order = date_order(file, column);
    const bool day_first = spelling.order == DateOrder::kDayFirst;
    if (spelling.is_date && !column.fits(day_first ? kDayFirst : kMonthFirst)) {
      throw fault(file, column, column.misfits(day_first ? kDayFirst : kMonthFirst),
                  ", which is not a date in that order");
    }
    const auto refuse_time = [&](const Example& seen, std::string_view cause, const char* fix) {
      throw fault(file, column, seen,
                  fmt::format(", {0}; say --type {1}=timestamp to {2}, or keep it as text with "
                              "--type {1}=str",
                              cause, column.name, fix));
    };
    if (column.fine_time && !chosen) {
      refuse_time(column.fine_time, "and a timestamp keeps no digits below a microsecond",
                  "drop them");
    }
    if (column.off_utc && column.without_zone && !chosen) {
      refuse_time(column.without_zone,
                  fmt::format("which has no offset, unlike \"{}\"", column.off_utc.text),
                  "take it for UTC");
    }
    spelling.cuts_times = bool(column.fine_time);
    if (column.two_dates) note(day_first ? "has the day first" : "has the month first");
    if (spelling.is_date) note("has dates, which are stored as text such as 2026-01-31");
  }
  return spelling;
}

}  // namespace chunkwise
