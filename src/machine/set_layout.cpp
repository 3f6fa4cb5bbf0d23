#include "machine/set_layout.h"

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/table.h"
#include "program/set_order.h"

namespace chunkwise::codegen {
namespace {

int64_t python_hash(Machine& machine, Cell member) {
  if (is(member, kIntegers)) return hash_of_int(member.word);
  if (is(member, Tag::kStr | Tag::kBytes) && atom_of(member).is_ascii())
    return hash_of_text(text_of(member));
  if (is(member, kTuples)) {
    TupleHash hash;
    for (const Cell item : sequence_of(member).cells()) {
      hash.add(python_hash(machine, item));
    }
    return hash.finish();
  }
  static const Instruction kHash{.op = Op::kCallLibrary, .name = "builtins.hash"};
  if (is(member, kCompounds)) give_up();
  return checked(machine.evaluate({machine, kHash, {&member, 1}})).word;
}

std::vector<Cell> arrivals_of(Cell set) {
  std::vector<Cell> members;
  members.reserve(table_of(set).size);
  for_each_entry(table_of(set), [&](Cell key, Cell) { members.push_back(key); });
  return members;
}

bool has_known_layout(const Machine& machine, Cell set) {
  const Table& table = table_of(set);
  return machine.program().walks_sets && !table.in_python_order &&
         table.first_slots >= kNewSetSlots;
}

uint64_t slots_of(const Table& table) {
  return slots_after(table.size, table.first_slots);
}

void add_all(Machine& machine, Table& table, std::span<const Cell> members) {
  for (const Cell member : members) {
    insert_member(machine, table, member);
  }
}

void make_room(Machine& machine, Cell set, int64_t more) {
  Table& table = table_of(set);
  const uint64_t slots = slots_for_merge(slots_of(table), table.size, more);
  if (slots == slots_of(table)) return;
  const std::vector<Cell> members = members_in_order(machine, set);
  clear(table);
  add_all(machine, table, members);
  table.first_slots = slots;
}

}  // namespace

bool has_known_order(const Machine& machine, Cell set) {
  const Table& table = table_of(set);
  return table.size <= 1 || table.in_python_order || table.first_slots == Table::kOnlyListed ||
         has_known_layout(machine, set);
}

std::vector<Cell> members_in_order(Machine& machine, Cell set) {
  std::vector<Cell> arrivals = arrivals_of(set);
  if (arrivals.size() <= 1 || !has_known_layout(machine, set)) return arrivals;
  std::vector<int64_t> hashes;
  hashes.reserve(arrivals.size());
  for (const Cell member : arrivals) {
    hashes.push_back(python_hash(machine, member));
  }
  std::vector<Cell> members;
  members.reserve(arrivals.size());
  for (const uint32_t index : set_order(hashes, table_of(set).first_slots)) {
    members.push_back(arrivals[index]);
  }
  return members;
}

void merge_into(Machine& machine, Cell set, Cell iterable) {
  Table& table = table_of(set);
  const bool of_set = is(iterable, kSets);
  if (set == iterable || (of_set && table_of(iterable).size == 0)) return;
  // What is copied into an empty set may be copied slot by slot.
  const bool is_known =
      has_known_layout(machine, set) &&
      (!of_set || (table.size == 0 ? has_known_layout : has_known_order)(machine, iterable));
  table.in_python_order = false;
  if (!is_known) {
    table.first_slots = Table::kUnknownLayout;
    return add_all(machine, table, items_of(machine, iterable, SetOrder::kIgnored));
  }
  if (of_set || iterable.tag == Tag::kDict) make_room(machine, set, table_of(iterable).size);
  if (!of_set) return add_all(machine, table, items_of(machine, iterable));
  const bool is_copy = table.size == 0 && slots_of(table) == slots_of(table_of(iterable));
  if (is_copy) table.first_slots = table_of(iterable).first_slots;
  add_all(machine, table, is_copy ? arrivals_of(iterable) : members_in_order(machine, iterable));
}

}  // namespace chunkwise::codegen
