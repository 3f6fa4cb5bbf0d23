#include "codegen/machine/table.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "codegen/machine/decimals.h"
#include "codegen/machine/order.h"
#include "program/set_order.h"

namespace chunkwise::codegen {
namespace {

// Up to this many entries are searched one by one.
constexpr size_t kSmallTable = 6;

uint64_t mix(int64_t word) {
  return static_cast<uint64_t>(word) * kHashMultiplier;
}

uint64_t hash_float(double value) {
  if (std::isnan(value)) give_up();  // Its identity decides.
  const bool whole = value == std::trunc(value) && value >= -0x1p63 && value < 0x1p63;
  return mix(whole ? static_cast<int64_t>(value) : std::bit_cast<int64_t>(value));
}

// Equal to the hash of the int or float that it equals.
uint64_t hash_decimal(Cell key) {
  const std::optional<double> value = decimal_to_float(key);
  if (!value || std::fabs(*value) >= kExactInFloat) give_up();
  return hash_float(*value);
}

uint64_t hash(const Machine& machine, Cell key, int depth = 0) {
  if (is(key, kExactWords | Tag::kBool)) return mix(key.word);
  if (key.tag == Tag::kFloat) return hash_float(key.as_float());
  if (key.tag == Tag::kNone) return mix(-1);
  if (key.tag == Tag::kDecimal) return hash_decimal(key);
  // An address equals only itself, and has one atom.
  if (key.tag == Tag::kBuilt && atom_of(key).text == "ipaddress.IPv4Address") return mix(key.word);
  if (machine.is_live_function(key)) return mix(object_of(key).number);
  if (depth > kMaxNesting) give_up();
  uint64_t combined = 1;
  const auto add = [&](Cell item) {
    combined = (std::rotl(combined, 23) + hash(machine, item, depth + 1)) * kHashMultiplier;
  };
  if (is(key, kTuples)) {
    for (const Cell item : sequence_of(key).cells())
      add(item);
  } else if (key.tag == Tag::kSecondRecord) {
    for (const ColumnIndex column : machine.class_of(key).table->key)
      add(sequence_of(key).items[column]);
  } else if (key.tag == Tag::kFrozenSet) {
    for_each_entry(table_of(key),
                   [&](Cell item, Cell) { combined += hash(machine, item, depth + 1); });
  } else if (key.tag == Tag::kObject && machine.class_of(key).kind == ClassKind::kEnum) {
    const Cell value = compared_form(machine, key);
    return value == key ? mix(key.word) : hash(machine, value, depth + 1);
  } else if (key.tag == Tag::kObject && machine.class_of(key).frozen &&
             machine.class_of(key).equality) {
    for (const Cell item : compared_fields(machine, key))
      add(item);
  } else {
    give_up();
  }
  return combined;
}

size_t first_slot(const Table& table, uint64_t hash) {
  return hash >> (std::countl_zero(table.slots.size()) + 1);
}

template <class Matches>
Table::Entry* search(Table& table, uint64_t hash, Matches matches) {
  if (table.slots.empty()) {
    for (Table::Entry& entry : table.entries) {
      if (entry.hash == hash && matches(entry.key)) return &entry;
    }
    return nullptr;
  }
  const size_t mask = table.slots.size() - 1;
  for (size_t slot = first_slot(table, hash); table.slots[slot] != 0; slot = (slot + 1) & mask) {
    Table::Entry& entry = table.entries[table.slots[slot] - 1];
    if (entry.hash == hash && matches(entry.key)) return &entry;
  }
  return nullptr;
}

Table::Entry* search(const Machine& machine, Table& table, Cell key, uint64_t hash) {
  return search(table, hash, [&](Cell other) {
    return other == key || (other.bound() && equal(machine, key, other));
  });
}

// An object with the hash of an int or str is an enum member that stands for its value.
bool is_member_with_value(Cell object, Cell value) {
  return std::ranges::any_of(table_of(object).entries, [&](const Table::Entry& attribute) {
    return attribute.value == value && atom_of(attribute.key).text == "value";
  });
}

Cell* value_in(Table& table, Table::Entry* entry) noexcept {
  if (entry == nullptr) return nullptr;
  if (entry->value.tag == Tag::kFailed) table.sealed->open(entry->value);
  return &entry->value;
}

void link(Table& table, size_t place) {
  size_t slot = first_slot(table, table.entries[place].hash);
  while (table.slots[slot] != 0)
    slot = (slot + 1) & (table.slots.size() - 1);
  table.slots[slot] = place + 1;
}

void rebuild(Table& table) {
  std::erase_if(table.entries, [](const Table::Entry& entry) { return !entry.key.bound(); });
  table.first = 0;
  table.slots.clear();
  if (table.entries.size() < kSmallTable) return;
  table.slots.resize(std::bit_ceil(table.entries.size() * 4));
  for (size_t place = 0; place < table.entries.size(); ++place)
    link(table, place);
}

}  // namespace

Table::Entry* find_entry(const Machine& machine, Table& table, Cell key) {
  return search(machine, table, key, hash(machine, key));
}

Cell* find(const Machine& machine, Table& table, Cell key) {
  Cell* const value = value_in(table, find_entry(machine, table, key));
  if (value != nullptr && value->tag == Tag::kFailed) give_up();
  return value;
}

Cell* find_exact(Table& table, Cell key) noexcept {
  Table::Entry* entry = search(table, mix(key.word), [key](Cell other) {
    // Mixing is one to one, so equal hashes mean equal words.
    if (other.tag == key.tag) return true;
    if (other.tag == Tag::kObject) return is_member_with_value(other, key);
    if (key.tag != Tag::kInt) return false;
    return is(other, kNumbers) ? compare_numbers(key, other) == 0
                               : compare_decimals(key, other) == std::strong_ordering::equal;
  });
  return value_in(table, entry);
}

Cell& insert(Machine& machine, Table& table, Cell key) {
  const uint64_t key_hash = hash(machine, key);
  if (Table::Entry* entry = search(machine, table, key, key_hash)) return entry->value;
  machine.heap().charge(2 * sizeof(Table::Entry));
  if (table.entries.size() >= std::max(kSmallTable, table.slots.size() / 2)) rebuild(table);
  table.entries.push_back({key, Cell(), key_hash});
  table.entry_data = table.entries.data();
  if (!table.slots.empty()) link(table, table.entries.size() - 1);
  ++table.size;
  ++table.version;
  return table.entries.back().value;
}

Cell make_table(Machine& machine, Tag tag, int64_t number, std::span<const Cell> items) {
  constexpr size_t kPrefetchDistance = 32;
  const Cell cell = machine.heap().table(tag, number);
  Table& table = table_of(cell);
  if (tag == Tag::kDefaultDict && !items.empty()) {
    table.factory = items.back();
    items = items.first(items.size() - 1);
  }
  const size_t stride = kSets.has(tag) ? 1 : 2;
  const size_t entries = items.size() / stride;
  table.entries.reserve(entries);
  if (entries > kSmallTable) table.slots.assign(std::bit_ceil(entries * 2 + 2), 0);
  for (size_t i = 0; i + stride <= items.size(); i += stride) {
    if (i + kPrefetchDistance < items.size()) {
      __builtin_prefetch(&table.slots[first_slot(table, mix(items[i + kPrefetchDistance].word))]);
    }
    insert(machine, table, items[i]) = stride == 1 ? Cell::none() : items[i + 1];
  }
  return cell;
}

std::optional<Cell> erase(const Machine& machine, Table& table, Cell key) {
  Table::Entry* entry = find_entry(machine, table, key);
  if (entry == nullptr) return std::nullopt;
  entry->key = Cell();
  if (table.first_slots != Table::kOnlyListed) table.first_slots = Table::kUnknownLayout;
  --table.size;
  ++table.version;
  while (table.first < table.entries.size() && !table.entries[table.first].key.bound()) {
    ++table.first;
  }
  return std::exchange(entry->value, Cell());
}

void clear(Table& table) {
  table.entries.clear();
  table.slots.clear();
  table.first = 0;
  table.first_slots = kNewSetSlots;
  table.size = 0;
  ++table.version;
}

}  // namespace chunkwise::codegen
