#include "machine/table.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "machine/decimals.h"
#include "machine/order.h"
#include "program/set_order.h"

namespace chunkwise::codegen {
namespace {

constexpr uint64_t kPlaceMask = UINT32_MAX;  // Of a slot.
constexpr size_t kFirstRows = 4;
// Most tables are small and short-lived, and growing is most of what they cost.
constexpr size_t kMostRowsToQuadruple = 64;

// Each key has a *word*, which is the same for equal keys. Its hash is that word's.
uint64_t word_of_float(double value) {
  if (std::isnan(value)) give_up();  // Its identity decides.
  const bool whole = value == std::trunc(value) && value >= -0x1p63 && value < 0x1p63;
  return whole ? static_cast<int64_t>(value) : std::bit_cast<int64_t>(value);
}

// That of the int or float that it equals.
uint64_t word_of_decimal(Cell key) {
  const std::optional<double> value = decimal_to_float(key);
  if (!value || std::fabs(*value) >= kExactInFloat) give_up();
  return word_of_float(*value);
}

uint64_t word_of_plain(Cell key) {
  return key.tag == Tag::kNone ? -1 : key.word;
}

uint64_t word_of_other(const Machine& machine, Cell key, int depth);

[[gnu::always_inline]] inline uint64_t word_of(const Machine& machine, Cell key, int depth = 0) {
  return is(key, kPlainKeys) ? word_of_plain(key) : word_of_other(machine, key, depth);
}

[[gnu::always_inline]] inline uint64_t word_of_items(const Machine& machine,
                                                     std::span<const Cell> items, int depth = 0) {
  uint64_t combined = 1;
  for (const Cell item : items) {
    combined = stir_word(combined, word_of(machine, item, depth + 1));
  }
  return combined;
}

uint64_t word_of_other(const Machine& machine, Cell key, int depth) {
  if (key.tag == Tag::kFloat) return word_of_float(key.as_float());
  if (key.tag == Tag::kDecimal) return word_of_decimal(key);
  // An address equals only itself, and has one atom.
  if (key.tag == Tag::kBuilt && atom_of(key).text == "ipaddress.IPv4Address") return key.word;
  if (machine.is_live_function(key)) return object_of(key).number;
  if (depth > kMaxNesting) give_up();
  if (is(key, kTuples)) return word_of_items(machine, sequence_of(key).cells(), depth);
  uint64_t combined = 1;
  if (key.tag == Tag::kSecondRecord) {
    for (const ColumnIndex column : machine.class_of(key).table->key)
      combined = stir_word(combined, word_of(machine, sequence_of(key).items[column], depth + 1));
  } else if (key.tag == Tag::kFrozenSet) {
    for_each_entry(table_of(key), [&](Cell item, Cell) {
      combined += hash_word(word_of(machine, item, depth + 1));
    });
  } else if (key.tag == Tag::kObject && machine.class_of(key).kind == ClassKind::kEnum) {
    const Cell value = compared_form(machine, key);
    return value == key ? key.word : word_of(machine, value, depth + 1);
  } else if (key.tag == Tag::kObject && machine.class_of(key).frozen &&
             machine.class_of(key).equality) {
    combined = word_of_items(machine, compared_fields(machine, key), depth);
  } else {
    give_up();
  }
  return combined;
}

[[gnu::always_inline]] inline uint64_t hash(const Machine& machine, Cell key) {
  return hash_word(word_of(machine, key));
}

[[gnu::always_inline]] inline uint64_t hash_items(const Machine& machine,
                                                  std::span<const Cell> items) {
  return hash_word(word_of_items(machine, items));
}

// `own` is, or is in, a key of a table. It has been hashed, so nothing here gives up.
[[gnu::noinline]] bool equals_plain(const Machine& machine, Cell key, Cell own) noexcept {
  own = compared_form(machine, own);
  if (own.tag == key.tag) return key.tag == Tag::kNone || own.word == key.word;
  if (!is(key, kIntegers)) return false;
  key.tag = Tag::kInt;
  return is(own, kNumbers) ? compare_numbers(key, own) == 0
                           : compare_decimals(key, own) == std::strong_ordering::equal;
}

bool equals_other(const Machine& machine, Cell key, Cell own);

[[gnu::always_inline]] inline bool is_same_key(const Machine& machine, Cell key, Cell own) {
  return key == own ||
         (is(key, kPlainKeys) ? equals_plain(machine, key, own) : equals_other(machine, key, own));
}

[[gnu::always_inline]] inline bool is_same_key(const Machine& machine, const SpreadKey& key,
                                               Cell own) {
  if (!is(own, kTuples) || sequence_of(own).size != std::ssize(key.items)) return false;
  for (const Cell* next = sequence_of(own).items; const Cell item : key.items) {
    if (!is_same_key(machine, item, *next++)) return false;
  }
  return true;
}

// Of two objects. Most keys that are equal have the very same words.
bool are_copies(const Table& one, const Table& other) {
  return one.number == other.number &&
         std::equal(one.rows, one.row(one.used), other.rows, other.row(other.used));
}

[[gnu::noinline]] bool equals_other(const Machine& machine, Cell key, Cell own) {
  if (is(key, kTuples)) return is_same_key(machine, SpreadKey{sequence_of(key).cells()}, own);
  if (key.tag == Tag::kObject && own.tag == Tag::kObject &&
      are_copies(table_of(key), table_of(own)))
    return true;
  // Comparing may give up, so it waits until the whole hashes agree.
  return own.bound() && hash(machine, key) == hash(machine, own) && equal(machine, key, own);
}

struct Found {
  Cell* row;
  uint64_t* slot;  // If there is no row: where a new one is to be linked.
};

template <class Key>
[[gnu::always_inline]] inline Found search(const Machine& machine, const Table& table,
                                           const Key& key, uint64_t hash) {
  uint64_t* deleted = nullptr;  // A key that comes and goes must not lengthen its own search.
  for (size_t at = hash >> table.shift;; at = (at + 1) & (UINT64_MAX >> table.shift)) {
    uint64_t* const slot = table.slots + at;
    if (*slot == 0) return {nullptr, deleted != nullptr ? deleted : slot};
    if ((*slot ^ hash) > kPlaceMask) continue;
    Cell* const row = table.row((*slot & kPlaceMask) - 1);
    if (is_same_key(machine, key, *row)) [[likely]] {
      return {row, slot};
    }
    if (!row->bound()) deleted = slot;
  }
}

uint64_t* free_slot(const Table& table, uint64_t hash) {
  size_t at = hash >> table.shift;
  while (table.slots[at] != 0) {
    at = (at + 1) & (UINT64_MAX >> table.shift);
  }
  return table.slots + at;
}

// Drops deleted rows too. No key is hashed again, since its slot has all the bits that count.
[[gnu::noinline]] void reserve(Heap& heap, Table& table, size_t capacity) {
  const Table old = table;
  const size_t slots = std::bit_ceil(2 * capacity);
  heap.allocate(table, slots, capacity);
  std::fill_n(table.slots, slots, 0);
  *table.rows = Cell();
  table.used = table.first = 0;
  if (old.size == 0) return heap.give_back(old);
  const bool has_gaps = old.size < old.used;
  if (has_gaps) {
    // An old row is left with its new place plus one, or zero.
    for (Cell* row = old.rows; row != old.row(old.used); row += old.width) {
      if (row->bound()) std::copy_n(row, old.width, table.row(table.used++));
      row->word = row->bound() ? table.used : 0;
    }
  } else {
    std::copy(old.rows, old.row(table.used = old.used), table.rows);
  }
  // Which slots are free cannot be predicted, so they are left out without a branch.
  std::array<uint64_t, 256> taken;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t first = 0; first < old.slot_count(); first += taken.size()) {
    size_t count = 0;
    for (const uint64_t slot :
         std::span(old.slots + first, std::min(taken.size(), old.slot_count()))) {
      taken[count] = slot;
      count += slot != 0 ? 1 : 0;
    }
    for (uint64_t slot : std::span(taken).first(count)) {
      if (has_gaps) slot = (slot & ~kPlaceMask) | old.row((slot & kPlaceMask) - 1)->word;
      if ((slot & kPlaceMask) != 0) *free_slot(table, slot) = slot;
    }
  }
  heap.give_back(old);
}

Cell* add_row(Heap& heap, Table& table, Cell key, uint64_t hash, uint64_t* slot) {
  if (table.used == table.capacity) [[unlikely]] {
    const size_t size = table.size;
    reserve(heap, table,
            std::bit_ceil(std::max(kFirstRows, size * (size <= kMostRowsToQuadruple ? 4 : 2))));
    slot = free_slot(table, hash);
  }
  Cell* const row = table.row(table.used++);
  *slot = (hash & ~kPlaceMask) | table.used;
  row[table.width - 1] = Cell();
  row[0] = key;
  ++table.size;
  ++table.version;
  return row;
}

[[gnu::always_inline]] inline Cell* row_for(Machine& machine, Table& table, Cell key) {
  const uint64_t key_hash = hash(machine, key);
  const auto [row, slot] = search(machine, table, key, key_hash);
  return row != nullptr ? row : add_row(machine.heap(), table, key, key_hash, slot);
}

[[gnu::always_inline]] inline Cell* row_for(Machine& machine, Table& table, const SpreadKey& key) {
  const uint64_t key_hash = hash_items(machine, key.items);
  const auto [row, slot] = search(machine, table, key, key_hash);
  if (row != nullptr) return row;
  Heap& heap = machine.heap();
  return add_row(heap, table, heap.sequence(key.tag, key.items, key.number), key_hash, slot);
}

Cell* value_in(Table& table, Cell* row) noexcept {
  if (row == nullptr) return nullptr;
  Cell& value = row[table.width - 1];
  if (value.tag == Tag::kFailed) table.sealed->open(value);
  return &value;
}

Cell* opened(const Machine& machine, Cell* value) {
  machine.require_sound();
  if (value != nullptr && value->tag == Tag::kFailed) give_up();
  return value;
}

}  // namespace

uint64_t hash_spread(const Machine& machine, std::span<const Cell> items) {
  return hash_items(machine, items);
}

bool are_same_keys(const Machine& machine, std::span<const Cell> items,
                   std::span<const Cell> others) {
  return std::ranges::equal(items, others,
                            [&](Cell a, Cell b) { return is_same_key(machine, a, b); });
}

const Cell* find_row(const Machine& machine, const Table& table, Cell key) {
  return search(machine, table, key, hash(machine, key)).row;
}

Cell* find(const Machine& machine, Table& table, Cell key) {
  return opened(machine, value_in(table, search(machine, table, key, hash(machine, key)).row));
}

Cell* find_spread(const Machine& machine, Table& table, const SpreadKey& key) {
  return opened(machine,
                value_in(table, search(machine, table, key, hash_items(machine, key.items)).row));
}

Cell* find_plain(const Machine& machine, Table& table, Cell key) noexcept {
  return value_in(table, search(machine, table, key, hash_word(word_of_plain(key))).row);
}

Cell& insert(Machine& machine, Table& table, Cell key) {
  return row_for(machine, table, key)[1];
}

Cell& insert_spread(Machine& machine, Table& table, const SpreadKey& key) {
  return row_for(machine, table, key)[1];
}

bool insert_member(Machine& machine, Table& table, Cell member) {
  const int64_t before = table.size;
  row_for(machine, table, member);
  return table.size > before;
}

bool insert_spread_member(Machine& machine, Table& table, const SpreadKey& member) {
  const int64_t before = table.size;
  row_for(machine, table, member);
  return table.size > before;
}

Cell make_table(Machine& machine, Tag tag, int64_t number, std::span<const Cell> items) {
  constexpr size_t kPrefetchDistance = 32;
  const Cell cell = machine.heap().table(tag, number);
  Table& table = table_of(cell);
  if (tag == Tag::kDefaultDict && !items.empty()) {
    table.factory = items.back();
    items = items.first(items.size() - 1);
  }
  if (items.size() >= table.width) reserve(machine.heap(), table, items.size() / table.width);
  for (size_t i = 0; i + table.width <= items.size(); i += table.width) {
    if (i + kPrefetchDistance < items.size()) prefetch_slot(table, items[i + kPrefetchDistance]);
    Cell* const row = row_for(machine, table, items[i]);
    if (table.width > 1) row[1] = items[i + 1];
  }
  return cell;
}

std::optional<Cell> erase(const Machine& machine, Table& table, Cell key) {
  Cell* const row = search(machine, table, key, hash(machine, key)).row;
  if (row == nullptr) return std::nullopt;
  *row = Cell();
  if (table.first_slots != Table::kOnlyListed) table.first_slots = Table::kUnknownLayout;
  --table.size;
  ++table.version;
  while (table.first < table.used && !table.row(table.first)->bound()) {
    ++table.first;
  }
  return table.width == 1 ? Cell::none() : std::exchange(row[1], Cell());
}

void clear(Table& table) {
  if (table.used > 0) *table.rows = Cell();
  // Slots that are shared stay as they are, and so do those that would be dear to clear each time.
  constexpr size_t kMostRowsPerUsed = 16;
  if (table.has_buffer && table.capacity <= kMostRowsPerUsed * (size_t{table.used} + 1)) {
    std::fill_n(table.slots, table.slot_count(), 0);
  } else {
    Heap::drop_rows(table);
  }
  table.size = table.used = table.first = 0;
  table.first_slots = kNewSetSlots;
  ++table.version;
}

}  // namespace chunkwise::codegen
