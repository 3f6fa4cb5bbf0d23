// Python's dict and set on a Table. Keys that only CPython can compare give up.
#pragma once

#include <optional>

#include "machine/machine.h"

namespace chunkwise::codegen {

// A tuple or named tuple as a key. It is made only if it is added.
struct SpreadKey {
  std::span<const Cell> items;
  Tag tag = Tag::kTuple;
  int64_t number = 0;
};

// The hash of a tuple with these items, and whether it equals another that has been hashed.
uint64_t hash_spread(const Machine& machine, std::span<const Cell> items);
bool are_same_keys(const Machine& machine, std::span<const Cell> items,
                   std::span<const Cell> others);

// A hint that the key will soon be looked for. It helps only one among kPlainKeys.
inline void prefetch_slot(const Table& table, Cell key) {
  __builtin_prefetch(&table.slots[hash_word(key.word) >> table.shift]);
}

// The row, which starts with the table's own key, or null.
const Cell* find_row(const Machine& machine, const Table& table, Cell key);
// The value's cell, a set's own member, or null.
Cell* find(const Machine& machine, Table& table, Cell key);
Cell* find_spread(const Machine& machine, Table& table, const SpreadKey& key);
// The same, for a key among kPlainKeys; it never fails.
Cell* find_plain(const Machine& machine, Table& table, Cell key) noexcept;
// Into a dict: the value's cell, which is unbound if the key is new. Valid until it next changes.
Cell& insert(Machine& machine, Table& table, Cell key);
Cell& insert_spread(Machine& machine, Table& table, const SpreadKey& key);
// Into a set. True if it is new.
bool insert_member(Machine& machine, Table& table, Cell member);
bool insert_spread_member(Machine& machine, Table& table, const SpreadKey& member);
// A set has got members one by one, so an order that it was given no longer holds.
inline void forget_given_order(Table& table) {
  if (std::exchange(table.in_python_order, false) || table.first_slots == Table::kOnlyListed) {
    table.first_slots = Table::kUnknownLayout;
  }
}
// A new one with these items, which are as a Value's.
Cell make_table(Machine& machine, Tag tag, int64_t number, std::span<const Cell> items);
// The value that was removed.
std::optional<Cell> erase(const Machine& machine, Table& table, Cell key);
void clear(Table& table);

// Calls `visit(key, value)` in the order of insertion. It may not change the table.
template <class Visitor>
void for_each_entry(const Table& table, Visitor&& visit) {
  for (size_t place = table.first; place < table.used; ++place) {
    const Cell* const row = table.row(place);
    if (row->bound()) visit(row[0], table.width == 1 ? Cell::none() : row[1]);
  }
}

}  // namespace chunkwise::codegen
