#include "program/built_times.h"

#include <chrono>

namespace chunkwise {
namespace {

namespace chrono = std::chrono;

constexpr std::string_view kTimeName = "datetime.time";
constexpr int64_t kMicrosPerSecond = 1'000'000;
constexpr int64_t kMicrosPerDay = 86'400 * kMicrosPerSecond;

// The bytes hold the fields from the largest down, with the fold as the top bit of the month, or
// else of the hour.
constexpr size_t kDateBytes = 4;
constexpr size_t kClockBytes = 6;
constexpr unsigned kFoldBit = 128;

unsigned number_in(std::string_view bytes) {
  unsigned number = 0;
  for (const char byte : bytes)
    number = number << 8U | static_cast<uint8_t>(byte);
  return number;
}

void append_number(std::string& bytes, int64_t number, int size) {
  while (size-- > 0)
    bytes.push_back(static_cast<char>(number >> (8 * size)));
}

int64_t clock_in(std::string_view bytes) {
  const int64_t minutes = (number_in(bytes.substr(0, 1)) & ~kFoldBit) * 60 + bytes[1];
  return (minutes * 60 + bytes[2]) * kMicrosPerSecond + number_in(bytes.substr(3));
}

void append_clock(std::string& bytes, int64_t micros, bool fold) {
  const int64_t seconds = micros / kMicrosPerSecond;
  append_number(bytes, seconds / 3600 + (fold ? kFoldBit : 0), 1);
  append_number(bytes, seconds / 60 % 60, 1);
  append_number(bytes, seconds % 60, 1);
  append_number(bytes, micros % kMicrosPerSecond, 3);
}

bool is_made_of(const Value& value, std::string_view name, size_t items, size_t bytes) {
  return value.kind() == Kind::kBuilt && value.text() == name && value.items().size() == items &&
         value.items()[0].kind() == Kind::kBytes && value.items()[0].text().size() == bytes;
}

Value built_from(std::string_view name, std::vector<Value> items) {
  return Value::of_text(Kind::kBuilt, std::string(name), std::move(items));
}

}  // namespace

std::optional<WallTime> wall_time_of(const Value& moment) {
  if (!is_made_of(moment, kDatetimeName, 3, kDateBytes + kClockBytes)) return std::nullopt;
  const std::string_view bytes = moment.items()[0].text();
  const unsigned month = number_in(bytes.substr(2, 1));
  const chrono::sys_days day = chrono::year(static_cast<int>(number_in(bytes.substr(0, 2)))) /
                               static_cast<int>(month & ~kFoldBit) / bytes[3];
  return WallTime{day.time_since_epoch().count() * kMicrosPerDay + clock_in(bytes.substr(4)),
                  (month & kFoldBit) != 0};
}

std::optional<Value> instant_of(const Value& moment) {
  const std::optional<WallTime> time = wall_time_of(moment);
  if (!time || moment.items()[2].kind() != Kind::kTimedelta) return std::nullopt;
  const uint64_t micros = static_cast<uint64_t>(time->micros) - moment.items()[2].number();
  return Value::of_number(Kind::kTimestamp, static_cast<int64_t>(micros));
}

Value zoned_value(WallTime time, const Value& zone, std::optional<int64_t> offset) {
  const chrono::microseconds since(time.micros);
  const auto days = chrono::floor<chrono::days>(since);
  const chrono::year_month_day date{chrono::sys_days(days)};
  std::string bytes;
  append_number(bytes, int{date.year()}, 2);
  append_number(bytes, unsigned{date.month()} + (time.fold ? kFoldBit : 0), 1);
  append_number(bytes, unsigned{date.day()}, 1);
  append_clock(bytes, (since - days).count(), false);
  return built_from(kDatetimeName,
                    {Value::of_text(Kind::kBytes, std::move(bytes)), zone,
                     offset ? Value::of_number(Kind::kTimedelta, *offset) : Value::none()});
}

std::optional<WallTime> clock_of(const Value& time) {
  if (!is_made_of(time, kTimeName, 1, kClockBytes)) return std::nullopt;
  const std::string_view bytes = time.items()[0].text();
  return WallTime{clock_in(bytes), number_in(bytes.substr(0, 1)) >= kFoldBit};
}

Value clock_value(WallTime time) {
  std::string bytes;
  append_clock(bytes, time.micros, time.fold);
  return built_from(kTimeName, {Value::of_text(Kind::kBytes, std::move(bytes))});
}

}  // namespace chunkwise
