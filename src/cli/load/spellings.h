// Numbers and dates as people write them. Pure.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace chunkwise {

std::string_view trim(std::string_view text);

// Such as NULL or N/A. It means None only in a column that is not text.
bool is_missing_marker(std::string_view text);

struct Number {
  std::string_view plain;  // Such as "-1234.5".
  bool whole = false;
  bool has_plus = false;
  bool has_late_minus = false;  // As "(12)" and "12-" have.
  size_t group_marks = 0;
  char grouped_by = 0;  // The mark between thousands, if any; any kind of space counts as ' '.
  std::string_view currency;
};

// Reads "1,234.5", "1'234.5", "$12", "+5", "(12.50)" and "12.50-"; or with ',' as the mark,
// "1.234,5", "1 234,5" and "12,-". The result lies in `text` or in `scratch`.
std::optional<Number> read_number(std::string_view text, char decimal_mark, std::string& scratch);

enum class DateOrder : uint8_t { kDayFirst, kMonthFirst };

struct Moment {
  int64_t microseconds = 0;  // Since 1970. A time without an offset is UTC.
  bool has_time = false;
  bool cut_short = false;             // It had digits below a microsecond, other than zeros.
  std::optional<int> offset_minutes;  // If it names a zone.
  bool may_be_span = false;           // Its offset may be its end, as in "09:00-12:00".
  bool year_first = false;
  bool may_be_code = false;  // As the version 2024.1.3 is, or a part 3300-2-5.
  char mark = 0;  // Between the day and the month, if both are numbers and come before the year.
  bool short_year = false;  // Of two digits, taken for 1969 to 2068.
};

// Reads "2026-01-31", "31.01.2026", "1/31/2026", "31 Jan 2026" and "January 31, 2026", each with an
// optional time such as "14:05:09.25+01:00" or "2:05 PM". `order` decides only "1/2/2026"
// and its like with dots or dashes.
std::optional<Moment> read_moment(std::string_view text, DateOrder order);

// What a field is, before its column's type is known.
bool is_blank(std::string_view field);
bool is_absent(std::string_view field);  // Blank, or a marker such as N/A.
bool is_date(std::string_view field);    // Perhaps with a time.
bool is_value(std::string_view field);   // A number or a date, spelled in any way.
bool is_word(std::string_view field);    // None of these.

// Whether a row is only a line, such as ",,-----" or "====+====".
bool is_ruled(std::span<const std::string_view> fields);

// As are "Page 9" and "Page 10".
bool is_same_but_for_numbers(std::string_view one, std::string_view other);

}  // namespace chunkwise
