#include "machine/built.h"

#include <boost/multiprecision/cpp_int.hpp>

#include "machine/zones.h"
#include "program/built_times.h"

namespace chunkwise::codegen {
namespace {

constexpr std::string_view kAddressName = "ipaddress.IPv4Address";
constexpr std::string_view kNetworkName = "ipaddress.IPv4Network";

using WideInt = boost::multiprecision::int256_t;

int64_t word_of_wide(Cell number, int place) {
  constexpr size_t kMostDigits = 57;
  if (number.tag != Tag::kBigInt || atom_of(number).text.size() > kMostDigits) give_up();
  WideInt wide(std::string(atom_of(number).text));
  if (wide < 0) wide += WideInt(1) << 192;
  return static_cast<int64_t>(WideInt((wide >> (64 * place)) & UINT64_MAX).convert_to<uint64_t>());
}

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
  if (form == BuiltForm::kWideInt) return word_of_wide(built, part);
  if (built.tag != Tag::kBuilt) give_up();
  const Value& value = *atom_of(built).value;
  if (form == BuiltForm::kIpv4 || is_numpy(form)) {
    if (value.text() != (is_numpy(form) ? numpy_name(form) : kAddressName)) give_up();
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
  if (form == BuiltForm::kWideInt) {
    const WideInt base = WideInt(1) << 64;
    const WideInt wide =
        (third * base + static_cast<uint64_t>(second)) * base + static_cast<uint64_t>(first);
    return machine.heap().text(Tag::kBigInt, wide.str());
  }
  if (is_numpy(form)) {
    const Kind kind = form == BuiltForm::kFloat64 ? Kind::kFloat
                      : form == BuiltForm::kInt64 ? Kind::kInt
                                                  : Kind::kBool;
    return machine.to_cell(Value::of_text(Kind::kBuilt, std::string(numpy_name(form)),
                                          {Value::of_number(kind, first)}));
  }
  const WallTime time{first, second != 0};
  if (form == BuiltForm::kClock) return machine.to_cell(clock_value(time));
  if (form == BuiltForm::kZoned)
    return machine.to_cell(make_zoned(machine, time, *atom_of({Tag::kBuilt, third}).value));
  return machine.to_cell(
      Value::of_text(Kind::kBuilt, std::string(kAddressName), {Value::integer(first)}));
}

int64_t wide_remainder(uint64_t low, uint64_t middle, int64_t high, int64_t divisor) {
  const __int128 size = divisor < 0 ? -__int128{divisor} : divisor;
  const auto modulus = static_cast<uint64_t>(size);
  uint64_t rest = high == 0 ? 0 : static_cast<uint64_t>((high % size + size) % size);
  for (const uint64_t word : {middle, low})
    rest = static_cast<uint64_t>((static_cast<unsigned __int128>(rest) << 64 | word) % modulus);
  return static_cast<int64_t>(divisor < 0 && rest != 0 ? rest - modulus : rest);
}

int64_t ipv4_is_in(int64_t address, Cell network) {
  if (network.tag != Tag::kBuilt || atom_of(network).text != kNetworkName) return -1;
  const std::span<const Value> parts = atom_of(network).value->items()[0].items();
  return (address ^ parts[0].number()) >> (32 - parts[1].number()) == 0 ? 1 : 0;
}

}  // namespace chunkwise::codegen
