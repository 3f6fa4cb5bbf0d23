#include "codegen/machine/heap.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "codegen/machine/decimals.h"
#include "codegen/machine/text/bytes.h"
#include "program/set_order.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostBetweenCollections = size_t{512} << 20;
constexpr size_t kLargestSpareBuffer = 64;
// A collection costs as much as is live, so a small heap may grow to three times that.
constexpr size_t kMostExtraAllowance = size_t{16} << 20;
constexpr size_t kAhead = 8;

void prefetch_object(const Object* object) {
  constexpr size_t kLineBytes = 64;
  __builtin_prefetch(object);
  __builtin_prefetch(reinterpret_cast<const char*>(object) + kLineBytes);
}

void prefetch_items(Cell compound) {
  if (is(compound, kSequences)) return __builtin_prefetch(sequence_of(compound).items);
  __builtin_prefetch(table_of(compound).entries.data());
}

size_t footprint(const Sequence& sequence) {
  return sizeof sequence + sequence.capacity() * sizeof(Cell);
}

size_t footprint(const Table& table) {
  return sizeof table + table.entries.capacity() * sizeof(Table::Entry);
}

// As a number that is lower only if the text is.
int64_t first_bytes(const Atom& atom) {
  uint64_t bytes = 0;
  std::memcpy(&bytes, atom.text.data(), sizeof bytes);
  bytes &= (uint64_t{1} << 8 * std::min<size_t>(atom.text.size(), 7)) - 1;
  return static_cast<int64_t>(__builtin_bswap64(bytes) >> 8);
}

}  // namespace

Heap::Heap(int64_t& alarm) : alarm_(alarm) {
  for (size_t code = 0; code < characters_.size(); ++code)
    characters_[code] = str(std::string(1, static_cast<char>(code))).word;
  atoms_.keep_for_good();
}

template <class T>
T& Heap::Pool<T>::take() {
  if (used == objects.size()) objects.push_back(std::make_unique<T>());
  if (used + kAhead < objects.size()) prefetch_object(objects[used + kAhead].get());
  return *objects[used++];
}

template <class T>
template <class Recycle>
size_t Heap::Pool<T>::sweep(Recycle recycle) {
  size_t kept = permanent;
  size_t live = 0;
  for (size_t i = permanent; i < used; ++i) {
    if (i + kAhead < used) prefetch_object(objects[i + kAhead].get());
    if (std::exchange(objects[i]->marked, false)) {
      live += footprint(*objects[i]);
      std::swap(objects[kept++], objects[i]);
    } else {
      recycle(objects[i]);
    }
  }
  used = kept;
  return live;
}

template <class T>
void Heap::Pool<T>::keep_for_good() {
  for (; permanent < used; ++permanent) {
    objects[permanent]->marked = true;
  }
}

void Heap::keep_for_good() {
  sequences_.keep_for_good();
  tables_.keep_for_good();
  atoms_.keep_for_good();
  allocated_ = 0;
  allowance_ = kLeastAllowance;
}

void Heap::charge(size_t bytes) {
  meter.note_allocation(bytes);
  allocated_ += bytes;
  if (allocated_ <= allowance_) return;
  alarm_ = 0;
  if (allocated_ > allowance_ + kMostBetweenCollections) give_up();
}

Cell Heap::text(Tag tag, std::string_view text) {
  if (const Cell packed = tag == Tag::kDecimal ? pack_decimal(text) : Cell(); packed.bound())
    return packed;
  if (text.size() > AtomSet::kShortBytes) return intern(tag, text);
  std::array<char, AtomSet::kShortBytes> padded{};
  std::ranges::copy(text, padded.begin());
  return intern(tag, {padded.data(), text.size()});
}

Cell Heap::intern(Tag tag, std::string_view text) {
  const auto [atom, added] = atoms_.intern(tag, text);
  if (added) {
    atom.size = tag == Tag::kStr ? count_characters(atom.text) : std::ssize(text);
    atom.number = first_bytes(atom);
    charge(sizeof(Atom) + text.size());
  }
  return cell_of(tag, atom);
}

Cell Heap::atom(const Value& value) {
  const auto tag = static_cast<Tag>(value.kind());
  if (tag != Tag::kBuilt) return text(tag, value.text());
  const Cell cell = text(tag, encode(value));
  Atom& atom = atom_of(cell);
  if (atom.value == nullptr) atom.value = std::make_unique<Value>(value);
  atom.text = atom.value->text();
  return cell;
}

char* Heap::take_from_new_chunk(size_t bytes) {
  if (arena_.bytes() > 0) alarm_ = 0;
  if (allocated_ + arena_.bytes() + bytes > allowance_ + kMostBetweenCollections) give_up();
  arena_.add_chunk(bytes);
  return arena_.take(bytes);
}

Cell Heap::loose_str(std::string_view text) {
  char* copy = nullptr;
  const Cell cell = blank_str(text.size(), 0, copy);
  std::ranges::copy(text, copy);
  atom_of(cell).size = count_characters(text_of(cell));
  return cell;
}

Cell Heap::loose_view(Tag tag, std::string_view text) {
  const int64_t size = tag == Tag::kStr ? count_characters(text) : std::ssize(text);
  return {tag, loose_at(take_loose(sizeof(Atom)), text, size).word};
}

Cell Heap::part_of(const Atom& whole, std::string_view part) {
  if (part.size() == whole.text.size()) return cell_of(Tag::kStr, whole);
  if (part.size() == 1) return {Tag::kStr, characters_[part[0]]};
  const int64_t size = whole.is_ascii() ? std::ssize(part) : count_characters(part);
  return loose_at(take_loose(sizeof(Atom)), part, size);
}

Cell Heap::intern_loose(Cell cell) {
  if (cell.tag != Tag::kMatch) return intern(cell.tag, text_of(cell));
  Cell& subject = sequence_of(cell).items[0];
  subject = kept(subject);
  return cell;
}

Cell Heap::blank_sequence(Tag tag, int64_t size, int64_t number) {
  charge(sizeof(Sequence) + size * sizeof(Cell));
  Sequence& sequence = sequences_.take();
  sequence.size = 0;
  sequence.number = number;
  sequence.items = sequence.storage;
  if (sequence.capacity() < size) move_items(sequence, size, 0);
  sequence.size = size;
  return cell_of(tag, sequence);
}

Cell Heap::sequence(Tag tag, std::span<const Cell> items, int64_t number) {
  const Cell cell = blank_sequence(tag, std::ssize(items), number);
  Cell* next = sequence_of(cell).items;
  for (const Cell item : items)
    *next++ = item;
  return cell;
}

Cell Heap::table(Tag tag, int64_t number) {
  charge(sizeof(Table));
  Table& table = tables_.take();
  table.size = 0;
  table.number = number;
  table.entries.clear();
  table.slots.clear();
  table.first = 0;
  table.factory = Cell::none();
  table.sealed = nullptr;
  table.in_python_order = !kSets.has(tag);
  table.first_slots = kNewSetSlots;
  return cell_of(tag, table);
}

void Heap::move_items(Sequence& sequence, int64_t capacity, int64_t offset) {
  Cell* storage = sequence.storage;
  if (capacity > sequence.capacity()) {
    charge(capacity * sizeof(Cell));
    storage = new Cell[capacity];
    sequence.limit = storage + capacity;
  }
  if (sequence.size > 0)
    std::memmove(storage + offset, sequence.items, sequence.size * sizeof(Cell));
  if (storage != sequence.storage) delete[] std::exchange(sequence.storage, storage);
  sequence.items = storage + offset;
}

void Heap::reserve_back(Sequence& sequence, int64_t extra) {
  if (sequence.limit - sequence.items >= sequence.size + extra) return;
  // A queue creeps through its buffer. Given room, it seldom has to be moved back.
  const bool creeps = sequence.items != sequence.storage;
  const int64_t least = creeps ? kLargestSpareBuffer : 4;
  const int64_t needed = std::max(2 * sequence.size + extra, least);
  move_items(sequence, needed > sequence.capacity() ? needed + needed / 2 : 0, 0);
}

void Heap::reserve_front(Sequence& sequence) {
  if (sequence.items != sequence.storage) return;
  const int64_t room = sequence.size + 8;
  move_items(sequence, sequence.size + 2 * room, room);
}

void Heap::mark(Tag tag, std::span<const int64_t> words) {
  root_bytes_ += words.size_bytes();
  for (const int64_t word : words) {
    if (word != 0 && is_object({tag, word})) object_of({tag, word}).marked = true;
  }
}

void Heap::mark(std::span<const Cell> roots) {
  root_bytes_ += roots.size_bytes();
  // Objects wait their turn, so that each and then its items can be fetched ahead.
  std::deque<Cell>& pending = pending_;
  const auto visit = [&](Cell cell) {
    if (!is_object(cell)) return;
    if (is(cell, kCompounds)) {
      pending.push_back(cell);
    } else {
      object_of(cell).marked = true;
    }
  };
  std::ranges::for_each(roots, visit);
  for (; !pending.empty(); pending.pop_front()) {
    if (pending.size() > 2 * kAhead) {
      prefetch_object(&object_of(pending[2 * kAhead]));
      prefetch_items(pending[kAhead]);
    }
    const Cell cell = pending.front();
    if (std::exchange(object_of(cell).marked, true)) continue;
    if (is(cell, kSequences)) {
      std::ranges::for_each(sequence_of(cell).cells(), visit);
      continue;
    }
    visit(table_of(cell).factory);
    for (const Table::Entry& entry : table_of(cell).entries) {
      visit(entry.key);
      visit(entry.value);
    }
  }
}

void Heap::sweep() {
  size_t live = std::exchange(root_bytes_, 0) + atoms_.sweep();
  live += sequences_.sweep([](std::unique_ptr<Sequence>& spare) {
    if (spare->capacity() > 2 * int64_t{kLargestSpareBuffer}) spare = std::make_unique<Sequence>();
  });
  live += tables_.sweep([](std::unique_ptr<Table>& spare) {
    if (spare->entries.capacity() > kLargestSpareBuffer) spare = std::make_unique<Table>();
  });
  allocated_ = 0;
  allowance_ = std::max(kLeastAllowance, live + std::min(live, kMostExtraAllowance));
}

}  // namespace chunkwise::codegen
