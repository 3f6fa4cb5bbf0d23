// The methods and operators of lists, tuples and deques.
#include <algorithm>

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/order.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr Tags kGrowable = Tag::kList | Tag::kDeque;

bool is_overfull(Cell cell) {
  const Sequence& sequence = sequence_of(cell);
  return cell.tag == Tag::kDeque && sequence.number >= 0 && sequence.size > sequence.number;
}

Cell remove_at(Sequence& sequence, int64_t position) {
  const Cell item = sequence.items[position];
  if (position == 0) {
    ++sequence.items;
  } else {
    std::shift_left(sequence.items + position, sequence.items + sequence.size, 1);
  }
  --sequence.size;
  ++sequence.version;
  return item;
}

void push_back(Heap& heap, Cell target, Cell item) {
  heap.append(sequence_of(target), item);
  ++sequence_of(target).version;
  if (is_overfull(target)) remove_at(sequence_of(target), 0);
}

void extend_with(Machine& machine, Cell target, Cell source) {
  if (source == target) source = machine.heap().sequence(Tag::kTuple, sequence_of(source).cells());
  for (const Cell item : items_of(machine, source))
    push_back(machine.heap(), target, item);
}

Cell make_list_or_tuple(const Call& call) {
  if (!call.takes(0, 1)) return kDeclined;
  const Tag tag = call.operation.name == Operation::kList ? Tag::kList : Tag::kTuple;
  if (call.size() == 0) return call.machine.heap().sequence(tag);
  return call.machine.heap().sequence(tag, items_of(call.machine, call[0]));
}

Cell make_deque(const Call& call) {
  if (call.arguments.size() > 2 || !call.only_keywords({"maxlen"})) give_up();
  const Cell most = call.size() == 2 ? call[1] : call.keyword("maxlen");
  if (!is(most, kWordless) && (most.tag != Tag::kInt || most.word < 0)) give_up();
  const Cell deque =
      call.machine.heap().sequence(Tag::kDeque, {}, most.tag == Tag::kInt ? most.word : -1);
  if (call.size() > 0) extend_with(call.machine, deque, call[0]);
  return deque;
}

Cell append(const Call& call) {
  if (!call.takes(2) || !is(call[0], kGrowable)) return kDeclined;
  push_back(call.machine.heap(), call[0], call[1]);
  return Cell::none();
}

Cell append_left(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kDeque) return kDeclined;
  Sequence& deque = sequence_of(call[0]);
  call.machine.heap().reserve_front(deque);
  *--deque.items = call[1];
  ++deque.size;
  ++deque.version;
  if (is_overfull(call[0])) --deque.size;
  return Cell::none();
}

Cell extend(const Call& call) {
  if (!call.takes(2) || !is(call[0], kGrowable)) return kDeclined;
  extend_with(call.machine, call[0], call[1]);
  return call.operation.op == Op::kInPlace ? call[0] : Cell::none();
}

Cell insert_at(const Call& call) {
  if (!call.takes(3) || call[0].tag != Tag::kList || call[1].tag != Tag::kInt) return kDeclined;
  Sequence& list = sequence_of(call[0]);
  const int64_t index = call[1].word;
  const int64_t position = std::clamp<int64_t>(index < 0 ? index + list.size : index, 0, list.size);
  call.machine.heap().append(list, call[2]);
  std::rotate(list.items + position, list.items + list.size - 1, list.items + list.size);
  return Cell::none();
}

Cell pop(const Call& call) {
  if (!is(call[0], kGrowable) || !call.takes(1, call[0].tag == Tag::kList ? 2 : 1))
    return kDeclined;
  if (call.size() == 2 && call[1].tag != Tag::kInt) return kDeclined;
  Sequence& sequence = sequence_of(call[0]);
  const int64_t index = call.size() == 2 ? call[1].word : -1;
  const int64_t position = index < 0 ? index + sequence.size : index;
  if (position < 0 || position >= sequence.size) return Cell::failed(Failure::kIndexError);
  return remove_at(sequence, position);
}

Cell pop_left(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kDeque) return kDeclined;
  Sequence& deque = sequence_of(call[0]);
  return deque.size == 0 ? Cell::failed(Failure::kIndexError) : remove_at(deque, 0);
}

Cell index_or_remove(const Call& call) {
  const bool removes = call.operation.name == Operation::kRemove;
  if (!call.takes(2) || !is(call[0], removes ? kGrowable : kIndexables)) return kDeclined;
  Sequence& sequence = sequence_of(call[0]);
  for (int64_t i = 0; i < sequence.size; ++i) {
    if (!same_item(call.machine, sequence.items[i], call[1])) continue;
    if (!removes) return Cell::integer(i);
    remove_at(sequence, i);
    return Cell::none();
  }
  return Cell::failed(Failure::kValueError);
}

Cell count(const Call& call) {
  if (!call.takes(2) || !is(call[0], kIndexables)) return kDeclined;
  return Cell::integer(std::ranges::count_if(sequence_of(call[0]).cells(), [&](Cell item) {
    return same_item(call.machine, item, call[1]);
  }));
}

Cell clear(const Call& call) {
  if (!call.takes(1) || !is(call[0], kGrowable)) return kDeclined;
  sequence_of(call[0]).size = 0;
  ++sequence_of(call[0]).version;
  return Cell::none();
}

Cell reverse(const Call& call) {
  if (!call.takes(1) || !is(call[0], kGrowable)) return kDeclined;
  std::ranges::reverse(sequence_of(call[0]).cells());
  ++sequence_of(call[0]).version;
  return Cell::none();
}

Cell copy(const Call& call) {
  if (!call.takes(1) || !is(call[0], kGrowable)) return kDeclined;
  const Sequence& source = sequence_of(call[0]);
  return call.machine.heap().sequence(call[0].tag, source.cells(), source.number);
}

Cell concatenate(const Call& call) {
  const bool lists = call[0].tag == Tag::kList && call[1].tag == Tag::kList;
  if (!lists && !(is(call[0], kTuples) && is(call[1], kTuples))) return kDeclined;
  const Cell result =
      call.machine.heap().sequence(lists ? Tag::kList : Tag::kTuple, sequence_of(call[0]).cells());
  extend_with(call.machine, result, call[1]);
  return result;
}

Cell repeat(const Call& call) {
  const size_t side = call[0].tag == Tag::kInt ? 1 : 0;
  const Cell source = call[side];
  const Cell times = call[1 - side];
  if (!is(source, Tag::kList | Tag::kTuple) || times.tag != Tag::kInt) return kDeclined;
  if (times.word > kMaxWorkPerRecord / std::max<int64_t>(sequence_of(source).size, 1)) give_up();
  const Cell result = call.machine.heap().sequence(source.tag);
  for (int64_t i = 0; i < times.word && sequence_of(source).size > 0; ++i) {
    extend_with(call.machine, result, source);
  }
  return result;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "builtins.list", make_list_or_tuple},
    {Op::kCallLibrary, "builtins.tuple", make_list_or_tuple},
    {Op::kCallLibrary, "collections.deque", make_deque},
    {Op::kCallMethod, "append", append},
    {Op::kCallMethod, "appendleft", append_left},
    {Op::kCallMethod, "extend", extend},
    {Op::kCallMethod, "insert", insert_at},
    {Op::kCallMethod, "pop", pop},
    {Op::kCallMethod, "popleft", pop_left},
    {Op::kCallMethod, "index", index_or_remove},
    {Op::kCallMethod, "remove", index_or_remove},
    {Op::kCallMethod, "count", count},
    {Op::kCallMethod, "clear", clear},
    {Op::kCallMethod, "reverse", reverse},
    {Op::kCallMethod, "copy", copy},
    {Op::kInPlace, "+", extend},
    {Op::kBinary, "+", concatenate},
    {Op::kBinary, "*", repeat},
};

}  // namespace

std::span<const BuiltinEntry> sequence_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
