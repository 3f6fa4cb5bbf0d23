#include "machine/iterate.h"

#include "machine/set_layout.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

// A kIterator's number. Its items are its source, its position and more, as noted.
enum class Walk : uint8_t {
  kForward,    // The source's version.
  kBackward,   // Likewise.
  kKeys,       // Likewise.
  kValues,     // Likewise.
  kItems,      // Likewise.
  kMembers,    // Likewise, and then a tuple of them in order.
  kRange,      // The position is the next value.
  kText,       // The position counts bytes.
  kEnumerate,  // The source is an iterator.
  kZip,        // The source is a tuple of iterators.
  kPairwise,   // The source is an iterator. The previous item.
  kSlice,      // The source is an iterator. The start, and then the stop.
  kDone,
};

Cell make_walk(Machine& machine, Walk walk, Cell source, int64_t position = 0) {
  const Cell cells[] = {source, Cell::integer(position), Cell::integer(object_of(source).version)};
  return machine.heap().sequence(Tag::kIterator, cells, static_cast<int64_t>(walk));
}

Cell pair(Machine& machine, Cell first, Cell second) {
  const Cell cells[] = {first, second};
  return machine.heap().sequence(Tag::kTuple, cells);
}

Cell next_entry(Machine& machine, Walk walk, const Table& table, int64_t& position) {
  position = std::max<int64_t>(position, static_cast<int64_t>(table.first));
  while (position < table.used) {
    const Cell* const row = table.row(position++);
    if (!row->bound()) continue;
    if (walk == Walk::kItems) return pair(machine, row[0], row[1]);
    return row[walk == Walk::kKeys ? 0 : 1];
  }
  return {};
}

Cell next_in_range(const Sequence& range, int64_t& position) {
  const int64_t stop = range.items[1].word;
  const int64_t step = range.items[2].word;
  const int64_t value = position;
  if (step > 0 ? value >= stop : value <= stop) return {};
  if (__builtin_add_overflow(value, step, &position)) position = stop;
  return Cell::integer(value);
}

Cell next_character(Machine& machine, Cell source, int64_t& position) {
  const std::string_view text = atom_of(source).text;
  if (position >= std::ssize(text)) return {};
  const int64_t start = position++;
  if (source.tag == Tag::kBytes) return Cell::integer(static_cast<uint8_t>(text[start]));
  while (position < std::ssize(text) && (text[position] & 0xc0) == 0x80)
    ++position;
  return machine.heap().str(text.substr(start, position - start));
}

Cell next_zipped(Machine& machine, const Sequence& iterators) {
  const Cell tuple = machine.heap().sequence(Tag::kTuple);
  for (const Cell iterator : iterators.cells()) {
    const Cell item = next_item(machine, iterator);
    if (!item.bound()) return {};
    machine.heap().append(sequence_of(tuple), item);
  }
  return iterators.size == 0 ? Cell() : tuple;
}

Cell next_pair(Machine& machine, Cell source, Cell& previous) {
  if (!previous.bound()) previous = next_item(machine, source);
  const Cell item = previous.bound() ? next_item(machine, source) : previous;
  return item.bound() ? pair(machine, std::exchange(previous, item), item) : item;
}

Cell next_in_slice(Machine& machine, Cell source, int64_t& position, int64_t start, int64_t stop) {
  for (; position < start; ++position) {
    if (!next_item(machine, source).bound()) return {};
  }
  return position++ < stop ? next_item(machine, source) : Cell();
}

Cell advance(Machine& machine, Walk walk, Cell* state) {
  const Cell source = state[0];
  int64_t& position = state[1].word;
  switch (walk) {
    case Walk::kForward:
    case Walk::kBackward: {
      const Sequence& sequence = sequence_of(source);
      if (position < 0 || position >= sequence.size) return {};
      return sequence.items[walk == Walk::kForward ? position++ : position--];
    }
    case Walk::kKeys:
    case Walk::kValues:
    case Walk::kItems:
      return next_entry(machine, walk, table_of(source), position);
    case Walk::kMembers:
      return position < sequence_of(state[3]).size ? sequence_of(state[3]).items[position++]
                                                   : Cell();
    case Walk::kRange:
      return next_in_range(sequence_of(source), position);
    case Walk::kText:
      return next_character(machine, source, position);
    case Walk::kEnumerate: {
      const Cell item = next_item(machine, source);
      if (position == INT64_MAX) give_up();
      return item.bound() ? pair(machine, Cell::integer(position++), item) : item;
    }
    case Walk::kZip:
      return next_zipped(machine, sequence_of(source));
    case Walk::kPairwise:
      return next_pair(machine, source, state[2]);
    case Walk::kSlice:
      return next_in_slice(machine, source, position, state[2].word, state[3].word);
    case Walk::kDone:
      break;
  }
  return {};
}

}  // namespace

Cell iterate(Machine& machine, Cell iterable) {
  if (iterable.tag == Tag::kIterator) return iterable;
  if (is(iterable, kIndexables)) return make_walk(machine, Walk::kForward, iterable);
  if (is(iterable, Tag::kStr | Tag::kBytes)) return make_walk(machine, Walk::kText, iterable);
  if (is(iterable, kDicts)) return make_walk(machine, Walk::kKeys, iterable);
  if (is(iterable, kSets)) {
    if (!has_known_order(machine, iterable)) give_up();
    const Cell walk = make_walk(machine, Walk::kMembers, iterable);
    const Cell members = machine.heap().sequence(Tag::kTuple, members_in_order(machine, iterable));
    machine.heap().append(sequence_of(walk), members);
    return walk;
  }
  if (iterable.tag == Tag::kRange) {
    const auto bound = [&](int i) {
      return static_cast<double>(sequence_of(iterable).items[i].word);
    };
    if ((bound(1) - bound(0)) / bound(2) > kMaxWorkPerRecord) give_up();
    return make_walk(machine, Walk::kRange, iterable, sequence_of(iterable).items[0].word);
  }
  if (iterable.tag != Tag::kView) {
    raise(is(iterable, kImmediates) ? Failure::kTypeError : Failure::kGiveUp);
  }
  const Sequence& view = sequence_of(iterable);
  const auto walk = static_cast<Walk>(static_cast<int64_t>(Walk::kKeys) + view.number);
  return make_walk(machine, walk, view.items[0]);
}

Cell next_item(Machine& machine, Cell iterator) {
  Sequence& state = sequence_of(iterator);
  const auto walk = static_cast<Walk>(state.number);
  const Cell source = state.items[0];
  const bool guarded = is(source, kTables | Tag::kDeque) && walk != Walk::kDone;
  if (guarded && object_of(source).version != state.items[2].word) give_up();
  const Cell item = advance(machine, walk, state.items);
  // These two ask their sources again each time, which takes an item from a zip's longer side.
  const bool stays_ended = walk != Walk::kZip && walk != Walk::kEnumerate;
  if (!item.bound() && stays_ended) state.number = static_cast<int64_t>(Walk::kDone);
  return item;
}

Cell make_enumerate(Machine& machine, Cell iterable, int64_t start) {
  return make_walk(machine, Walk::kEnumerate, iterate(machine, iterable), start);
}

Cell make_zip(Machine& machine, std::span<const Cell> iterables) {
  const Cell iterators = machine.heap().sequence(Tag::kTuple, iterables);
  for (Cell& source : sequence_of(iterators).cells())
    source = iterate(machine, source);
  return make_walk(machine, Walk::kZip, iterators);
}

Cell make_pairwise(Machine& machine, Cell iterable) {
  const Cell cells[] = {iterate(machine, iterable), Cell::integer(0), Cell()};
  return machine.heap().sequence(Tag::kIterator, cells, static_cast<int64_t>(Walk::kPairwise));
}

Cell make_islice(Machine& machine, Cell iterable, int64_t start, int64_t stop) {
  const Cell cells[] = {iterate(machine, iterable), Cell::integer(0), Cell::integer(start),
                        Cell::integer(stop)};
  return machine.heap().sequence(Tag::kIterator, cells, static_cast<int64_t>(Walk::kSlice));
}

Cell make_reversed(Machine& machine, Cell sequence) {
  if (is(sequence, Tag::kRange | Tag::kStr)) {
    sequence = machine.heap().sequence(Tag::kTuple, items_of(machine, sequence));
  }
  if (!is(sequence, kIndexables)) give_up();
  return make_walk(machine, Walk::kBackward, sequence, sequence_of(sequence).size - 1);
}

std::span<const Cell> items_of(Machine& machine, Cell iterable, SetOrder set_order) {
  if (is(iterable, kIndexables)) return sequence_of(iterable).cells();
  Heap& heap = machine.heap();
  const bool is_view = iterable.tag == Tag::kView;
  if (is_view || is(iterable, kDicts) || (is(iterable, kSets) && set_order == SetOrder::kIgnored)) {
    const Table& table = table_of(is_view ? sequence_of(iterable).items[0] : iterable);
    const View view = is_view ? static_cast<View>(object_of(iterable).number) : View::kKeys;
    Sequence& items =
        sequence_of(heap.blank_sequence(Tag::kTuple, 0, 0, Heap::room_for(table.size)));
    for_each_entry(table, [&](Cell key, Cell value) {
      heap.append(items, view == View::kItems  ? pair(machine, key, value)
                         : view == View::kKeys ? key
                                               : value);
    });
    return items.cells();
  }
  Sequence& items = sequence_of(heap.sequence(Tag::kTuple));
  const Cell iterator = iterate(machine, iterable);
  for (Cell item; (item = next_item(machine, iterator)).bound();)
    heap.append(items, item);
  return items.cells();
}

}  // namespace chunkwise::codegen
