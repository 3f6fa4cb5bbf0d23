#include "codegen/machine/built.h"

#include <chrono>

#include "codegen/machine/zones.h"

namespace chunkwise::codegen {
namespace {

namespace chrono = std::chrono;

constexpr std::string_view kDatetimeName = "datetime.datetime";
constexpr std::string_view kTimeName = "datetime.time";
constexpr std::string_view kAddressName = "ipaddress.IPv4Address";
constexpr std::string_view kNetworkName = "ipaddress.IPv4Network";

// Datetimes and times are built from the bytes that pickle keeps of them: the fields from the
// largest down, with the fold as the top bit of the month, or else of the hour.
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

int64_t zoned_part(Machine& machine, const Value& value, int part) {
  const std::optional<WallTime> time = wall_time_of(value);
  if (!time) give_up();
  if (part == kWallPart) return time->micros;
  if (part == kFoldPart) return time->fold ? 1 : 0;
  const Value& zone = value.items()[1];
  if (part == kZonePart) return machine.to_cell(zone).word;
  const Reading reading = time->fold ? Reading::kSecondWall : Reading::kWall;
  return time->micros - (zone_entry(machine, zone, reading, time->micros) >> kZoneOffsetShift);
}

}  // namespace

std::optional<WallTime> wall_time_of(const Value& moment) {
  if (!is_made_of(moment, kDatetimeName, 2, kDateBytes + kClockBytes) ||
      moment.items()[1].kind() != Kind::kBuilt) {
    return std::nullopt;
  }
  const std::string_view bytes = moment.items()[0].text();
  const unsigned month = number_in(bytes.substr(2, 1));
  const chrono::sys_days day = chrono::year(static_cast<int>(number_in(bytes.substr(0, 2)))) /
                               static_cast<int>(month & ~kFoldBit) / bytes[3];
  return WallTime{day.time_since_epoch().count() * kMicrosPerDay + clock_in(bytes.substr(4)),
                  (month & kFoldBit) != 0};
}

Value zoned_value(WallTime time, const Value& zone) {
  const chrono::microseconds since(time.micros);
  const auto days = chrono::floor<chrono::days>(since);
  const chrono::year_month_day date{chrono::sys_days(days)};
  std::string bytes;
  append_number(bytes, int{date.year()}, 2);
  append_number(bytes, unsigned{date.month()} + (time.fold ? kFoldBit : 0), 1);
  append_number(bytes, unsigned{date.day()}, 1);
  append_clock(bytes, (since - days).count(), false);
  return built_from(kDatetimeName, {Value::of_text(Kind::kBytes, std::move(bytes)), zone});
}

int64_t built_part(Machine& machine, BuiltForm form, Cell built, int part) {
  if (built.tag != Tag::kBuilt) give_up();
  const Value& value = atom_of(built).value;
  switch (form) {
    case BuiltForm::kZoned:
      return zoned_part(machine, value, part);
    case BuiltForm::kClock: {
      if (!is_made_of(value, kTimeName, 1, kClockBytes)) give_up();
      const std::string_view bytes = value.items()[0].text();
      return part == kWallPart ? clock_in(bytes) : number_in(bytes.substr(0, 1)) / kFoldBit;
    }
    case BuiltForm::kIpv4:
      if (value.text() != kAddressName) give_up();
      return value.items()[0].number();
  }
  give_up();
}

Cell make_built(Machine& machine, BuiltForm form, int64_t first, int64_t second, int64_t third) {
  if (form == BuiltForm::kIpv4)
    return machine.to_cell(built_from(kAddressName, {Value::integer(first)}));
  if (form == BuiltForm::kZoned)
    return machine.to_cell(zoned_value({first, second != 0}, atom_of({Tag::kBuilt, third}).value));
  std::string bytes;
  append_clock(bytes, first, second != 0);
  return machine.to_cell(built_from(kTimeName, {Value::of_text(Kind::kBytes, std::move(bytes))}));
}

int64_t ipv4_is_in(int64_t address, Cell network) {
  if (network.tag != Tag::kBuilt || atom_of(network).text != kNetworkName) return -1;
  const std::span<const Value> parts = atom_of(network).value.items()[0].items();
  return (address ^ parts[0].number()) >> (32 - parts[1].number()) == 0 ? 1 : 0;
}

}  // namespace chunkwise::codegen
