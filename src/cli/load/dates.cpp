// read_moment of spellings.h. Trying strptime's formats in turn would cost microseconds a value,
// and would take 31 February for 3 March.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/civil_time.h>

#include <array>

#include "base/text.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int kFirstUsualYear = 1500;
constexpr int kLastUsualYear = 2200;
constexpr int kWesternmostMinutes = 12 * 60;
constexpr std::array<absl::string_view, 12> kMonths = {
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};

class MomentReader {
 public:
  explicit MomentReader(std::string_view text) : text_(text) {}

  std::optional<Moment> read(DateOrder order) {
    if (!read_date(order)) return std::nullopt;
    const absl::CivilDay date(year_, month_, day_);
    if (year_ < 1 || date.month() != month_ || date.day() != day_) return std::nullopt;
    moment_.microseconds = (absl::CivilSecond(date) - absl::CivilSecond()) * kMicrosecondsPerSecond;
    // 31.12.9999 and 1/1/0001 stand for an open end.
    const bool is_open_end = year_ == 1 || year_ == 9999 || absl::GetYearDay(date) == 1 ||
                             absl::GetYearDay(date + 1) == 1;
    moment_.may_be_code |= !is_open_end && (year_ < kFirstUsualYear || year_ > kLastUsualYear);
    if (text_.empty()) return moment_;
    take(',');
    moment_.has_time = true;
    is_for_programs_ = take('T');
    const bool read =
        (is_for_programs_ || take(' ')) && read_time() && read_zone() && text_.empty();
    return read ? std::optional(moment_) : std::nullopt;
  }

 private:
  bool take(char c) {
    if (!text_.starts_with(c)) return false;
    text_.remove_prefix(1);
    return true;
  }

  bool take_word(absl::string_view word) {
    if (!absl::StartsWithIgnoreCase({text_.data(), text_.size()}, word)) return false;
    text_.remove_prefix(word.size());
    return true;
  }

  // Returns how many digits it took.
  size_t take_number(int& number, size_t most) {
    size_t digits = 0;
    for (number = 0; digits < most && !text_.empty() && is_digit(text_.front()); ++digits) {
      number = 10 * number + (text_.front() - '0');
      text_.remove_prefix(1);
    }
    return digits;
  }

  bool take_month_name() {
    if (text_.empty() || !absl::ascii_isalpha(text_.front())) return false;
    const char first = absl::ascii_tolower(text_.front());
    for (month_ = 1; month_ <= static_cast<int>(kMonths.size()); ++month_) {
      const absl::string_view name = kMonths.at(month_ - 1);
      if (name[0] == first && (take_word(name) || take_word(name.substr(0, 3)))) return true;
    }
    return false;
  }

  bool take_year() {
    const size_t digits = take_number(year_, 4);
    moment_.short_year = digits == 2;
    if (digits == 2) year_ += year_ < 69 ? 2000 : 1900;
    return digits == 2 || digits == 4;
  }

  bool read_date(DateOrder order) {
    if (take_month_name()) {
      if (!take(' ') || take_number(day_, 2) == 0) return false;
      take(',');
      return take(' ') && take_year();
    }
    const size_t digits = take_number(day_, 4);
    if (digits == 0 || digits == 3 || text_.empty()) return false;
    const char mark = text_.front();
    if (!take('-') && !take('/') && !take('.') && !take(' ')) return false;
    if (digits < 4 && take_month_name()) return take(mark) && take_year();
    if (mark == ' ' || take_number(month_, 2) == 0 || !take(mark)) return false;
    if (digits == 4) {
      moment_.year_first = true;
      moment_.may_be_code = mark == '.';
      year_ = day_;
      return take_number(day_, 2) > 0;
    }
    moment_.mark = mark;
    if (order == DateOrder::kMonthFirst) std::swap(day_, month_);
    return take_year();
  }

  bool read_time() {
    int hour = 0;
    int minute = 0;
    int second = 0;
    if (take_number(hour, 2) == 0 || !take(':') || take_number(minute, 2) != 2) return false;
    is_for_programs_ |= text_.starts_with(':');
    if (take(':') && (take_number(second, 2) != 2 || !read_fraction())) return false;
    is_zone_apart_ = take(' ');
    const bool morning = take_word("am");
    if (morning || take_word("pm")) {
      if (hour < 1 || hour > 12) return false;
      hour = hour % 12 + (morning ? 0 : 12);
      is_zone_apart_ = text_.starts_with(' ');
    }
    moment_.microseconds += ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond;
    return hour < 24 && minute < 60 && second < 60;
  }

  bool read_fraction() {
    if (!take('.') && !take(',')) return true;
    int fraction = 0;
    size_t digits = take_number(fraction, 6);
    if (digits == 0) return false;
    for (; digits < 6; ++digits) {
      fraction *= 10;
    }
    moment_.microseconds += fraction;
    take_number(fraction, 6);
    moment_.cut_short = fraction != 0;
    return true;
  }

  bool read_zone() {
    take(' ');
    if (text_.empty()) return true;
    moment_.offset_minutes = 0;
    if (take_word("z") || take_word("utc") || take_word("gmt")) return true;
    const int sign = take('+') ? 1 : take('-') ? -1 : 0;
    int hours = 0;
    int minutes = 0;
    if (sign == 0 || take_number(hours, 2) != 2) return false;
    const bool is_like_a_time = sign < 0 && !is_for_programs_ && text_.starts_with(':');
    if ((take(':') || !text_.empty()) && take_number(minutes, 2) != 2) return false;
    if (is_like_a_time && hours * 60 + minutes > kWesternmostMinutes) return false;
    moment_.may_be_span = is_like_a_time || (sign < 0 && !is_for_programs_ && !is_zone_apart_);
    moment_.offset_minutes = sign * (hours * 60 + minutes);
    moment_.microseconds -= kMicrosecondsPerSecond * *moment_.offset_minutes * 60;
    return hours < 24 && minutes < 60;
  }

  std::string_view text_;
  Moment moment_;
  int year_ = 0;
  int month_ = 0;
  int day_ = 0;
  bool is_for_programs_ = false;  // It has a T or seconds.
  bool is_zone_apart_ = false;    // By a space, as in 14:05 -0500.
};

}  // namespace

std::optional<Moment> read_moment(std::string_view text, DateOrder order) {
  return MomentReader(text).read(order);
}

}  // namespace chunkwise
