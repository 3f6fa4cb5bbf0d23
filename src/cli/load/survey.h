// A first look at every row of a file: which readings fit all of a column's values, and a sample.
// Surveys of blocks merge into that of the file. Plain values.
#pragma once

#include <array>
#include <bitset>
#include <set>

#include "cli/load/fractions.h"
#include "cli/load/later_headers.h"
#include "cli/load/row_ends.h"
#include "cli/load/spellings.h"
#include "server/api/cells.h"

namespace chunkwise {

// The first value of some kind, and how many there are.
struct Example {
  uint64_t count = 0;
  uint64_t line = 0;
  std::string text;

  void add(std::string_view value, uint64_t at);
  void merge(const Example& later);
  explicit operator bool() const { return count > 0; }
};

// The numbers of a column other than zero, under one decimal mark.
struct Amounts {
  uint64_t terms = 0;
  uint64_t negatives = 0;
  double sum = 0;
  double largest = 0;  // Without its sign.
  double last = 0;
  uint64_t last_line = 0;

  void add(double value, uint64_t line);
  void merge(const Amounts& other);
  bool has_both_signs() const { return negatives > 0 && negatives < terms; }
};

enum class Reading : uint8_t { kPoint, kComma, kBool, kDayFirst, kMonthFirst, kText };

struct ColumnSurvey {
  // After this many misfits a reading is given up, and its count is only a least.
  static constexpr uint64_t kMostMisfits = 20;

  void add(const Cell& cell, uint64_t line, bool is_json);
  void merge(const ColumnSurvey& later);
  const Example& misfits(Reading reading) const { return misfits_.at(size_t(reading)); }
  bool fits(Reading reading) const { return !misfits(reading); }
  // Whether it counts on from 3.9 to 3.10, and has nothing that only an amount would.
  bool has_versions() const { return !has_no_version_ && (majors_of_tens_ & majors_of_ones_) != 0; }
  // Whether brackets around its numbers, or a minus after them, are those of accounts.
  bool has_accounts() const;

  std::string name;
  Example given;  // Even as null.
  uint64_t values = 0;
  uint64_t strings = 0;  // Of those, the ones that a mark says are text.
  bool has_empty_string = false;
  uint64_t blanks = 0;  // Empty fields and markers such as N/A: text in a column of text.
  Example identifier;   // Digits that a number would not keep, such as leading zeros.
  Example beyond_int;
  Example long_whole;     // An int that a float might not keep.
  Example long_number;    // A float would not keep its digits.
  Example phone;          // A plus and many digits.
  Example many_groups;    // Whole, in three or more groups by dots or spaces.
  Example address;        // Such as 192.168.100.200.
  Example tenth_version;  // Such as 3.10.
  Example list;           // Such as 2,10 or 101,102,103.
  Example late_minus;     // Such as (1) or 2-.
  Example tagged;         // Such as +44, 3E2 or (1.1).
  Example null_escape;    // A field \N.
  Example backslash;      // Any with one.
  Example nested;         // A JSON array or object.
  Example marker;         // A JSON string that is empty or such as N/A. It is no misfit of kPoint.
  Example two_numbers;    // It is another number under each decimal mark.
  Example two_dates;
  Example day_first;  // A date in that order alone.
  Example month_first;
  Example spelled_date;  // Otherwise than 2026-01-31.
  Example short_year;
  char short_year_mark = 0;
  Example fine_time;  // It has digits below a microsecond.
  Example off_utc;    // A time with an offset other than zero.
  Example without_zone;
  Example span;       // Its offset may be its end.
  Example date_code;  // A spelled date that may be a code or a version.
  Example not_utf8;
  bool has_comma = false;
  bool has_no_list = false;      // A number such as 2,05 or -1.
  std::bitset<4> list_widths;    // The digits after its last comma, up to three.
  bool has_padded_list = false;  // They end in a zero.
  bool has_negative = false;
  std::array<bool, 2> has_fraction{};    // Under kPoint and kComma.
  std::array<bool, 2> has_odd_groups{};  // By dots or spaces, as addresses and phone numbers have.
  bool has_time = false;
  bool has_dotted_date = false;
  std::array<Amounts, 2> amounts;    // Under kPoint and kComma.
  double largest_unmarked = 0;       // Of those with neither mark, without its sign.
  bool has_padded_fraction = false;  // Such as 12.500.
  std::set<std::string_view> currencies;
  Fractions fractions;  // Of one file: `merge` leaves them out.

 private:
  bool is_tried(Reading reading) const { return misfits(reading).count <= kMostMisfits; }
  void judge(Reading reading, bool fits, std::string_view text, uint64_t line);
  void add_number(std::string_view text, uint64_t line);
  void add_shape(const Number& number, std::string_view text, uint64_t line);
  void add_list(std::string_view text, uint64_t line);
  void add_version(std::string_view text, uint64_t line);
  void add_time(const Moment& moment, std::string_view text, uint64_t line);
  void add_date(std::string_view text, uint64_t line);

  std::array<Example, 6> misfits_;
  std::string scratch_;
  bool has_late_amount_ = false;  // Such as ($5) or 1,200-.
  size_t late_places_ = 0;        // The most decimals in such as (12.50).
  bool has_groups_ = false;
  bool has_no_clause_ = false;  // Such as 1.05, 1.50 or 100.25, which number no paragraph.
  bool has_no_version_ = false;
  uint64_t majors_of_tens_ = 0;  // A bit for each number before ".10",
  uint64_t majors_of_ones_ = 0;  // and before ".1" or ".9".
};

struct Survey {
  struct OwnedCell {
    std::string column;
    Cell::Kind kind;
    std::string text;
  };

  // Throws kInvalidInput.
  void add(Row row, uint64_t line);
  void merge(Survey later);
  // Gives each column a name, and merges those that get the same. An empty one drops it.
  void rename(const std::vector<std::string>& names);
  // Keeps every `step`th of the sample.
  void thin_sample(size_t step = 2);
  const ColumnSurvey* find(std::string_view name) const;

  uint64_t rows = 0;
  uint64_t lines = 0;
  uint64_t last_line = 0;  // Of a row.
  uint64_t bytes = 0;
  bool is_json = false;  // It has no dates but strings.
  bool is_last = false;  // It reaches the end of the file.
  LaterHeaders::Findings headers;
  RowEnds row_ends;         // Only of a dump.
  bool lacks_rows = false;  // That may be totals.
  std::vector<ColumnSurvey> columns;
  // Of the cells in `key`, from every `stride`th row or so.
  std::vector<std::string> key;  // Folded.
  std::vector<std::pair<uint64_t, std::vector<OwnedCell>>> sample;
  uint64_t stride = 1;

 private:
  ColumnSurvey& column_for(std::string_view name, size_t place_in_row);
};

}  // namespace chunkwise
