// The constructors, methods and operators of set and frozenset. CPython's order of items is not
// modelled: once a set has changed, whatever could show that order gives up.
#include <algorithm>

#include "codegen/machine/builtins.h"
#include "codegen/machine/iterate.h"
#include "codegen/machine/table.h"

namespace chunkwise::codegen {
namespace {

void add_all(Machine& machine, Cell set, std::span<const Cell> items) {
  table_of(set).in_python_order = false;
  for (const Cell item : items)
    insert(machine, table_of(set), item) = Cell::none();
}

std::span<const Cell> members(Machine& machine, Cell iterable) {
  return items_of(machine, iterable, SetOrder::kIgnored);
}

Cell set_from(Machine& machine, Tag tag, std::span<const Cell> items) {
  const Cell set = machine.heap().table(tag);
  add_all(machine, set, items);
  return set;
}

Cell as_set(Machine& machine, Cell iterable) {
  return is(iterable, kSets) ? iterable : set_from(machine, Tag::kSet, members(machine, iterable));
}

// The members of `set` that `other` has, or lacks.
std::vector<Cell> select(Machine& machine, Cell set, Cell other, bool shared) {
  std::vector<Cell> selected;
  for_each_entry(table_of(set), [&](Cell key, Cell) {
    const Table::Entry* twin = find_entry(machine, table_of(other), key);
    // Of 1 and 1.0, which an intersection keeps depends on the sets' sizes.
    if (shared && twin != nullptr && twin->key != key && !is(key, Tag::kNone)) {
      if (!is(key, kTuples) || machine.to_value(key) != machine.to_value(twin->key)) give_up();
    }
    if ((twin != nullptr) == shared) selected.push_back(key);
  });
  return selected;
}

char symbol_of(std::string_view name) {
  if (name == "union" || name == "update") return '|';
  if (name.starts_with("intersection")) return '&';
  if (name.starts_with("difference")) return '-';
  return name.starts_with("symmetric") ? '^' : name[0];
}

Cell combine(const Call& call) {
  const bool method = call.operation.op == Op::kCallMethod;
  if (!call.takes(2) || !is(call[0], kSets) || !(method || is(call[1], kSets))) return kDeclined;
  const bool in_place =
      call.operation.op == Op::kInPlace || call.operation.name.ends_with("update");
  if (in_place && call[0].tag != Tag::kSet) return kDeclined;
  Machine& machine = call.machine;
  const char symbol = symbol_of(call.operation.name);
  Cell result = call[0];
  if (symbol == '|') {
    if (!in_place) result = set_from(machine, call[0].tag, members(machine, call[0]));
    add_all(machine, result, members(machine, call[1]));
  } else {
    const Cell other = as_set(machine, call[1]);
    std::vector<Cell> kept = select(machine, call[0], other, symbol == '&');
    if (symbol == '^')
      std::ranges::copy(select(machine, other, call[0], false), std::back_inserter(kept));
    if (in_place) clear(table_of(result));
    if (!in_place) result = machine.heap().table(call[0].tag);
    add_all(machine, result, kept);
  }
  return method && in_place ? Cell::none() : result;
}

Cell relate(const Call& call) {
  if (!call.takes(2) || !is(call[0], kSets)) return kDeclined;
  const Cell other = as_set(call.machine, call[1]);
  const bool superset = call.operation.name == "issuperset";
  const Cell part = superset ? other : call[0];
  const auto outside = std::ssize(select(call.machine, part, superset ? call[0] : other, false));
  return Cell::boolean(outside == (call.operation.name == "isdisjoint" ? table_of(part).size : 0));
}

Cell make_literal(const Call& call) {
  return set_from(call.machine, Tag::kSet, call.arguments);
}

template <Tag kTag>
Cell make(const Call& call) {
  if (!call.takes(0, 1)) return kDeclined;
  if (call.size() == 0) return call.machine.heap().table(kTag);
  return set_from(call.machine, kTag, members(call.machine, call[0]));
}

Cell add_member(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kSet) return kDeclined;
  add_all(call.machine, call[0], call.arguments.subspan(1));
  return Cell::none();
}

Cell remove_member(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kSet) return kDeclined;
  const bool removed = erase(call.machine, table_of(call[0]), call[1]).has_value();
  return removed || call.operation.name == "discard" ? Cell::none()
                                                     : Cell::failed(Failure::kKeyError);
}

Cell copy(const Call& call) {
  if (!call.takes(1) || !is(call[0], kSets)) return kDeclined;
  return set_from(call.machine, call[0].tag, members(call.machine, call[0]));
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
