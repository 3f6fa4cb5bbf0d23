#include "cli/load/inference.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace chunkwise {
namespace {

using enum Reading;

// A column of which only one value in this many spoils a type was probably meant to have it.
constexpr uint64_t kNearMiss = 3;

// The type "date" is text such as 2026-01-31.
Column chosen_column(const std::string& name, const std::string& type) {
  return Column::parse(name, type == "date" ? "str" : type == "date?" ? "str?" : type);
}

}  // namespace

void Proofs::add(const SurveyedFile& file, size_t reading) {
  const Header& header = file.rows.header();
  sources_.at(reading).emplace(header.dialect.delimiter,
                               header.line != 0 ? header.fields : std::vector<std::string>());
}

std::optional<size_t> Proofs::settled_for(const SurveyedFile& file) const {
  const Header& header = file.rows.header();
  const size_t reading = has(0) ? 0 : 1;
  if (has(0) == has(1) || !sources_.at(reading).contains({header.dialect.delimiter, header.fields}))
    return std::nullopt;
  return reading;
}

const Across& Inference::across(const std::string& name) const {
  const auto [place, is_new] = across_.try_emplace(name);
  Across& found = place->second;
  if (!is_new) return found;
  const Parts parts = parts_of(files_, name);
  found.all = merged(parts);
  found.has_versions = may_hold_versions(parts);
  for (const auto& [file, column] : parts) {
    if (is_as_typed(*file, *column)) found.typed.emplace_back(file, column);
    found.shows_commas |= shows_mark(*file, kComma) && !shows_mark(*file, kPoint);
    if (column->fits(kText) && column->fits(kPoint) != column->fits(kComma))
      found.marks.add(*file, column->fits(kPoint) ? 0 : 1);
    if (column->short_year) continue;
    if (column->day_first) found.orders.add(*file, 0);
    if (column->month_first) found.orders.add(*file, 1);
  }
  return found;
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

void Inference::check_chosen(const Schema& schema) const {
  for (const auto& [name, type] : chosen_) {
    const std::optional<ColumnIndex> index = schema.find(name);
    if (!index) {
      throw Error(ErrorCode::kInvalidInput, "--type names the column '{}', which the table lacks",
                  name);
    }
    if (const Column& column = schema.columns[*index];
        column.type != chosen_column(name, type).type) {
      throw Error(ErrorCode::kInvalidInput,
                  "--type asks for {}={}, but the table exists, and that column is {}", name, type,
                  column.type_name());
    }
  }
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
    if (!is_chosen_as_text(name)) refuse_nested(file, *column);
    all.merge(*column);
    if (column->values > 0 && chosen == chosen_.end()) types.insert(infer_type(file, *column));
  }
  if (types.contains(ColumnType::kTimestamp) &&
      std::ranges::all_of(parts_of(files_, name),
                          [&](auto part) { return holds_dates(*part.second); })) {
    types = {ColumnType::kTimestamp};
  }
  if (types.contains(ColumnType::kFloat) && !all.long_whole) types.erase(ColumnType::kInt);
  if (types.contains(ColumnType::kDecimal)) {
    types.erase(ColumnType::kInt);
    types.erase(ColumnType::kFloat);
  }
  if (types == std::set{ColumnType::kFloat} && across(name).has_versions) {
    notes_.push_back(fmt::format("column '{}' may hold versions, so it stays text", name));
    types = {ColumnType::kStr};
  }
  if (all.currencies.size() > 1 && types.size() == 1 && is_number(*types.begin())) {
    types.insert(ColumnType::kStr);
  }
  if (has_long_ids(all) && types.contains(ColumnType::kStr)) types = {ColumnType::kStr};
  if (types.size() > 1) {
    notes_.push_back(fmt::format(
        "the files differ in the type or currency of column '{}', so it stays text", name));
  }
  if (types.size() > 1 && !all.fits(kText)) {
    throw Error(ErrorCode::kInvalidInput,
                "the files disagree on the type of column '{0}'; choose one with --type {0}=TYPE, "
                "such as str",
                name);
  }
  Column column{name, types.size() == 1 ? *types.begin() : ColumnType::kStr};
  if (chosen != chosen_.end()) column = chosen_column(name, chosen->second);
  // A file that marks its empty text means None by an empty field.
  const bool blanks_are_text = column.type == ColumnType::kStr && !all.has_empty_string;
  column.nullable |= all.values + (blanks_are_text ? all.blanks : 0) < rows;
  column.nullable |= all.marker && takes_markers(column.type);
  return column;
}

bool Inference::is_chosen_as_text(const std::string& name) const {
  const auto chosen = chosen_.find(name);
  return chosen != chosen_.end() && chosen->second.starts_with("str");
}

ColumnType Inference::infer_type(const SurveyedFile& file, const ColumnSurvey& column) {
  if (const auto type = column.marker ? std::nullopt : number_type(file, column)) return *type;
  if (column.fits(kBool)) return ColumnType::kBool;
  if (holds_dates(column)) return column.has_time ? ColumnType::kTimestamp : ColumnType::kStr;
  if (!column.fits(kText) && (!column.fits(kPoint) || column.marker))
    throw mixed_json(file, column);
  note_near_miss(file, column);
  return ColumnType::kStr;
}

// It names a value of the rarer kind, and only the options that work.
Error Inference::mixed_json(const SurveyedFile& file, const ColumnSurvey& column) {
  std::optional<ColumnType> others = column.fits(kPoint) ? number_type(file, column) : std::nullopt;
  if (column.misfits(kBool).count == column.marker.count) others = ColumnType::kBool;
  const bool has_numbers = column.misfits(kText).count > column.misfits(kPoint).count;
  const Example& odd =
      others || column.fits(kPoint) ? column.marker : column.misfits(has_numbers ? kPoint : kText);
  const std::string as_none =
      others ? fmt::format("--type {}={} to take it for None, ", column.name, name_of(*others))
             : "";
  return fault(file, column, odd,
               fmt::format(", so no one type fits it; say {1}--type {0}=str to keep all as text, "
                           "or --ignore {0}",
                           column.name, as_none));
}

std::optional<ColumnType> Inference::number_type(const SurveyedFile& file,
                                                 const ColumnSurvey& column) {
  if (code_in(column) != nullptr || column.beyond_int || column.currencies.size() > 1)
    return std::nullopt;
  if (!column.fits(kPoint) && !column.fits(kComma)) return std::nullopt;
  if (may_hold_versions({{&file, &column}})) {
    notes_.push_back(
        about(file, column, column.tenth_version, ", which may be a version, so it stays text"));
    return std::nullopt;
  }
  const Reading reading = decimal_mark(file, column) == '.' ? kPoint : kComma;
  const auto index = static_cast<size_t>(reading);
  if (!column.fits(reading)) {
    notes_.push_back(
        about(file, column, column.misfits(reading),
              ", which is no number with the mark that --decimal gives, so it stays text"));
    return std::nullopt;
  }
  if (column.has_fraction.at(index)) {
    if (column.long_whole) return std::nullopt;
    if (!column.long_number) return ColumnType::kFloat;
    notes_.push_back(about(file, column, column.long_number,
                           ", whose digits a float would not keep, so its type is decimal"));
    return ColumnType::kDecimal;
  }
  if (!column.has_odd_groups.at(index) || options_.decimal_mark == "comma") return ColumnType::kInt;
  if (is_grouped_code(file, column)) return std::nullopt;
  if (!across(column.name).shows_commas) return std::nullopt;
  return ColumnType::kInt;
}

// Phone and tax numbers are grouped by dots or spaces too, and then all of them are long.
bool Inference::is_grouped_code(const SurveyedFile& file, const ColumnSurvey& column) const {
  const size_t index = decimal_mark(file, column) == '.' ? 0 : 1;
  return column.many_groups && column.many_groups.count == column.values &&
         column.has_odd_groups.at(index) && options_.decimal_mark != "comma";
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
    note(column.identifier   ? column.identifier
         : column.beyond_int ? column.beyond_int
                             : column.long_whole,
         ", whose digits a number would not keep");
  } else if (!not_number && (column.phone || column.many_groups)) {
    note(column.phone ? column.phone : column.many_groups, ", which may be a code or an address");
  } else if (!not_date && column.short_year) {
    note(column.short_year, ", which is a date only with --dates dmy or --dates mdy");
  } else if (!not_date && column.date_code) {
    note(column.date_code,
         fmt::format(", which may be a code, and is a date only with --type {}=date", column.name));
  } else if (not_number && is_rare(not_number)) {
    note(not_number, ", which is not a number like the others");
  } else if (not_date && is_rare(not_date)) {
    note(not_date, ", which is not a date like the others");
  }
}

bool Inference::holds_dates(const ColumnSurvey& column) const {
  if (column.values == 0 || (column.short_year && options_.dates.empty())) return false;
  if (!column.has_time && column.date_code) return false;
  return column.fits(kDayFirst) || column.fits(kMonthFirst);
}

}  // namespace chunkwise
