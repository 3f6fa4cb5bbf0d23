// The constructors and methods of dict, defaultdict, Counter and OrderedDict.
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/order.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

void assign_all(Machine& machine, Cell target, Cell source) {
  if (source == target) return;
  Table& table = table_of(target);
  if (is(source, kDicts)) {
    for_each_entry(table_of(source),
                   [&](Cell key, Cell value) { insert(machine, table, key) = value; });
    return;
  }
  for (const Cell pair : items_of(machine, source)) {
    if (!is(pair, kIndexables) || sequence_of(pair).size != 2) give_up();
    insert(machine, table, sequence_of(pair).items[0]) = sequence_of(pair).items[1];
  }
}

void count_all(Machine& machine, Cell counter, Cell source, bool subtracts) {
  Table& table = table_of(counter);
  const auto count = [&](Cell key, Cell amount) {
    const Cell* found = find(machine, table, key);
    const Cell before = found != nullptr ? *found : Cell::integer(0);
    const Cell after = subtracts ? subtract(machine, before, amount) : add(machine, amount, before);
    insert(machine, table, key) = after;
  };
  if (!is(source, kDicts)) {
    for (const Cell key : items_of(machine, source))
      count(key, Cell::integer(1));
  } else if (table.size == 0 && !subtracts) {
    assign_all(machine, counter, source);
  } else {
    if (source == counter) give_up();
    for_each_entry(table_of(source), count);
  }
}

void update_with(Machine& machine, Cell target, Cell source) {
  if (target.tag == Tag::kCounter) {
    count_all(machine, target, source, false);
  } else {
    assign_all(machine, target, source);
  }
}

Cell make_literal(const Call& call) {
  const Cell dict = call.machine.heap().table(Tag::kDict);
  for (size_t i = 0; i + 1 < call.size(); i += 2)
    insert(call.machine, table_of(dict), call[i]) = call[i + 1];
  return dict;
}

template <Tag kTag>
Cell make(const Call& call) {
  const size_t source = kTag == Tag::kDefaultDict ? 1 : 0;
  if (call.size() > source + 1 || (kTag == Tag::kCounter && !call.takes(0, 1))) give_up();
  Machine& machine = call.machine;
  const Cell dict = machine.heap().table(kTag);
  if (kTag == Tag::kDefaultDict && call.size() > 0) {
    if (!is(call[0], Tag::kNone | Tag::kLibrary | Tag::kFunction | Tag::kBuilt)) give_up();
    table_of(dict).factory = call[0];
  }
  if (call.size() > source) {
    if (call[source].tag == Tag::kNone) give_up();
    update_with(machine, dict, call[source]);
  }
  for (const std::string& name : call.operation.keywords) {
    insert(machine, table_of(dict), machine.heap().str(name)) = call.keyword(name);
  }
  return dict;
}

template <Tag kTag>
Cell from_keys(const Call& call) {
  if (!call.takes(1, 2)) return kDeclined;
  const Cell dict = call.machine.heap().table(kTag);
  for (const Cell key : items_of(call.machine, call[0]))
    insert(call.machine, table_of(dict), key) = call.size() == 2 ? call[1] : Cell::none();
  return dict;
}

Cell get(const Call& call) {
  if (!call.takes(2, 3) || !is(call[0], kDicts)) return kDeclined;
  if (const Cell* value = find(call.machine, table_of(call[0]), call[1])) return *value;
  return call.size() == 3 ? call[2] : Cell::none();
}

Cell set_default(const Call& call) {
  if (!call.takes(2, 3) || !is(call[0], kDicts)) return kDeclined;
  Cell& value = insert(call.machine, table_of(call[0]), call[1]);
  if (!value.bound()) value = call.size() == 3 ? call[2] : Cell::none();
  return value;
}

Cell pop(const Call& call) {
  if (!call.takes(2, 3) || !is(call[0], kDicts)) return kDeclined;
  const Cell otherwise = call.size() == 3 ? call[2] : Cell::failed(Failure::kKeyError);
  return erase(call.machine, table_of(call[0]), call[1]).value_or(otherwise);
}

Cell pop_item(const Call& call) {
  if (!is(call[0], kDicts) || !call.only_keywords({"last"})) return kDeclined;
  if (call.arguments.size() > (call[0].tag == Tag::kOrderedDict ? 2 : 1)) return kDeclined;
  Table& table = table_of(call[0]);
  if (table.size == 0) return Cell::failed(Failure::kKeyError);
  size_t place = table.first;
  if (call.arguments.size() == 1 || truth(call.machine, call[1])) {
    place = table.used - 1;
    while (!table.row(place)->bound())
      --place;
  }
  const Cell pair[] = {table.row(place)[0], table.row(place)[1]};
  erase(call.machine, table, pair[0]);
  return call.machine.heap().sequence(Tag::kTuple, pair);
}

Cell move_to_end(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kOrderedDict) return kDeclined;
  Table& table = table_of(call[0]);
  const Cell* found = find_row(call.machine, table, call[1]);
  if (found == nullptr) return Cell::failed(Failure::kKeyError);
  const auto [key, value] = std::pair(found[0], found[1]);
  erase(call.machine, table, key);
  insert(call.machine, table, key) = value;
  return Cell::none();
}

template <View kView>
Cell view(const Call& call) {
  if (!call.takes(1) || !is(call[0], kDicts)) return kDeclined;
  return call.machine.heap().sequence(Tag::kView, call.arguments, static_cast<int64_t>(kView));
}

Cell update(const Call& call) {
  if (!call.takes(2) || !is(call[0], kDicts) || call[1].tag == Tag::kNone) return kDeclined;
  update_with(call.machine, call[0], call[1]);
  return Cell::none();
}

Cell subtract_counts(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kCounter || call[1].tag == Tag::kNone) return kDeclined;
  count_all(call.machine, call[0], call[1], true);
  return Cell::none();
}

Cell clear_table(const Call& call) {
  if (!call.takes(1) || !is(call[0], kDicts | Tag::kSet)) return kDeclined;
  clear(table_of(call[0]));
  return Cell::none();
}

Cell copy(const Call& call) {
  if (!call.takes(1) || !is(call[0], kDicts)) return kDeclined;
  const Cell result = call.machine.heap().table(call[0].tag);
  table_of(result).factory = table_of(call[0]).factory;
  assign_all(call.machine, result, call[0]);
  return result;
}

Cell total(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kCounter) return kDeclined;
  Cell sum = Cell::integer(0);
  int floats = 0;  // From 3.12, Python adds them with compensation.
  for_each_entry(table_of(call[0]), [&](Cell, Cell value) {
    floats += value.tag == Tag::kFloat ? 1 : 0;
    sum = add(call.machine, sum, value);
  });
  return floats > 1 ? kDeclined : sum;
}

Cell most_common(const Call& call) {
  if (!call.takes(1, 2) || call[0].tag != Tag::kCounter) return kDeclined;
  if (call.size() == 2 && call[1].tag != Tag::kInt) return kDeclined;
  const Table& table = table_of(call[0]);
  absl::InlinedVector<const Cell*, 64> rows;
  for (const Cell* row = table.row(table.first); row != table.row(table.used); row += table.width) {
    if (!row->bound()) continue;
    if (row[1].tag != Tag::kInt) return kDeclined;
    rows.push_back(row);
  }
  const int64_t wanted =
      call.size() == 2 ? std::clamp<int64_t>(call[1].word, 0, table.size) : table.size;
  std::ranges::partial_sort(rows, rows.begin() + wanted, [](const Cell* a, const Cell* b) {
    return a[1].word != b[1].word ? a[1].word > b[1].word : a < b;
  });
  Heap& heap = call.machine.heap();
  const Cell list = heap.blank_sequence(Tag::kList, 0, 0, Heap::room_for(wanted));
  for (const Cell* row : std::span(rows.data(), wanted))
    heap.append(sequence_of(list), heap.sequence(Tag::kTuple, {row, 2}));
  return list;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kMakeDict, "", make_literal},
    {Op::kCallLibrary, "builtins.dict", make<Tag::kDict>},
    {Op::kCallLibrary, "collections.defaultdict", make<Tag::kDefaultDict>},
    {Op::kCallLibrary, "collections.Counter", make<Tag::kCounter>},
    {Op::kCallLibrary, "collections.OrderedDict", make<Tag::kOrderedDict>},
    {Op::kCallLibrary, "builtins.dict.fromkeys", from_keys<Tag::kDict>},
    {Op::kCallLibrary, "collections.OrderedDict.fromkeys", from_keys<Tag::kOrderedDict>},
    {Op::kCallMethod, "get", get},
    {Op::kCallMethod, "setdefault", set_default},
    {Op::kCallMethod, "pop", pop},
    {Op::kCallMethod, "popitem", pop_item},
    {Op::kCallMethod, "move_to_end", move_to_end},
    {Op::kCallMethod, "keys", view<View::kKeys>},
    {Op::kCallMethod, "values", view<View::kValues>},
    {Op::kCallMethod, "items", view<View::kItems>},
    {Op::kCallMethod, "update", update},
    {Op::kCallMethod, "subtract", subtract_counts},
    {Op::kCallMethod, "clear", clear_table},
    {Op::kCallMethod, "copy", copy},
    {Op::kCallMethod, "total", total},
    {Op::kCallMethod, "most_common", most_common},
};

}  // namespace

std::span<const BuiltinEntry> dict_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
