// Datetimes, dates and timedeltas. The compiler does their arithmetic and their fields.
#include <algorithm>
#include <chrono>

#include "codegen/machine/builtins.h"
#include "codegen/machine/numbers.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
constexpr int64_t kMicrosPerHour = 60 * kMicrosPerMinute;

bool is_utc(Cell cell) {
  return cell.tag == Tag::kLibrary &&
         (atom_of(cell).text == "datetime.timezone.utc" || atom_of(cell).text == "datetime.UTC");
}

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

// Asks CPython about the start of the period, so that the memo answers for all of it.
Cell evaluate_coarsely(const Call& call, int64_t period) {
  std::vector<Cell> arguments(call.arguments.begin(), call.arguments.end());
  arguments[0].word -= floor_modulo(arguments[0].word, period);
  return call.machine.evaluate({call.machine, call.operation, arguments});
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

Cell format_time(const Call& call) {
  if (!call.takes(2) || !is(call[0], kInstants) || call[1].tag != Tag::kStr) return kDeclined;
  const std::string_view pattern = atom_of(call[1]).text;
  if (call.operation.op == Op::kFormat && (pattern.empty() || !call.operation.name.empty())) {
    return kDeclined;
  }
  int64_t period = kMicrosPerDay;
  for (size_t at = 0; (at = pattern.find('%', at)) != std::string_view::npos; at += 2) {
    const auto among = [&](std::string_view letters) {
      return at + 1 < pattern.size() && letters.find(pattern[at + 1]) != std::string_view::npos;
    };
    if (among("HIp")) {
      period = kMicrosPerHour;
    } else if (!among("YymdjaAbBwuUWVGF%")) {
      return kDeclined;
    }
  }
  return evaluate_coarsely(call, period);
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

Cell from_timestamp(const Call& call) {
  const bool naive = call.operation.name.ends_with("utcfromtimestamp");
  if (call.size() < 1 || !call.only_keywords({"tz"})) return kDeclined;
  if (call.arguments.size() != (naive ? 1 : 2) || !(naive || is_utc(call[1]))) return kDeclined;
  if (call[0].tag != Tag::kInt) return kDeclined;
  const int64_t day = floor_divide(call[0].word, kMicrosPerDay / kMicrosPerSecond);
  if (day < kFirstDay || day > kLastDay) return kDeclined;
  return {naive ? Tag::kDatetime : Tag::kTimestamp, call[0].word * kMicrosPerSecond};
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
    {Op::kFormat, "", format_time},
    {Op::kCallMethod, "strftime", format_time},
    {Op::kCallMethod, "replace", replace},
    {Op::kCallMethod, "isocalendar", iso_calendar},
    {Op::kGetAttribute, "", iso_calendar_field},
    {Op::kCallLibrary, "datetime.datetime.fromtimestamp", from_timestamp},
    {Op::kCallLibrary, "datetime.datetime.utcfromtimestamp", from_timestamp},
    {Op::kCallLibrary, "datetime.timedelta", make_timedelta},
};

}  // namespace

std::span<const BuiltinEntry> time_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
