#include "server/time_units.h"

#include <absl/time/civil_time.h>

namespace chunkwise {
namespace {

constexpr uint64_t kSampledRecords = 4096;
constexpr uint64_t kPageRecords = 65'536;
// The years 1980 and 2100. YYYYMMDDHHMM, taken for milliseconds, lies in 1976.
constexpr int64_t kFirstLikelySecond = 315'532'800;
constexpr int64_t kLastLikelySecond = 4'102'444'800;
// Of the later origins in use, GPS's of 1980 is the nearest: its counts look ten years too old. A
// year of that is left for times that lie ahead.
constexpr int64_t kTrustedAgeSeconds = int64_t{9} * 365 * 86'400;

// Taken for seconds, YYYYMMDDHH lies in 2033 and 2034.
bool spells_an_hour(int64_t time) {
  const absl::CivilHour hour(time / 1'000'000, time / 10'000 % 100, time / 100 % 100, time % 100);
  return hour.year() >= 2000 && hour.year() < 2040 && hour.month() == time / 10'000 % 100 &&
         hour.day() == time / 100 % 100 && hour.hour() == time % 100;
}

bool is_likely(int64_t time, uint64_t per_second) {
  const int64_t second = time / static_cast<int64_t>(per_second);
  return second >= kFirstLikelySecond && second < kLastLikelySecond && !spells_an_hour(time);
}

Error wrong_unit(const Column& column, const RetentionRule& rule, int64_t time,
                 std::string_view effect) {
  const auto* given = std::ranges::find(kTimeUnits, rule.units_per_second, &TimeUnit::per_second);
  const auto* likely = std::ranges::find_if(
      kTimeUnits, [&](const TimeUnit& unit) { return is_likely(time, unit.per_second); });
  return {ErrorCode::kInvalidInput,
          "column '{}' has values such as {}, which are not times from 1980 to 2100 when counted "
          "from 1970 in '{}', so the retention rule would {}; {}",
          column.name,
          time,
          given->name,
          effect,
          likely != std::end(kTimeUnits)
              ? fmt::format("they seem to be in '{}'", likely->name)
              : "correct or delete those records, or use a timestamp column"};
}

Error other_origin(const Column& column, int64_t time, int64_t second) {
  return {ErrorCode::kInvalidInput,
          "column '{0}' has values such as {1}, which lies in {2} if it counts from 1970, but may "
          "count from a later year, so the retention rule might delete it whatever its age; if the "
          "times do go back that far, set the rule with the first one's year, as in "
          "--oldest-year {2} (oldest_year={2})",
          column.name, time, (absl::CivilSecond() + second).year()};
}

Error may_be_no_time(const Column& column, int64_t time, int64_t units) {
  const absl::CivilSecond when = absl::CivilSecond() + (time / units - (time % units < 0 ? 1 : 0));
  const std::string vouch = fmt::format(
      ", or if the times do go back that far, set the rule with the first one's year, as in "
      "--oldest-year {0} (oldest_year={0})",
      when.year());
  return {ErrorCode::kInvalidInput,
          "column '{}' has values such as {}, which may stand for no time at all, and the "
          "retention rule would delete them for good; correct those records or give them None, "
          "which never expires{}",
          column.name,
          column.type == ColumnType::kInt ? fmt::to_string(time) : absl::FormatCivilTime(when),
          when.year() > 0 ? vouch : ""};
}

// A timestamp has no other origin to be taken for.
int64_t first_trusted_second(const Column& column, const RetentionRule& rule, int64_t now) {
  const int64_t age = std::max(kTrustedAgeSeconds, static_cast<int64_t>(rule.keep_seconds));
  const int64_t first =
      std::max(kFirstLikelySecond, column.type == ColumnType::kInt ? now - age : 0);
  if (rule.oldest_year == 0) return first;
  return std::min<int64_t>(first, absl::CivilSecond(rule.oldest_year) - absl::CivilSecond());
}

// Gives `visit` the column's values until it returns false. Some may lie outside the bounds.
Task<> visit_times(JobService& jobs, const ReadPoint& point, PageRequest request,
                   std::function<bool(int64_t)> visit) {
  while (true) {
    const Page page = co_await jobs.read_page(point, request);
    const ColumnBatch batch = page.records.view(point.table.schema);
    for (size_t row = 0; row < batch.size; ++row) {
      const Field field = batch.columns[request.columns.front()].field(ColumnType::kInt, row);
      const auto* time = std::get_if<int64_t>(&field);
      if (time != nullptr && !visit(*time)) co_return;
    }
    if (!page.resume) co_return;
    request.keys = KeySet(KeyInterval{*page.resume});
  }
}

ColumnBounds between(const Schema& schema, ColumnIndex column, int64_t low, int64_t high) {
  ColumnBounds bounds{column, Key{}, Key{}};
  append_key_field(bounds.low->bytes, schema.columns[column], low);
  append_key_field(bounds.high->bytes, schema.columns[column], high);
  return bounds;
}

}  // namespace

Task<> check_no_time_is_too_early(JobService& jobs, ReadPoint point, RetentionRule rule,
                                  int64_t now) {
  const Column& column = point.table.schema.columns.at(rule.column);
  const auto units = static_cast<int64_t>(rule.units_per_second);
  const int64_t second = first_trusted_second(column, rule, now);
  if (second <= INT64_MIN / units) co_return;
  const int64_t first = second * units;
  PageRequest request{KeySet::all(), {rule.column}, kPageRecords};
  request.bounds = {between(point.table.schema, rule.column, INT64_MIN, first - 1)};
  co_await visit_times(jobs, point, std::move(request), [&](int64_t time) {
    if (time >= first) return true;
    if (time <= 0 || column.type != ColumnType::kInt) throw may_be_no_time(column, time, units);
    if (time / units >= kFirstLikelySecond) throw other_origin(column, time, time / units);
    throw wrong_unit(column, rule, time, "delete them whatever their age");
  });
}

void check_rule_can_delete(const RetentionRule& rule) {
  if (rule.oldest_year != 0 || std::cmp_less(rule.keep_seconds, kTrustedAgeSeconds)) return;
  throw Error(ErrorCode::kInvalidInput,
              "a rule that keeps an int's times for nine years or more needs the year of the first "
              "one, as in --oldest-year 2005 (oldest_year=2005), since a count from a later year "
              "than 1970 looks as old");
}

Task<> check_some_time_is_likely(JobService& jobs, ReadPoint point, RetentionRule rule) {
  const Column& column = point.table.schema.columns.at(rule.column);
  if (column.type != ColumnType::kInt) co_return;
  PageRequest request{KeySet::all(), {rule.column}, kSampledRecords};
  request.bounds = {between(point.table.schema, rule.column, 1, INT64_MAX)};
  std::optional<int64_t> unlikely;
  uint64_t seen = 0;
  co_await visit_times(jobs, point, std::move(request), [&](int64_t time) {
    if (time <= 0) return true;
    // The greatest values of 32 and 64 bits are usual ways to say "never".
    if (time == INT32_MAX || time == INT64_MAX) return ++seen < kSampledRecords;
    unlikely = is_likely(time, rule.units_per_second) ? std::nullopt : std::optional(time);
    return unlikely && ++seen < kSampledRecords;
  });
  if (unlikely) throw wrong_unit(column, rule, *unlikely, "not delete them in time");
}

}  // namespace chunkwise
