// Datetimes, dates and timedeltas. The compiler does their arithmetic and their fields.
#include <fmt/compile.h>

#include <algorithm>
#include <chrono>

#include "codegen/machine/builtins.h"
#include "codegen/machine/operations/numbers.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
constexpr int64_t kMicrosPerHour = 60 * kMicrosPerMinute;

struct ClockField {
  std::string_view name;
  int64_t unit;
  int64_t count;
};

constexpr ClockField kClockFields[] = {{"hour", kMicrosPerHour, 24},
                                       {"minute", kMicrosPerMinute, 60},
                                       {"second", kMicrosPerSecond, 60},
                                       {"microsecond", 1, kMicrosPerSecond}};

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
  const auto* name = std::ranges::find(kNames, call.operation.name);
  return name == kNames.end() ? kDeclined : sequence_of(call[0]).items[name - kNames.begin()];
}

Cell iso_format(const Call& call) {
  namespace chrono = std::chrono;
  if (!call.takes(1) || !is(call[0], kInstants | Tag::kDate)) return kDeclined;
  const int64_t word = call[0].word;
  const bool is_date = call[0].tag == Tag::kDate;
  const chrono::year_month_day date(
      chrono::sys_days(chrono::days(is_date ? word : floor_divide(word, kMicrosPerDay))));
  fmt::memory_buffer text;
  const auto out = fmt::appender(text);
  fmt::format_to(out, FMT_COMPILE("{:04}-{:02}-{:02}"), static_cast<int>(date.year()),
                 static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()));
  if (!is_date) {
    const auto [hour, minute, second, micros] = kClockFields;
    fmt::format_to(out, FMT_COMPILE("T{:02}:{:02}:{:02}"), read(hour, word), read(minute, word),
                   read(second, word));
    if (read(micros, word) != 0) fmt::format_to(out, FMT_COMPILE(".{:06}"), read(micros, word));
    if (call[0].tag == Tag::kTimestamp) text.append(std::string_view("+00:00"));
  }
  return call.machine.heap().str({text.data(), text.size()});
}

Cell replace(const Call& call) {
  if (call.size() != 1 || !is(call[0], kInstants)) return kDeclined;
  if (!call.only_keywords({"hour", "minute", "second", "microsecond"})) return kDeclined;
  Cell result = call[0];
  for (const ClockField& field : kClockFields) {
    const Cell value = call.keyword(field.name);
    if (!value.bound()) continue;
    if (value.tag != Tag::kInt || value.word < 0 || value.word >= field.count) return kDeclined;
    result.word += (value.word - read(field, result.word)) * field.unit;
  }
  return result;
}

Cell make_timedelta(const Call& call) {
  static constexpr std::pair<std::string_view, int64_t> kUnits[] = {{"weeks", 7 * kMicrosPerDay},
                                                                    {"days", kMicrosPerDay},
                                                                    {"hours", kMicrosPerHour},
                                                                    {"minutes", kMicrosPerMinute},
                                                                    {"seconds", kMicrosPerSecond},
                                                                    {"milliseconds", 1000},
                                                                    {"microseconds", 1}};
  __int128 micros = 0;
  size_t used = 0;
  for (const auto& [name, unit] : kUnits) {
    const Cell amount = call.keyword(name);
    if (amount.tag != Tag::kInt) continue;
    micros += static_cast<__int128>(amount.word) * unit;
    ++used;
  }
  if (used != call.arguments.size() || micros != static_cast<int64_t>(micros)) return kDeclined;
  return {Tag::kTimedelta, static_cast<int64_t>(micros)};
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallMethod, "replace", replace},
    {Op::kCallMethod, "isoformat", iso_format},
    {Op::kCallMethod, "isocalendar", iso_calendar},
    {Op::kGetAttribute, "", iso_calendar_field},
    {Op::kCallLibrary, "datetime.timedelta", make_timedelta},
};

}  // namespace

std::span<const BuiltinEntry> time_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
