// Python's dict and set on a Table. Keys that only CPython can compare give up.
#pragma once

#include <optional>

#include "codegen/machine/machine.h"

namespace chunkwise::codegen {

Table::Entry* find_entry(const Machine& machine, Table& table, Cell key);
// The value's cell, or null.
Cell* find(const Machine& machine, Table& table, Cell key);
// The same, for a key among kExactWords; it never fails.
Cell* find_exact(Table& table, Cell key) noexcept;

// The value's cell, which is unbound if the key is new. Valid until the table next changes.
Cell& insert(Machine& machine, Table& table, Cell key);

// A new one with these items, which are as a Value's.
Cell make_table(Machine& machine, Tag tag, int64_t number, std::span<const Cell> items);

// The value that was removed.
std::optional<Cell> erase(const Machine& machine, Table& table, Cell key);

void clear(Table& table);

// Calls `visit(key, value)` in the order of insertion. It may not change the table.
template <class Visitor>
void for_each_entry(const Table& table, Visitor&& visit) {
  for (size_t i = table.first; i < table.entries.size(); ++i) {
    if (table.entries[i].key.bound()) visit(table.entries[i].key, table.entries[i].value);
  }
}

}  // namespace chunkwise::codegen
