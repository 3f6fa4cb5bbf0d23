#include "cli/load/survey.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <utility>

#include "base/error.h"
#include "base/key.h"
#include "base/text.h"
#include "cli/load/names.h"

namespace chunkwise {
namespace {

using Kind = Cell::Kind;

constexpr size_t kMostSampled = 40'000;
constexpr size_t kQuotedBytes = 60;
constexpr size_t kDateSize = std::string_view("2026-01-31").size();
constexpr size_t kShortestDate = std::string_view("1.1.26").size();
constexpr size_t kLongestDate = 40;
// Every whole number of this many digits is a float exactly.
constexpr size_t kExactFloatDigits = 15;
constexpr size_t kLeastPhoneDigits = 7;

bool is_bool(std::string_view text) {
  const absl::string_view word(text.data(), text.size());
  return absl::EqualsIgnoreCase(word, "true") || absl::EqualsIgnoreCase(word, "false");
}

bool is_identifier(const Number& number) {
  const std::string_view digits = number.plain.substr(number.plain.starts_with('-') ? 1 : 0);
  if (digits.size() > 1 && digits[0] == '0' && is_digit(digits[1])) return true;
  // No program prints a number as 2310009E13.
  std::string_view rest = digits;
  return take_digits(rest).size() > 1 && rest.starts_with('e') && !rest.starts_with("e-");
}

bool is_beyond_int(const Number& number) {
  if (!number.whole || number.plain.size() <= kExactFloatDigits) return false;
  int64_t value = 0;
  return std::from_chars(number.plain.begin(), number.plain.end(), value).ec != std::errc();
}

// Cheap, for columns that have mostly other things.
bool may_be_date(std::string_view text) {
  const auto has_mark = [&](size_t at) {
    return std::string_view("./- ").find(text[at]) != Bytes::npos;
  };
  if (text.size() < kShortestDate || text.size() > kLongestDate) return false;
  if (!is_digit(text.front())) return is_digit(text.back()) && text.find(' ') != text.npos;
  return has_mark(1) || has_mark(2) || has_mark(4);
}

// Of whole numbers.
bool may_be_list(std::string_view text) {
  while (!take_digits(text).empty()) {
    if (text.empty()) return true;
    if (!text.starts_with(',') || text.starts_with(",0")) return false;
    text.remove_prefix(1);
  }
  return false;
}

// The digits after the point of a version or a paragraph.
bool may_be_minor(std::string_view digits) {
  return digits.size() < 2 || (digits.size() == 2 && digits[0] >= '1' && digits[0] <= '3');
}

bool is_address(const Number& number) {
  if (number.grouped_by != '.' || number.group_marks != 3) return false;
  for (std::string_view rest = number.plain; rest.size() >= 3; rest.remove_suffix(3)) {
    if (rest.substr(rest.size() - 3) > "255") return false;
  }
  return true;
}

}  // namespace

void Example::add(std::string_view value, uint64_t at) {
  if (count++ > 0) return;
  line = at;
  text = is_utf8(value) ? fmt::format("{:.{}}", value, kQuotedBytes) : "";
}

void Example::merge(const Example& later) {
  if (count == 0) std::tie(line, text) = std::tie(later.line, later.text);
  count += later.count;
}

void Amounts::add(double value, uint64_t line) {
  if (value == 0 || !std::isfinite(value)) return;
  merge({1, value < 0 ? 1U : 0U, value, std::abs(value), value, line});
}

void Amounts::merge(const Amounts& other) {
  terms += other.terms;
  negatives += other.negatives;
  sum += other.sum;
  largest = std::max(largest, other.largest);
  if (other.last_line > last_line)
    std::tie(last, last_line) = std::tie(other.last, other.last_line);
}

void ColumnSurvey::judge(Reading reading, bool fits, std::string_view text, uint64_t line) {
  if (!fits) misfits_.at(static_cast<size_t>(reading)).add(text, line);
}

void ColumnSurvey::add(const Cell& cell, uint64_t line, bool is_json) {
  given.add("", line);
  if (cell.kind == Kind::kNull) return;
  const bool bare = cell.kind == Kind::kBare;
  const std::string_view text = bare ? trim(cell.text) : cell.text;
  if (bare && (text.empty() || is_missing_marker(text))) {
    if (text == kNullField) null_escape.add(text, line);
    return void(++blanks);
  }
  ++values;
  if (bare || cell.kind == Kind::kNumber) {
    if (is_tried(Reading::kPoint) || is_tried(Reading::kComma)) add_number(text, line);
  } else if (is_json && cell.kind == Kind::kString && (text.empty() || is_missing_marker(text))) {
    marker.add(text, line);
  } else {
    judge(Reading::kPoint, false, text, line);
  }
  if (!bare && (cell.kind != Kind::kString || !is_json)) {
    judge(Reading::kDayFirst, false, text, line);
    judge(Reading::kMonthFirst, false, text, line);
  } else if (is_tried(Reading::kDayFirst) || is_tried(Reading::kMonthFirst) || may_be_date(text)) {
    add_date(text, line);
  }
  if (bare) {
    if (is_tried(Reading::kBool)) judge(Reading::kBool, is_bool(text), text, line);
    if (!is_tried(Reading::kPoint) || !fits(Reading::kPoint)) {
      if (!is_utf8(text)) not_utf8.add(text, line);
      if (text.find('\\') != text.npos) backslash.add(text, line);
    }
    return;
  }
  has_empty_string |= cell.kind == Kind::kString && text.empty();
  if (cell.kind == Kind::kNested) nested.add(text, line);
  if (cell.kind == Kind::kString && !is_json) {
    ++strings;
    if (text.size() >= kDateSize && text[4] == '-') {
      if (const auto moment = read_moment(text, DateOrder::kDayFirst))
        add_time(*moment, text, line);
    }
  }
  judge(Reading::kComma, false, text, line);
  judge(Reading::kBool, cell.kind == Kind::kBool, text, line);
  judge(Reading::kText, cell.kind == Kind::kString, text, line);
}

void ColumnSurvey::add_number(std::string_view text, uint64_t line) {
  const bool marked = std::ranges::any_of(text, [](char c) { return c == '.' || c == ','; });
  std::optional<Number> number;
  size_t readings = 0;
  double value = 0;
  for (const Reading reading : {Reading::kPoint, Reading::kComma}) {
    if (marked && !is_tried(reading)) continue;
    const auto index = static_cast<size_t>(reading);
    if (marked || index == 0) number = read_number(text, index == 0 ? '.' : ',', scratch_);
    judge(reading, number.has_value(), text, line);
    if (!number) continue;
    if (marked || index == 0) std::from_chars(number->plain.begin(), number->plain.end(), value);
    amounts.at(index).add(value, line);
    has_fraction.at(index) |= !number->whole;
    has_odd_groups.at(index) |= number->grouped_by == '.' || number->grouped_by == ' ';
    if (++readings == 1) add_shape(*number, text, line);
  }
  if (!has_no_version_) add_version(text, line);
  if (!has_no_list) add_list(text, line);
  if (!marked) {
    largest_unmarked = std::max(largest_unmarked, std::abs(value));
    return;
  }
  has_padded_fraction |= text.ends_with('0');
  fractions.add(text, line);
  has_comma |= text.find(',') != text.npos;
  if (readings == 2) two_numbers.add(text, line);
}

void ColumnSurvey::add_shape(const Number& number, std::string_view text, uint64_t line) {
  if (is_identifier(number)) identifier.add(text, line);
  if (is_beyond_int(number)) beyond_int.add(text, line);
  if (!fits_float(number.plain)) long_number.add(text, line);
  if (!number.currency.empty()) currencies.insert(number.currency);
  const bool negative = number.plain.starts_with('-');
  has_negative |= negative;
  const size_t point = number.whole ? text.npos : number.plain.find('.');
  const std::string_view places = point == text.npos ? "" : number.plain.substr(point + 1);
  has_groups_ |= number.group_marks > 0;
  has_no_clause_ |= !places.empty() && (point > (negative ? 3 : 2) || !may_be_minor(places));
  if (number.has_late_minus) {
    late_minus.add(text, line);
    has_late_amount_ |= number.group_marks > 0 || !number.currency.empty();
    late_places_ = std::max(late_places_, places.size());
  }
  const bool is_tagged = number.whole ? number.has_plus || text.starts_with('(')
                                      : (text.starts_with('(') && number.group_marks == 0) ||
                                            text.find_first_not_of("0123456789Ee") == text.npos;
  if (is_tagged && number.currency.empty()) tagged.add(text, line);
  if (!number.whole) return;
  if (number.plain.size() > kExactFloatDigits) long_whole.add(text, line);
  if (negative || !number.currency.empty() || among({&number.grouped_by, 1}, {",", "'"})) return;
  if (number.has_plus && number.plain.size() >= kLeastPhoneDigits) phone.add(text, line);
  if (number.group_marks > 1) many_groups.add(text, line);
  if (is_address(number)) address.add(text, line);
}

bool ColumnSurvey::has_accounts() const {
  if (has_late_amount_ || (late_places_ > 1 && has_no_clause_)) return true;
  return late_places_ > 0 && (has_groups_ || !currencies.empty());
}

void ColumnSurvey::add_list(std::string_view text, uint64_t line) {
  has_no_list = !may_be_list(text);
  if (has_no_list) return;
  const size_t comma = text.rfind(',');
  list_widths.set(comma == text.npos ? 0 : std::min(text.size() - comma, list_widths.size()) - 1);
  if (comma == text.npos) return;
  list.add(text, line);
  has_padded_list |= text.ends_with('0');
}

void ColumnSurvey::add_version(std::string_view text, uint64_t line) {
  std::string_view minor = text;
  const std::string_view major = take_digits(minor);
  if (minor.empty()) return;
  const bool has_point = minor.starts_with('.');
  minor.remove_prefix(1);
  has_no_version_ =
      !has_point || major.empty() || !std::ranges::all_of(minor, is_digit) || !may_be_minor(minor);
  const uint64_t bit = uint64_t{1} << std::hash<std::string_view>()(major) % 64;
  if (minor == "1" || minor == "9") majors_of_ones_ |= bit;
  if (minor != "10") return;
  majors_of_tens_ |= bit;
  tenth_version.add(text, line);
}

void ColumnSurvey::add_time(const Moment& moment, std::string_view text, uint64_t line) {
  if (moment.cut_short) fine_time.add(text, line);
  if (moment.may_be_span) span.add(text, line);
  if (!moment.offset_minutes) without_zone.add(text, line);
  if (moment.offset_minutes.value_or(0) != 0) off_utc.add(text, line);
}

void ColumnSurvey::add_date(std::string_view text, uint64_t line) {
  const auto by_day = read_moment(text, DateOrder::kDayFirst);
  const bool settled = by_day && by_day->year_first;
  const auto by_month = settled ? by_day : read_moment(text, DateOrder::kMonthFirst);
  judge(Reading::kDayFirst, by_day.has_value(), text, line);
  judge(Reading::kMonthFirst, by_month.has_value(), text, line);
  const auto& moment = by_day ? by_day : by_month;
  if (!moment) return;
  has_time |= moment->has_time;
  if (!settled || text.size() < kDateSize || text[4] != '-') {
    spelled_date.add(text, line);
    if (moment->may_be_code) date_code.add(text, line);
  }
  has_dotted_date |= moment->mark == '.';
  add_time(*moment, text, line);
  if (moment->short_year) {
    short_year.add(text, line);
    short_year_mark = moment->mark;
  }
  if (!by_day || !by_month) {
    (by_day ? day_first : month_first).add(text, line);
  } else if (by_day->microseconds != by_month->microseconds) {
    two_dates.add(text, line);
  }
}

void ColumnSurvey::merge(const ColumnSurvey& later) {
  values += later.values;
  blanks += later.blanks;
  strings += later.strings;
  has_empty_string |= later.has_empty_string;
  if (later.short_year) short_year_mark = later.short_year_mark;
  for (const auto example :
       {&ColumnSurvey::identifier,  &ColumnSurvey::long_whole,    &ColumnSurvey::two_numbers,
        &ColumnSurvey::two_dates,   &ColumnSurvey::short_year,    &ColumnSurvey::fine_time,
        &ColumnSurvey::not_utf8,    &ColumnSurvey::long_number,   &ColumnSurvey::phone,
        &ColumnSurvey::many_groups, &ColumnSurvey::address,       &ColumnSurvey::nested,
        &ColumnSurvey::marker,      &ColumnSurvey::off_utc,       &ColumnSurvey::without_zone,
        &ColumnSurvey::given,       &ColumnSurvey::beyond_int,    &ColumnSurvey::day_first,
        &ColumnSurvey::month_first, &ColumnSurvey::spelled_date,  &ColumnSurvey::span,
        &ColumnSurvey::date_code,   &ColumnSurvey::tenth_version, &ColumnSurvey::list,
        &ColumnSurvey::late_minus,  &ColumnSurvey::tagged,        &ColumnSurvey::null_escape,
        &ColumnSurvey::backslash}) {
    (this->*example).merge(later.*example);
  }
  for (size_t i = 0; i < misfits_.size(); ++i) {
    misfits_.at(i).merge(later.misfits_.at(i));
  }
  for (size_t i = 0; i < has_fraction.size(); ++i) {
    has_fraction.at(i) |= later.has_fraction.at(i);
    has_odd_groups.at(i) |= later.has_odd_groups.at(i);
    amounts.at(i).merge(later.amounts.at(i));
  }
  largest_unmarked = std::max(largest_unmarked, later.largest_unmarked);
  has_padded_fraction |= later.has_padded_fraction;
  has_no_version_ |= later.has_no_version_;
  majors_of_tens_ |= later.majors_of_tens_;
  majors_of_ones_ |= later.majors_of_ones_;
  has_no_list |= later.has_no_list;
  list_widths |= later.list_widths;
  has_padded_list |= later.has_padded_list;
  has_late_amount_ |= later.has_late_amount_;
  late_places_ = std::max(late_places_, later.late_places_);
  has_groups_ |= later.has_groups_;
  has_no_clause_ |= later.has_no_clause_;
  has_comma |= later.has_comma;
  has_time |= later.has_time;
  has_dotted_date |= later.has_dotted_date;
  has_negative |= later.has_negative;
  currencies.insert(later.currencies.begin(), later.currencies.end());
}

void Survey::add(Row row, uint64_t line) {
  for (size_t place = 0; place < row.size(); ++place) {
    column_for(row[place].column.value_or(""), place).add(row[place], line, is_json);
  }
  last_line = std::max(last_line, line);
  if (rows++ % stride != 0) return;
  auto& cells = sample.emplace_back(line, std::vector<OwnedCell>()).second;
  for (const Cell& cell : row) {
    if (std::ranges::count(key, fold_name(cell.column.value_or(""))) == 0) continue;
    cells.push_back({std::string(cell.column.value_or("")), cell.kind,
                     std::string(cell.text.substr(0, kMaxKeyBytes))});
  }
  if (sample.size() > kMostSampled / 4) thin_sample();
}

void Survey::thin_sample(size_t step) {
  stride *= step;
  size_t index = 0;
  std::erase_if(sample, [&](const auto&) { return index++ % step != 0; });
  sample.shrink_to_fit();
}

void Survey::merge(Survey later) {
  rows += later.rows;
  lines += later.lines;
  last_line = std::max(last_line, later.last_line);
  bytes += later.bytes;
  headers.merge(later.headers);
  row_ends.merge(later.row_ends);
  lacks_rows |= later.lacks_rows;
  key = later.key;
  is_json = later.is_json;
  for (size_t place = 0; place < later.columns.size(); ++place) {
    ColumnSurvey& column = column_for(later.columns[place].name, place);
    column.merge(later.columns[place]);
    column.fractions.merge(later.columns[place].fractions);
  }
  is_last = later.is_last;
  for (ColumnSurvey& column : columns) {
    // Another file may be another program's, with 2.50 for 2.5.
    if (is_last && std::ranges::count(key, fold_name(column.name)) == 0 &&
        !is_named_as_label(column.name)) {
      column.fractions.keep_only_tenths();
    }
  }
  while (stride != later.stride) {
    (stride < later.stride ? *this : later).thin_sample();
  }
  std::ranges::move(later.sample, std::back_inserter(sample));
  if (sample.size() > kMostSampled) thin_sample();
}

void Survey::rename(const std::vector<std::string>& names) {
  const std::vector<ColumnSurvey> members = std::exchange(columns, {});
  for (size_t i = 0; i < members.size(); ++i) {
    if (!names[i].empty()) column_for(names[i], i).merge(members[i]);
  }
  for (auto& [line, cells] : sample) {
    for (OwnedCell& cell : cells) {
      cell.column =
          names[std::ranges::find(members, cell.column, &ColumnSurvey::name) - members.begin()];
    }
  }
}

const ColumnSurvey* Survey::find(std::string_view name) const {
  const auto found = std::ranges::find(columns, name, &ColumnSurvey::name);
  return found == columns.end() ? nullptr : &*found;
}

ColumnSurvey& Survey::column_for(std::string_view name, size_t place_in_row) {
  if (place_in_row < columns.size() && columns[place_in_row].name == name)
    return columns[place_in_row];
  const auto known = std::ranges::find(columns, name, &ColumnSurvey::name);
  if (known != columns.end()) return *known;
  if (columns.size() == kMaxColumns) {
    throw Error(ErrorCode::kInvalidInput, "there are over {} columns", kMaxColumns);
  }
  columns.emplace_back().name = name;
  return columns.back();
}

}  // namespace chunkwise
