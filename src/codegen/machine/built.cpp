#include "codegen/machine/built.h"

#include "codegen/machine/zones.h"
#include "program/built_times.h"

namespace chunkwise::codegen {
namespace {

constexpr std::string_view kAddressName = "ipaddress.IPv4Address";
constexpr std::string_view kNetworkName = "ipaddress.IPv4Network";

int64_t offset_at(Machine& machine, const Value& zone, WallTime time) {
  const Reading reading = time.fold ? Reading::kSecondWall : Reading::kWall;
  return zone_entry(machine, zone, reading, time.micros) >> kZoneOffsetShift;
}

Value make_zoned(Machine& machine, WallTime time, const Value& zone) {
  const int64_t offset = offset_at(machine, zone, time);
  const bool is_sure = offset == offset_at(machine, zone, {time.micros, !time.fold});
  return zoned_value(time, zone, is_sure ? std::optional(offset) : std::nullopt);
}

}  // namespace

int64_t built_part(Machine& machine, BuiltForm form, Cell built, int part) {
  if (built.tag != Tag::kBuilt) give_up();
  const Value& value = *atom_of(built).value;
  if (form == BuiltForm::kIpv4) {
    if (value.text() != kAddressName) give_up();
    return value.items()[0].number();
  }
  const auto time = form == BuiltForm::kZoned ? wall_time_of(value) : clock_of(value);
  if (!time) give_up();
  if (part == kWallPart) return time->micros;
  if (part == kFoldPart) return time->fold ? 1 : 0;
  const Value& zone = value.items()[1];
  if (part == kZonePart) return machine.to_cell(zone).word;
  return time->micros - offset_at(machine, zone, *time);
}

Cell make_built(Machine& machine, BuiltForm form, int64_t first, int64_t second, int64_t third) {
  const WallTime time{first, second != 0};
  if (form == BuiltForm::kClock) return machine.to_cell(clock_value(time));
  if (form == BuiltForm::kZoned)
    return machine.to_cell(make_zoned(machine, time, *atom_of({Tag::kBuilt, third}).value));
  return machine.to_cell(
      Value::of_text(Kind::kBuilt, std::string(kAddressName), {Value::integer(first)}));
}

int64_t ipv4_is_in(int64_t address, Cell network) {
  if (network.tag != Tag::kBuilt || atom_of(network).text != kNetworkName) return -1;
  const std::span<const Value> parts = atom_of(network).value->items()[0].items();
  return (address ^ parts[0].number()) >> (32 - parts[1].number()) == 0 ? 1 : 0;
}

}  // namespace chunkwise::codegen
