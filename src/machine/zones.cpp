#include "machine/zones.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>

#include "base/codec.h"
#include "base/hash_tables.h"
#include "program/built_times.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostTables = 64;

// From `start` until the next span's.
struct Span {
  int64_t start = 0;
  int64_t entry = 0;
};

struct Zone {
  // Pages that are never written cost nothing.
  std::unique_ptr<int64_t[], decltype(&std::free)> tables{nullptr, std::free};
  FlatMap<std::pair<Reading, int64_t>, std::vector<Span>> slots;
};

struct Known {
  std::map<Bytes, Zone> zones;
  size_t tables = 0;
  // Values share their bodies, so one that is held here is told by its address.
  std::array<std::pair<Value, Zone*>, 256> recent;
};

Known& known() {
  thread_local Known known;
  return known;
}

bool is_fixed(const Value& zone) {
  return zone.text() == "datetime.timezone";
}

bool is_zone(const Value& zone) {
  return zone.kind() == Kind::kBuilt && (zone.text() == "zoneinfo.ZoneInfo" || is_fixed(zone));
}

Zone& find_zone(const Value& value) {
  const auto address = reinterpret_cast<uint64_t>(value.items().data());
  auto& [held, zone] = known().recent[hash_word(address) >> 56];
  if (held.items().data() != value.items().data()) {
    zone = &known().zones[encode(value)];
    held = value;
  }
  return *zone;
}

int64_t entry_of(int64_t offset, bool fold) {
  return offset * 4 + (fold ? 3 : 1);
}

int64_t ask(Machine& machine, const Value& zone, Reading reading, int64_t micros) {
  static const Instruction kConvert{.op = Op::kCallMethod, .name = "astimezone"};
  static const Instruction kOffset{.op = Op::kCallMethod, .name = "utcoffset"};
  if (reading != Reading::kUtc) {
    const Cell moment =
        machine.to_cell(zoned_value({micros, reading == Reading::kSecondWall}, zone, std::nullopt));
    const Cell offset = machine.evaluate({machine, kOffset, {&moment, 1}});
    if (offset.tag != Tag::kTimedelta) give_up();
    return entry_of(offset.word, false);
  }
  const Cell arguments[] = {{Tag::kTimestamp, micros}, machine.to_cell(zone)};
  const Cell moment = machine.evaluate({machine, kConvert, arguments});
  const auto time = moment.tag == Tag::kBuilt ? wall_time_of(*atom_of(moment).value) : std::nullopt;
  if (!time) give_up();
  return entry_of(time->micros - micros, time->fold);
}

// Offsets change only on whole seconds.
std::vector<Span> survey(Machine& machine, const Value& zone, Reading reading, int64_t slot) {
  const auto at = [&](int64_t second) {
    return Span{second, ask(machine, zone, reading, second * kMicrosPerSecond)};
  };
  std::vector<Span> spans = {at((slot << kZoneSlotBits) / kMicrosPerSecond)};
  const Span last = at(((slot + 1) << kZoneSlotBits) / kMicrosPerSecond);
  while (spans.back().entry != last.entry) {
    Span low = spans.back();
    Span high = last;
    while (high.start - low.start > 1) {
      const Span middle = at((low.start + high.start) / 2);
      (middle.entry == low.entry ? low : high) = middle;
    }
    spans.push_back(high);
  }
  return spans;
}

const std::vector<Span>& spans_of(Machine& machine, const Value& value, Reading reading,
                                  int64_t slot) {
  auto& slots = find_zone(value).slots;
  const auto found = slots.find({reading, slot});
  if (found != slots.end()) return found->second;
  return slots.emplace(std::pair(reading, slot), survey(machine, value, reading, slot))
      .first->second;
}

// Zero unless it holds throughout the slot, and for a wall clock with either fold.
int64_t common_entry(Machine& machine, const Value& zone, Reading reading, int64_t slot) {
  const auto only = [&](Reading each) {
    const std::vector<Span>& spans = spans_of(machine, zone, each, slot);
    return spans.size() == 1 ? spans[0].entry : 0;
  };
  if (reading == Reading::kUtc) return only(reading);
  const int64_t entry = only(Reading::kWall);
  return entry == only(Reading::kSecondWall) ? entry : 0;
}

}  // namespace

bool is_zone(Cell cell) {
  return cell.tag == Tag::kBuilt && is_zone(*atom_of(cell).value);
}

const int64_t* zone_tables(Cell zone) {
  static std::array<int64_t, 2 * kZoneSlots> nothing;  // Not const, to keep it out of the binary.
  if (!is_zone(zone)) return nothing.data();
  const Value& value = *atom_of(zone).value;
  if (known().tables == kMostTables && !known().zones.contains(encode(value)))
    return nothing.data();
  auto& tables = find_zone(value).tables;
  if (!tables && known().tables < kMostTables) {
    tables.reset(static_cast<int64_t*>(std::calloc(nothing.size(), sizeof(int64_t))));
    ++known().tables;
    if (tables && is_fixed(value))
      std::fill_n(tables.get(), nothing.size(), entry_of(value.items()[0].number(), false));
  }
  return tables ? tables.get() : nothing.data();
}

int64_t zone_entry(Machine& machine, const Value& zone, Reading reading, int64_t micros) {
  if (!is_zone(zone)) give_up();
  const int64_t slot = micros >> kZoneSlotBits;
  if (slot < 0 || slot >= kZoneSlots) return ask(machine, zone, reading, micros);
  if (is_fixed(zone)) return entry_of(zone.items()[0].number(), false);
  if (int64_t* const tables = find_zone(zone).tables.get()) {
    int64_t& entry = tables[(reading == Reading::kUtc ? 0 : kZoneSlots) + slot];
    if (entry == 0) entry = common_entry(machine, zone, reading, slot);
    if (entry != 0) return entry;
  }
  const std::vector<Span>& spans = spans_of(machine, zone, reading, slot);
  return std::prev(std::ranges::upper_bound(spans, micros / kMicrosPerSecond, {}, &Span::start))
      ->entry;
}

}  // namespace chunkwise::codegen
