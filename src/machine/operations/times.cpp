// The text of datetimes and dates. The compiler does their arithmetic and their fields.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "machine/builtins.h"
#include "machine/operations/numbers.h"

namespace chunkwise::codegen {
namespace {

using Text = fmt::memory_buffer;

constexpr int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
constexpr int64_t kMicrosPerHour = 60 * kMicrosPerMinute;

struct ClockField {
  int64_t unit;
  int64_t count;
};

constexpr ClockField kClockFields[] = {
    {kMicrosPerHour, 24}, {kMicrosPerMinute, 60}, {kMicrosPerSecond, 60}, {1, kMicrosPerSecond}};

int64_t read(const ClockField& field, int64_t micros) {
  return floor_modulo(floor_divide(micros, field.unit), field.count);
}

// An ISO week belongs to the year that holds its Thursday.
Cell iso_calendar(const Call& call) {
  namespace chrono = std::chrono;
  if (!call.takes(1) || !is(call[0], kInstants | Tag::kDate)) return kDeclined;
  const int64_t day =
      call[0].tag == Tag::kDate ? call[0].word : floor_divide(call[0].word, kMicrosPerDay);
  const int64_t weekday = chrono::weekday(chrono::sys_days(chrono::days(day))).iso_encoding();
  const chrono::sys_days thursday(chrono::days(day + 4 - weekday));
  const chrono::year year = chrono::year_month_day(thursday).year();
  const int64_t week = (thursday - chrono::sys_days(year / 1 / 1)).count() / 7 + 1;
  const Cell parts[] = {Cell::integer(static_cast<int>(year)), Cell::integer(week),
                        Cell::integer(weekday)};
  return call.machine.heap().sequence(Tag::kTuple, parts, kIsoCalendarDate);
}

Cell iso_calendar_field(const Call& call) {
  static constexpr std::array<std::string_view, 3> kNames = {"year", "week", "weekday"};
  if (call[0].tag != Tag::kTuple || object_of(call[0]).number != kIsoCalendarDate) return kDeclined;
  const auto* name = std::ranges::find(kNames, call.operation.name.text());
  return name == kNames.end() ? kDeclined : sequence_of(call[0]).items[name - kNames.begin()];
}

std::chrono::year_month_day date_of(Cell moment) {
  const int64_t day =
      moment.tag == Tag::kDate ? moment.word : floor_divide(moment.word, kMicrosPerDay);
  return std::chrono::sys_days(std::chrono::days(day));
}

void append_digits(Text& text, int64_t number, int digits) {
  text.resize(text.size() + digits);
  for (char* digit = text.end(); digits-- > 0; number /= 10)
    *--digit = static_cast<char>('0' + number % 10);
}

// False if it has a directive that is not just digits, or a character that C might change.
bool append_formatted(Text& text, Cell moment, std::string_view pattern) {
  const auto [hour, minute, second, micros] = kClockFields;
  const std::chrono::year_month_day date = date_of(moment);
  const int64_t clock = moment.tag == Tag::kDate ? 0 : moment.word;
  for (size_t at = 0; at < pattern.size(); ++at) {
    if (pattern[at] < ' ' || pattern[at] > '~') return false;
    if (pattern[at] != '%') {
      text.push_back(pattern[at]);
      continue;
    }
    switch (++at < pattern.size() ? pattern[at] : '\0') {
      case 'Y':
        append_digits(text, int{date.year()}, 4);
        break;
      case 'y':
        append_digits(text, int{date.year()}, 2);
        break;
      case 'm':
        append_digits(text, unsigned{date.month()}, 2);
        break;
      case 'd':
        append_digits(text, unsigned{date.day()}, 2);
        break;
      case 'H':
        append_digits(text, read(hour, clock), 2);
        break;
      case 'M':
        append_digits(text, read(minute, clock), 2);
        break;
      case 'S':
        append_digits(text, read(second, clock), 2);
        break;
      case 'f':
        append_digits(text, read(micros, clock), 6);
        break;
      default:
        return false;
    }
  }
  return true;
}

void append_iso(Text& text, Cell moment, char separator) {
  append_formatted(text, moment, "%Y-%m-%d");
  if (moment.tag == Tag::kDate) return;
  text.push_back(separator);
  append_formatted(text, moment, moment.word % kMicrosPerSecond == 0 ? "%H:%M:%S" : "%H:%M:%S.%f");
  if (moment.tag == Tag::kTimestamp) text.append(std::string_view("+00:00"));
}

Cell str_of(const Call& call, const Text& text) {
  return call.machine.heap().str({text.data(), text.size()});
}

// As isoformat() or str() writes it.
Cell iso_format(const Call& call) {
  if (!call.takes(1) || !is(call[0], kInstants | Tag::kDate)) return kDeclined;
  Text text;
  append_iso(text, call[0], call.operation.op == Op::kCallMethod ? 'T' : ' ');
  return str_of(call, text);
}

Cell zoned_iso_format(const Call& call) {
  Text text;
  append_iso(text, call[0], 'T');
  const int64_t offset = std::abs(call[1].word);
  text.push_back(call[1].word < 0 ? '-' : '+');
  append_formatted(text, {Tag::kDatetime, offset},
                   offset % kMicrosPerMinute == 0   ? "%H:%M"
                   : offset % kMicrosPerSecond == 0 ? "%H:%M:%S"
                                                    : "%H:%M:%S.%f");
  return str_of(call, text);
}

// C writes a year before 1000 without its zeros.
Cell format_by_pattern(const Call& call) {
  const bool converts = call.operation.op == Op::kFormat && !call.operation.name.empty();
  if (converts || !call.takes(2) || !is(call[0], kInstants | Tag::kDate) ||
      call[1].tag != Tag::kStr || atom_of(call[1]).text.empty() ||
      int{date_of(call[0]).year()} < 1000) {
    return kDeclined;
  }
  Text text;
  return append_formatted(text, call[0], atom_of(call[1]).text) ? str_of(call, text) : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallMethod, "strftime", format_by_pattern},
    {Op::kFormat, "", format_by_pattern},
    {Op::kCallLibrary, "builtins.str", iso_format},
    {Op::kCallLibrary, kZonedIsoFormat, zoned_iso_format},
    {Op::kCallMethod, "isoformat", iso_format},
    {Op::kCallMethod, "isocalendar", iso_calendar},
    {Op::kGetAttribute, "", iso_calendar_field},
};

}  // namespace

std::span<const BuiltinEntry> time_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
