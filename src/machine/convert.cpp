// Machine's conversions between Values and cells.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "machine/decimals.h"
#include "machine/machine.h"
#include "machine/operations/matches.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

constexpr std::string_view kRangeName = "builtins.range";
constexpr std::string_view kSliceName = "builtins.slice";
constexpr size_t kLeastToPrefetch = 8192;
constexpr size_t kPrefetchDistance = 16;

Cell fill_table(Machine& machine, Tag tag, int64_t number, std::span<const Value> items) {
  absl::InlinedVector<Cell, 16> cells;
  cells.reserve(items.size());
  for (const Value& item : items) {
    // A large set that is sent to every piece would wait for the cache at each member.
    const size_t ahead = cells.size() + kPrefetchDistance;
    if (ahead > kLeastToPrefetch && ahead < items.size() && items[ahead].kind() == Kind::kStr)
      machine.heap().atoms().prefetch(items[ahead].text());
    cells.push_back(machine.to_cell(item));
  }
  return make_table(machine, tag, number, cells);
}

Cell fill_sequence(Machine& machine, Tag tag, int64_t number, std::span<const Value> items) {
  const Cell cell = machine.heap().sequence(tag, {}, number);
  machine.heap().reserve_back(sequence_of(cell), std::ssize(items));
  for (const Value& item : items)
    machine.heap().append(sequence_of(cell), machine.to_cell(item));
  return cell;
}

}  // namespace

Cell Machine::object_to_cell(const Value& value) {
  if (static_cast<uint64_t>(value.number()) >= program_.classes.size()) give_up();
  const Class& type = program_.classes[value.number()];
  const auto items = value.items();
  if (type.has_fixed_fields()) {
    std::vector<Value> fields;
    for (size_t i = 1; i < items.size(); i += 2)
      fields.push_back(items[i]);
    return fill_sequence(*this, tag_of_instances(type), value.number(), fields);
  }
  if (type.kind != ClassKind::kEnum) return fill_table(*this, Tag::kObject, value.number(), items);
  // Members are compared by address.
  const auto name = std::ranges::find(items, Value::str("name"));
  if (items.end() - name < 2) give_up();
  Cell& member = enum_members_[{value.number(), std::string(name[1].text())}];
  if (!member.bound()) member = fill_table(*this, Tag::kObject, value.number(), items);
  return member;
}

Cell Machine::to_cell(const Value& value) {
  const auto tag = static_cast<Tag>(value.kind());
  if (kImmediates.has(tag)) return {tag, value.number()};
  if (tag == Tag::kBuilt && is_small_range(value)) {
    return fill_sequence(*this, Tag::kRange, 0, value.items());
  }
  if (kAtoms.has(tag)) return heap_.atom(value);
  if (tag == Tag::kObject) return object_to_cell(value);
  if (kTables.has(tag)) return fill_table(*this, tag, 0, value.items());
  if (tag != Tag::kRecord) return fill_sequence(*this, tag, value.number(), value.items());
  if (value.items().size() != program_.record_schema().columns.size()) give_up();
  std::vector<Value> fields;
  for (const ColumnIndex column : program_.record_columns)
    fields.push_back(value.items()[column]);
  return fill_sequence(*this, tag, 0, fields);
}

void Machine::require_trees(std::span<const Cell> roots) const {
  absl::InlinedVector<int64_t, 16> mutables;
  const auto visit = [&](const auto& self, Cell cell) -> void {
    if (cell.tag == Tag::kObject && class_of(cell).kind == ClassKind::kEnum) return;
    if (is(cell, kMutables) && !(cell.tag == Tag::kObject && class_of(cell).frozen))
      mutables.push_back(cell.word);
    const auto enter = [&](Cell part) {
      if (is(part, kCompounds)) self(self, part);
    };
    if (is(cell, kSequences)) std::ranges::for_each(sequence_of(cell).cells(), enter);
    if (is(cell, kTables - kSets))
      for_each_entry(table_of(cell), [&](Cell, Cell value) { enter(value); });
  };
  for (const Cell root : roots) {
    if (is(root, kCompounds)) visit(visit, root);
  }
  if (mutables.size() < 2) return;
  std::ranges::sort(mutables);
  if (std::ranges::adjacent_find(mutables) != mutables.end()) give_up();
}

Value Machine::to_tree(Cell cell) const {
  Value value = to_value(cell);
  const auto nests = [](const Value& item) {
    return item.kind() >= Kind::kTuple && item.kind() != Kind::kRecord;
  };
  if (std::ranges::any_of(value.items(), nests)) require_trees({&cell, 1});
  return value;
}

Value Machine::to_value(Cell cell, int depth) const {
  if (cell.tag == Tag::kNone) return Value::none();
  if (cell.tag == Tag::kUnbound) return {};
  if (is(cell, kImmediates)) return Value::of_number(static_cast<Kind>(cell.tag), cell.word);
  if (!is_object(cell) && cell.tag == Tag::kDecimal)
    return Value::of_text(Kind::kDecimal, to_string(*small_decimal(cell)));
  if (is(cell, kAtoms)) {
    Atom& atom = atom_of(cell);
    if (atom.value != nullptr) return *atom.value;
    Value value = Value::of_text(static_cast<Kind>(cell.tag), std::string(atom.text));
    if (!atom.is_loose) heap_.atoms().remember(atom, value);
    return value;
  }
  if (cell.tag == Tag::kMatch) return call_of_match(*this, cell);
  if (!is(cell, kCompounds - Tag::kView - Tag::kIterator - Tag::kMethod - Tag::kHasher) ||
      depth > kMaxNesting)
    give_up();

  std::vector<Value> items;
  const auto add = [&](Cell item) { items.push_back(to_value(item, depth + 1)); };
  const int64_t number = object_of(cell).number;
  if (cell.tag == Tag::kTuple && number == kIsoCalendarDate) give_up();
  if (is(cell, kTables)) {
    // A set goes in the order of insertion, from which CPython builds the set that the job would.
    for_each_entry(table_of(cell), [&](Cell key, Cell value) {
      add(key);
      if (!is(cell, kSets)) add(value);
    });
    if (cell.tag == Tag::kDefaultDict) add(table_of(cell).factory);
    return Value::of_items(static_cast<Kind>(cell.tag), std::move(items), number);
  }
  const std::span<const Cell> cells = sequence_of(cell).cells();
  if (cell.tag == Tag::kRecord) {
    items.resize(program_.record_schema().columns.size());
    for (size_t i = 0; i < cells.size(); ++i)
      items[program_.record_columns[i]] = to_value(cells[i]);
    return Value::of_items(Kind::kRecord, std::move(items));
  }
  if (is(cell, kFixedFields)) {
    for (size_t i = 0; i < cells.size(); ++i) {
      items.push_back(Value::str(class_of(cell).fields.at(i)));
      add(cells[i]);
    }
    return Value::of_items(Kind::kObject, std::move(items), number);
  }
  items.reserve(cells.size());
  std::ranges::for_each(cells, add);
  if (is(cell, Tag::kRange | Tag::kSlice)) {
    const std::string_view name = cell.tag == Tag::kRange ? kRangeName : kSliceName;
    return Value::of_text(Kind::kBuilt, std::string(name), std::move(items));
  }
  return Value::of_items(static_cast<Kind>(cell.tag), std::move(items), number);
}

}  // namespace chunkwise::codegen
