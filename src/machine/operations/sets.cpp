// The constructors, methods and operators of set and frozenset. Whatever could show an order that
// set_layout.h does not know gives up.
#include <algorithm>

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/set_layout.h"
#include "machine/table.h"
#include "program/operations.h"
#include "program/set_order.h"

namespace chunkwise::codegen {
namespace {

void add_all(Machine& machine, Cell set, std::span<const Cell> items) {
  Table& table = table_of(set);
  forget_given_order(table);
  for (const Cell item : items)
    insert_member(machine, table, item);
}

bool shows_order(const Call& call) {
  return call.machine.program().walks_sets && call.operation.index != kOrderUnseen;
}

Cell set_from(Machine& machine, Tag tag, Cell iterable, bool in_order) {
  const Cell set = machine.heap().table(tag);
  if (!in_order) table_of(set).first_slots = Table::kUnknownLayout;
  merge_into(machine, set, iterable);
  return set;
}

Cell as_set(Machine& machine, Cell iterable) {
  return is(iterable, kSets) ? iterable : set_from(machine, Tag::kSet, iterable, false);
}

// Those of `members` that `other` has, or lacks.
std::vector<Cell> select(Machine& machine, std::span<const Cell> members, Cell other, bool shared) {
  std::vector<Cell> selected;
  for (size_t ahead = 16; const Cell key : members) {
    if (ahead < members.size()) prefetch_slot(table_of(other), members[ahead++]);
    const Cell* twin = find_row(machine, table_of(other), key);
    // Of 1 and 1.0, which an intersection keeps depends on the sets' sizes.
    if (shared && twin != nullptr && *twin != key && !is(key, Tag::kNone)) {
      if (!is(key, kTuples) || machine.to_value(key) != machine.to_value(*twin)) give_up();
    }
    if ((twin != nullptr) == shared) selected.push_back(key);
  }
  return selected;
}

std::vector<Cell> select(Machine& machine, Cell set, Cell other, bool shared) {
  return select(machine, items_of(machine, set, SetOrder::kIgnored), other, shared);
}

// Members as CPython adds them to a new set, and what Table::first_slots is then to be.
struct Selection {
  std::vector<Cell> members;
  uint64_t first_slots = Table::kUnknownLayout;
};

// As CPython selects them if it goes through `source`.
Selection select_in_order(const Call& call, Cell source, Cell other, bool shared) {
  Machine& machine = call.machine;
  if (!is(source, kSets)) {
    return {select(machine, items_of(machine, source), other, shared), kNewSetSlots};
  }
  Selection selection{select(machine, source, other, shared)};
  if (!shows_order(call) || !has_known_order(machine, source)) return selection;
  if (selection.members.size() > 1) {
    selection.members = select(machine, members_in_order(machine, source), other, shared);
  }
  selection.first_slots = kNewSetSlots;
  return selection;
}

Selection intersection(const Call& call, Cell set, Cell other) {
  if (set == other) return {select(call.machine, set, other, true)};
  const bool swaps = is(other, kSets) && table_of(other).size > table_of(set).size;
  return select_in_order(call, swaps ? set : other, swaps ? other : set, true);
}

// CPython takes a few members out of a copy, which leaves gaps.
Selection difference(const Call& call, Cell set, Cell other) {
  Machine& machine = call.machine;
  if (!is(other, kSets) || !shows_order(call)) {
    return {select(machine, set, as_set(machine, other), false)};
  }
  if (table_of(set).size / 4 <= table_of(other).size) {
    return select_in_order(call, set, other, false);
  }
  const Cell copy = set_from(machine, Tag::kSet, set, true);
  return {select(machine, members_in_order(machine, copy), other, false),
          has_known_order(machine, copy) ? Table::kOnlyListed : Table::kUnknownLayout};
}

// As in CPython, `-=` and `^=` take time only for the members of `other`.
void take_out(Machine& machine, Cell set, Cell other, bool adds_the_rest) {
  std::vector<Cell> rest;
  for (const Cell member : items_of(machine, as_set(machine, other), SetOrder::kIgnored)) {
    if (!erase(machine, table_of(set), member) && adds_the_rest) rest.push_back(member);
  }
  add_all(machine, set, rest);
  // CPython may lay the set out anew even if no member went.
  table_of(set).first_slots = Table::kUnknownLayout;
  ++table_of(set).version;
}

char symbol_of(std::string_view name) {
  if (name == Operation::kUnion || name == Operation::kUpdate) return '|';
  if (name.starts_with("intersection")) return '&';
  if (name.starts_with("difference")) return '-';
  return name.starts_with("symmetric") ? '^' : name[0];
}

// For an operation that CPython ends as soon as it knows the result, leaving the rest unread.
void require_whole(Cell iterable) {
  if (iterable.tag == Tag::kIterator) give_up();
}

Cell combine(const Call& call) {
  const bool method = call.operation.op == Op::kCallMethod;
  if (!call.takes(2) || !is(call[0], kSets) || !(method || is(call[1], kSets))) return kDeclined;
  const bool in_place = call.operation.op == Op::kInPlace || call.operation.name.has(kStoresAll);
  if (in_place && call[0].tag != Tag::kSet) return kDeclined;
  Machine& machine = call.machine;
  const char symbol = symbol_of(call.operation.name);
  if (symbol == '&') require_whole(call[1]);
  Cell result = call[0];
  if (symbol == '|') {
    if (!in_place) result = set_from(machine, call[0].tag, call[0], shows_order(call));
    if (!shows_order(call)) table_of(result).first_slots = Table::kUnknownLayout;
    if (call[1] != call[0]) merge_into(machine, result, call[1]);
  } else if (in_place && symbol != '&') {
    take_out(machine, result, call[1], symbol == '^');
  } else {
    Selection kept;
    if (symbol == '&') kept = intersection(call, call[0], call[1]);
    if (symbol == '-') kept = difference(call, call[0], call[1]);
    if (symbol == '^') {
      const Cell other = as_set(machine, call[1]);
      kept.members = select(machine, call[0], other, false);
      std::ranges::copy(select(machine, other, call[0], false), std::back_inserter(kept.members));
    }
    if (in_place) clear(table_of(result));
    if (!in_place) result = machine.heap().table(call[0].tag);
    add_all(machine, result, kept.members);
    table_of(result).first_slots = kept.first_slots;
  }
  return method && in_place ? Cell::none() : result;
}

Cell relate(const Call& call) {
  if (!call.takes(2) || !is(call[0], kSets)) return kDeclined;
  require_whole(call[1]);
  const Cell other = as_set(call.machine, call[1]);
  const bool superset = call.operation.name == Operation::kIssuperset;
  const bool disjoint = call.operation.name == Operation::kIsdisjoint;
  const bool swaps = disjoint ? table_of(other).size < table_of(call[0]).size : superset;
  const Cell part = swaps ? other : call[0];
  const Cell whole = swaps ? call[0] : other;
  if (table_of(part).size > table_of(whole).size) return Cell::boolean(false);
  const auto outside = std::ssize(select(call.machine, part, whole, false));
  return Cell::boolean(outside == (disjoint ? table_of(part).size : 0));
}

Cell make_literal(const Call& call) {
  const Cell set = call.machine.heap().table(Tag::kSet);
  add_all(call.machine, set, call.arguments);
  return set;
}

template <Tag kTag>
Cell make(const Call& call) {
  if (!call.takes(0, 1)) return kDeclined;
  if (call.size() == 0) return call.machine.heap().table(kTag);
  if (kTag == Tag::kFrozenSet && call[0].tag == kTag) return call[0];
  return set_from(call.machine, kTag, call[0], shows_order(call));
}

Cell add_member(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kSet) return kDeclined;
  add_all(call.machine, call[0], call.arguments.subspan(1));
  return Cell::none();
}

Cell remove_member(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kSet) return kDeclined;
  const bool removed = erase(call.machine, table_of(call[0]), call[1]).has_value();
  return removed || call.operation.name == Operation::kDiscard ? Cell::none()
                                                               : Cell::failed(Failure::kKeyError);
}

Cell copy(const Call& call) {
  if (!call.takes(1) || !is(call[0], kSets)) return kDeclined;
  if (call[0].tag == Tag::kFrozenSet) return call[0];
  return set_from(call.machine, Tag::kSet, call[0], shows_order(call));
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kMakeSet, "", make_literal},
    {Op::kCallLibrary, "builtins.set", make<Tag::kSet>},
    {Op::kCallLibrary, "builtins.frozenset", make<Tag::kFrozenSet>},
    {Op::kCallMethod, "add", add_member},
    {Op::kCallMethod, "discard", remove_member},
    {Op::kCallMethod, "remove", remove_member},
    {Op::kCallMethod, "copy", copy},
    {Op::kCallMethod, "union", combine},
    {Op::kCallMethod, "update", combine},
    {Op::kCallMethod, "intersection", combine},
    {Op::kCallMethod, "intersection_update", combine},
    {Op::kCallMethod, "difference", combine},
    {Op::kCallMethod, "difference_update", combine},
    {Op::kCallMethod, "symmetric_difference", combine},
    {Op::kCallMethod, "issubset", relate},
    {Op::kCallMethod, "issuperset", relate},
    {Op::kCallMethod, "isdisjoint", relate},
    {Op::kBinary, "|", combine},
    {Op::kBinary, "&", combine},
    {Op::kBinary, "-", combine},
    {Op::kBinary, "^", combine},
    {Op::kInPlace, "|", combine},
    {Op::kInPlace, "&", combine},
    {Op::kInPlace, "-", combine},
    {Op::kInPlace, "^", combine},
};

}  // namespace

std::span<const BuiltinEntry> set_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
