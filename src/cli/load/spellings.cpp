#include "cli/load/spellings.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/text.h"

namespace chunkwise {
namespace {

constexpr std::string_view kNoBreakSpace = "\u00A0";
constexpr std::string_view kNarrowSpace = "\u202F";

bool take_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

bool take_suffix(std::string_view& text, std::string_view suffix) {
  if (!text.ends_with(suffix)) return false;
  text.remove_suffix(suffix.size());
  return true;
}

// As in "12,-" or "12.--", where the dash stands for no cents.
bool is_dash_for_cents(std::string_view fraction) {
  return among(fraction, {"-", "--", "\u2013", "\u2014"});
}

bool take_minus(std::string_view& text, Number& number) {
  if (take_prefix(text, "-") || take_prefix(text, "\u2212")) return true;
  if (text.size() > 1 && text.front() == '(' && text.back() == ')') {
    text = text.substr(1, text.size() - 2);
    number.has_late_minus = true;
  } else if (!is_dash_for_cents(text.substr(text.find_last_of(".,") + 1))) {
    number.has_late_minus = take_suffix(text, "-");
  }
  return number.has_late_minus;
}

std::string_view take_currency(std::string_view& text) {
  for (const std::string_view sign : {"$", "€", "£", "¥"}) {
    if (!take_prefix(text, sign) && !take_suffix(text, sign)) continue;
    text = trim(text);
    return sign;
  }
  return {};
}

char take_group_mark(std::string_view& text, char decimal_mark) {
  const char other = decimal_mark == '.' ? ',' : '.';
  if (take_prefix(text, {&other, 1})) return other;
  if (take_prefix(text, "'") || take_prefix(text, "\u2019")) return '\'';
  const bool space =
      take_prefix(text, " ") || take_prefix(text, kNoBreakSpace) || take_prefix(text, kNarrowSpace);
  return space ? ' ' : 0;
}

// Appends the digits before the decimal mark.
bool take_whole_part(std::string_view& text, char decimal_mark, Number& number, std::string& out) {
  const std::string_view first = take_digits(text);
  out += first;
  while (const char mark = take_group_mark(text, decimal_mark)) {
    const std::string_view group = take_digits(text);
    const char earlier = std::exchange(number.grouped_by, mark);
    if (first.empty() || first.size() > 3 || first[0] == '0' || group.size() != 3) return false;
    if (earlier != 0 && earlier != mark) return false;
    out += group;
    ++number.group_marks;
  }
  return true;
}

// Nearly all numbers are such, and need no copy.
std::optional<Number> read_plain_number(std::string_view text, char decimal_mark) {
  std::string_view rest = text;
  take_prefix(rest, "-");
  if (take_digits(rest).empty()) return std::nullopt;
  if (rest.empty()) return Number{text, true};
  if (decimal_mark != '.' || !take_prefix(rest, ".")) return std::nullopt;
  take_digits(rest);
  return rest.empty() ? std::optional(Number{text}) : std::nullopt;
}

}  // namespace

std::string_view trim(std::string_view text) {
  if (text.empty() || (is_digit(text.front()) && is_digit(text.back()))) return text;
  for (size_t before = 0; before != text.size();) {
    before = text.size();
    for (const std::string_view space : {{" "}, {"\t"}, kNoBreakSpace, kNarrowSpace}) {
      take_prefix(text, space);
      take_suffix(text, space);
    }
  }
  return text;
}

bool is_missing_marker(std::string_view text) {
  constexpr std::array<std::string_view, 15> kMarkers = {
      "NULL", "null",   "None",   "NA",     "N/A",    "n/a",    "#N/A",  "\\N",
      "-",    "(null)", "(NULL)", "[null]", "[NULL]", "<null>", "<NULL>"};
  return text.size() <= 6 && !text.empty() && !is_digit(text.back()) &&
         std::ranges::count(kMarkers, text) > 0;
}

std::optional<Number> read_number(std::string_view text, char decimal_mark, std::string& scratch) {
  if (auto plain = read_plain_number(text, decimal_mark)) return plain;
  for (const std::string_view word :
       {"NaN", "-NaN", "nan", "inf", "-inf", "Infinity", "-Infinity"}) {
    if (text == word) return Number{text};
  }
  Number number;
  bool negative = false;
  const auto take_sign = [&] {
    number.has_plus = take_prefix(text, "+");
    negative = !number.has_plus && take_minus(text, number);
    return negative || number.has_plus;
  };
  const bool has_sign = take_sign();
  number.currency = take_currency(text);
  if (!has_sign && !number.currency.empty()) take_sign();
  scratch = negative ? "-" : "";
  if (!take_whole_part(text, decimal_mark, number, scratch)) return std::nullopt;
  number.whole = text.empty();
  if (take_prefix(text, {&decimal_mark, 1})) (scratch += '.') += take_digits(text);
  if (std::ranges::none_of(scratch, is_digit)) return std::nullopt;
  if (scratch.ends_with('.') && is_dash_for_cents(text)) {
    scratch += "00";
    text = {};
  }
  if (take_prefix(text, "e") || take_prefix(text, "E")) {
    scratch += take_prefix(text, "-") ? "e-" : "e";
    if (!scratch.ends_with('-')) take_prefix(text, "+");
    const std::string_view exponent = take_digits(text);
    if (exponent.empty()) return std::nullopt;
    scratch += exponent;
  }
  number.plain = scratch;
  return text.empty() ? std::optional(number) : std::nullopt;
}

bool is_blank(std::string_view field) {
  return trim(field).empty();
}

bool is_value(std::string_view field) {
  if (std::ranges::none_of(field, is_digit)) return false;
  field = trim(field);
  if (std::isalpha(static_cast<uint8_t>(field.front())) != 0) return is_date(field);
  std::string scratch;
  return read_number(field, '.', scratch) || read_number(field, ',', scratch) || is_date(field);
}

bool is_date(std::string_view field) {
  return read_moment(field, DateOrder::kDayFirst) || read_moment(field, DateOrder::kMonthFirst);
}

bool is_absent(std::string_view field) {
  field = trim(field);
  return field.empty() || is_missing_marker(field);
}

bool is_ruled(std::span<const std::string_view> fields) {
  constexpr size_t kLeastStrokes = 3;
  bool has_line = false;
  for (std::string_view field : fields) {
    size_t strokes = 0;
    while (!field.empty()) {
      const bool is_drawn = field.starts_with("─") || field.starts_with("═");
      const bool is_stroke = is_drawn || among(field.substr(0, 1), {"-", "=", "_"});
      if (!is_stroke && !among(field.substr(0, 1), {" ", "+", ":", "\""})) return false;
      strokes += is_stroke ? 1 : 0;
      field.remove_prefix(is_drawn ? std::string_view("─").size() : 1);
    }
    has_line |= strokes >= kLeastStrokes;
  }
  return has_line;
}

bool is_same_but_for_numbers(std::string_view one, std::string_view other) {
  while (!one.empty() && !other.empty()) {
    if (is_digit(one[0]) && is_digit(other[0])) {
      take_digits(one);
      take_digits(other);
      continue;
    }
    if (one[0] != other[0]) return false;
    one.remove_prefix(1);
    other.remove_prefix(1);
  }
  return one.empty() && other.empty();
}

bool is_word(std::string_view field) {
  std::string scratch;
  return !is_absent(field) && !is_value(field) && !read_number(trim(field), '.', scratch);
}

}  // namespace chunkwise
