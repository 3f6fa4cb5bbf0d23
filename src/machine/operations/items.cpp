// Subscripts, attributes, comparisons and iteration on cells of any type.
#include <algorithm>
#include <cstring>

#include "machine/builtins.h"
#include "machine/decimals.h"
#include "machine/iterate.h"
#include "machine/order.h"
#include "machine/table.h"
#include "machine/text/bytes.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

Cell* item_at(Cell sequence, Cell index) {
  const int64_t size = sequence_of(sequence).size;
  const int64_t position = index.word < 0 ? index.word + size : index.word;
  if (position < 0 || position >= size) raise(Failure::kIndexError);
  return sequence_of(sequence).items + position;
}

Cell slice_of(Heap& heap, Cell sequence, Cell slice) {
  const SliceRange range = resolve_slice(slice, sequence_of(sequence).size);
  const Cell result =
      heap.blank_sequence(sequence.tag == Tag::kList ? Tag::kList : Tag::kTuple, range.count, 0);
  for (int64_t i = 0; i < range.count; ++i) {
    copy_cell(sequence_of(sequence).items[range.start + i * range.step],
              sequence_of(result).items[i]);
  }
  return result;
}

void replace_slice(Machine& machine, Cell list, Cell slice, std::span<const Cell> replacement) {
  Sequence& sequence = sequence_of(list);
  const SliceRange range = resolve_slice(slice, sequence.size);
  if (range.step != 1) give_up();
  Heap& heap = machine.heap();
  if (replacement.data() == sequence.items)
    replacement = sequence_of(heap.sequence(Tag::kTuple, replacement)).cells();
  const int64_t growth = std::ssize(replacement) - range.count;
  if (growth > 0) heap.reserve_back(sequence, growth);
  Cell* const rest = sequence.items + range.start + range.count;
  const int64_t moved = sequence.size - range.start - range.count;
  if (moved > 0) std::memmove(rest + growth, rest, moved * sizeof(Cell));
  std::ranges::copy(replacement, sequence.items + range.start);
  sequence.size += growth;
}

// What a dict gives for a key that it lacks.
Cell missing(const Call& call) {
  Table& table = table_of(call[0]);
  if (call[0].tag == Tag::kCounter) return Cell::integer(0);
  if (call[0].tag != Tag::kDefaultDict || table.factory.tag == Tag::kNone) {
    return Cell::failed(Failure::kKeyError);
  }
  const Cell value = checked(call.machine.call_library(table.factory, {}));
  return insert(call.machine, table, call[1]) = value;
}

Cell unbox(const Call& call) {
  if (call[0].tag != Tag::kBytes) give_up();
  return call.machine.open(call.operation.index, call[0]);
}

Cell get_item(const Call& call) {
  if (is(call[0], kDicts)) {
    const Cell* value = find(call.machine, table_of(call[0]), call[1]);
    return value != nullptr ? *value : missing(call);
  }
  if (is(call[0], kIndexables) && is(call[1], kIntegers)) return *item_at(call[0], call[1]);
  if (is(call[0], kIndexables - Tag::kDeque) && call[1].tag == Tag::kSlice) {
    return slice_of(call.machine.heap(), call[0], call[1]);
  }
  return kDeclined;
}

Cell set_item(const Call& call) {
  if (is(call[0], kDicts)) {
    insert(call.machine, table_of(call[0]), call[1]) = call[2];
  } else if (is(call[0], Tag::kList | Tag::kDeque) && is(call[1], kIntegers)) {
    *item_at(call[0], call[1]) = call[2];
  } else if (call[0].tag == Tag::kList && call[1].tag == Tag::kSlice) {
    replace_slice(call.machine, call[0], call[1], items_of(call.machine, call[2]));
  } else {
    return kDeclined;
  }
  return Cell::none();
}

Cell delete_item(const Call& call) {
  if (is(call[0], kDicts)) {
    const bool erased = erase(call.machine, table_of(call[0]), call[1]).has_value();
    if (!erased && call[0].tag != Tag::kCounter) return Cell::failed(Failure::kKeyError);
  } else if (is(call[0], Tag::kList | Tag::kDeque) && is(call[1], kIntegers)) {
    Sequence& sequence = sequence_of(call[0]);
    std::shift_left(item_at(call[0], call[1]), sequence.items + sequence.size, 1);
    --sequence.size;
    ++sequence.version;
  } else if (call[0].tag == Tag::kList && call[1].tag == Tag::kSlice) {
    replace_slice(call.machine, call[0], call[1], {});
  } else {
    return kDeclined;
  }
  return Cell::none();
}

Cell field_of_record(const Call& call) {
  const Program& program = call.machine.program();
  for (size_t i = 0; i < program.record_columns.size(); ++i) {
    if (program.record_schema().columns[program.record_columns[i]].name != call.operation.name)
      continue;
    if (const Cell field = sequence_of(call[0]).items[i]; field.bound()) return field;
  }
  give_up();
}

Cell get_attribute(const Call& call) {
  const Name& name = call.operation.name;
  if (call[0].tag == Tag::kRecord) return field_of_record(call);
  if (call[0].tag == Tag::kDeque && name == Operation::kMaxlen) {
    const int64_t most = object_of(call[0]).number;
    return most < 0 ? Cell::none() : Cell::integer(most);
  }
  if (!is(call[0], Tag::kObject | kFixedFields)) return kDeclined;
  const Class& type = call.machine.class_of(call[0]);
  if (is(call[0], kFixedFields)) {
    const int64_t position = std::ranges::find(type.fields, name.text()) - type.fields.begin();
    if (position < sequence_of(call[0]).size) return sequence_of(call[0]).items[position];
  } else if (const Cell* value =
                 find_plain(call.machine, table_of(call[0]), call.machine.heap().str(name))) {
    return *value;
  }
  const auto constant = type.constants.find(name);
  if (constant == type.constants.end()) give_up();
  return call.machine.to_cell(constant->second);
}

bool identical(const Machine& machine, Cell left, Cell right) {
  if (left.tag != right.tag) return false;
  if (left.tag == Tag::kNone) return true;
  if (is(left, Tag::kBool | Tag::kLibrary | kMutables)) return left.word == right.word;
  if (equal(machine, left, right)) give_up();  // Whether CPython shares them is not modelled.
  if (left.tag == Tag::kFloat) same_item(machine, left, right);
  return false;
}

Cell compare(const Call& call) {
  Machine& machine = call.machine;
  const Operation name = call.operation.name.id();
  if (name == Operation::kIs || name == Operation::kIsNot)
    return Cell::boolean(identical(machine, call[0], call[1]) == (name == Operation::kIs));
  const bool searches = name == Operation::kIn || name == Operation::kNotIn;
  constexpr Tags kForeign = Tag::kDecimal | Tag::kBigInt | Tag::kBuilt;
  if ((is(call[0], kForeign) || is(call[1], kForeign)) &&
      !(searches ? small_decimal(call[0]) && is(call[1], kCompounds)
                 : compare_decimals(call[0], call[1]).has_value())) {
    return kDeclined;
  }
  if (searches) {
    if (is(call[1], Tag::kBytes | Tag::kRange)) return kDeclined;
    return Cell::boolean(contains(machine, call[1], call[0]) == (name == Operation::kIn));
  }
  if (name == Operation::kEqual || name == Operation::kNotEqual)
    return Cell::boolean(equal(machine, call[0], call[1]) == (name == Operation::kEqual));
  const bool strict = name == Operation::kLess || name == Operation::kGreater;
  const Relation relation = name == Operation::kLess || name == Operation::kLessOrEqual
                                ? (strict ? Relation::kLess : Relation::kLessEqual)
                                : (strict ? Relation::kGreater : Relation::kGreaterEqual);
  return Cell::boolean(holds(machine, call[0], relation, call[1]));
}

Cell length(const Call& call) {
  if (!call.takes(1)) return kDeclined;
  if (call[0].tag == Tag::kRange) {
    const std::span<const Cell> bounds = sequence_of(call[0]).cells();
    const bool counts_up = bounds[0].word == 0 && bounds[2].word == 1;
    return counts_up ? Cell::integer(std::max<int64_t>(bounds[1].word, 0)) : kDeclined;
  }
  const Cell sized = call[0].tag == Tag::kView ? sequence_of(call[0]).items[0] : call[0];
  return is(sized, kSized) ? Cell::integer(object_of(sized).size) : kDeclined;
}

Cell unpack(const Call& call) {
  // CPython would stop one item past the count; draining an iterator only matters if that fails.
  const auto items = items_of(call.machine, call[0]);
  if (items.size() == call.operation.index) return call.machine.heap().sequence(Tag::kTuple, items);
  return Cell::failed(call[0].tag == Tag::kIterator ? Failure::kGiveUp : Failure::kValueError);
}

Cell make_iterator(const Call& call) {
  return call.takes(1) ? iterate(call.machine, call[0]) : kDeclined;
}

Cell next(const Call& call) {
  if (!call.takes(1, 2) || call[0].tag != Tag::kIterator) return kDeclined;
  const Cell item = next_item(call.machine, call[0]);
  if (item.bound()) return item;
  return call.size() == 2 ? call[1] : Cell::failed(Failure::kStopIteration);
}

Cell enumerate(const Call& call) {
  if (call.size() < 1 || call.arguments.size() > 2 || !call.only_keywords({"start"})) give_up();
  const Cell start = call.arguments.size() == 2 ? call[1] : Cell::integer(0);
  if (start.tag != Tag::kInt) give_up();
  return make_enumerate(call.machine, call[0], start.word);
}

Cell zip(const Call& call) {
  return call.operation.keywords.empty() ? make_zip(call.machine, call.arguments) : kDeclined;
}

Cell reversed(const Call& call) {
  return call.takes(1) ? make_reversed(call.machine, call[0]) : kDeclined;
}

Cell any_or_all(const Call& call) {
  if (!call.takes(1)) return kDeclined;
  const bool decisive = call.operation.name == Operation::kAny;
  const Cell iterator = iterate(call.machine, call[0]);
  for (Cell item; (item = next_item(call.machine, iterator)).bound();) {
    if (truth(call.machine, item) == decisive) return Cell::boolean(decisive);
  }
  return Cell::boolean(!decisive);
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kGetItem, "", get_item},
    {Op::kSetItem, "", set_item},
    {Op::kUnbox, "", unbox},
    {Op::kDeleteItem, "", delete_item},
    {Op::kGetAttribute, "", get_attribute},
    {Op::kCompare, "", compare},
    {Op::kUnpack, "", unpack},
    {Op::kCallLibrary, "builtins.len", length},
    {Op::kCallLibrary, "builtins.iter", make_iterator},
    {Op::kCallLibrary, "builtins.next", next},
    {Op::kCallLibrary, "builtins.enumerate", enumerate},
    {Op::kCallLibrary, "builtins.zip", zip},
    {Op::kCallLibrary, "builtins.reversed", reversed},
    {Op::kCallLibrary, "builtins.any", any_or_all},
    {Op::kCallLibrary, "builtins.all", any_or_all},
};

}  // namespace

std::span<const BuiltinEntry> item_builtins() {
  return kBuiltins;
}

bool contains(Machine& machine, Cell container, Cell item) {
  if (container.tag == Tag::kView &&
      static_cast<View>(object_of(container).number) == View::kKeys) {
    container = sequence_of(container).items[0];
  }
  if (container.tag == Tag::kView &&
      static_cast<View>(object_of(container).number) == View::kItems) {
    if (!is(item, kTuples) || sequence_of(item).size != 2) return false;
    const Cell* const pair = sequence_of(item).items;
    const Cell* value = find(machine, table_of(sequence_of(container).items[0]), pair[0]);
    return value != nullptr && same_item(machine, *value, pair[1]);
  }
  if (is(container, kSets | kDicts)) return find(machine, table_of(container), item) != nullptr;
  if (container.tag == Tag::kStr) {
    if (item.tag != Tag::kStr)
      raise(is(item, kImmediates) ? Failure::kTypeError : Failure::kGiveUp);
    return find_part(text_of(container), text_of(item)) != kNowhere;
  }
  if (container.tag == Tag::kIterator) give_up();
  return std::ranges::any_of(items_of(machine, container),
                             [&](Cell other) { return same_item(machine, other, item); });
}

SliceRange resolve_slice(const Cell* start_stop_step, int64_t size) {
  const Cell* const parts = start_stop_step;
  if (!std::all_of(parts, parts + 3, [](Cell part) { return is(part, kIntegers | Tag::kNone); }))
    give_up();
  const int64_t step = parts[2].tag == Tag::kNone ? 1 : std::max(parts[2].word, -INT64_MAX);
  if (step == 0) raise(Failure::kValueError);
  const int64_t low = step > 0 ? 0 : -1;
  const int64_t high = size + low;
  const auto bound = [&](Cell part, int64_t otherwise) {
    if (part.tag == Tag::kNone) return otherwise;
    return std::clamp(part.word < 0 ? part.word + size : part.word, low, high);
  };
  const int64_t start = bound(parts[0], step > 0 ? low : high);
  const int64_t stop = bound(parts[1], step > 0 ? high : low);
  const int64_t distance = step > 0 ? stop - start : start - stop;
  if (step == 1) return {start, step, std::max<int64_t>(distance, 0)};
  return {start, step, distance > 0 ? (distance - 1) / std::abs(step) + 1 : 0};
}

}  // namespace chunkwise::codegen
