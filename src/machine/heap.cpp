#include "machine/heap.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "machine/decimals.h"
#include "machine/text/bytes.h"
#include "program/set_order.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostBetweenCollections = size_t{512} << 20;
constexpr int64_t kLeastQueueCells = 32;
// A collection costs as much as is live, so a small heap may grow to three times that.
constexpr size_t kMostExtraAllowance = size_t{16} << 20;
// What a table without keys reads. Nothing writes them.
std::array<uint64_t, 2> no_slots;
std::array<Cell, 2> no_row;

}  // namespace

Heap::Heap(int64_t& alarm) : alarm_(alarm) {
  for (size_t code = 0; code < characters_.size(); ++code)
    characters_[code] = str(std::string(1, static_cast<char>(code))).word;
}

void Heap::keep_for_good() {
  atoms_.keep_for_good();
  blocks_.keep_for_good();
  allocated_ = 0;
  allowance_ = kLeastAllowance;
}

void Heap::book() {
  meter.note_allocation(unbooked_);
  allocated_ += std::exchange(unbooked_, 0);
  if (!collection_due()) return;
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

void Heap::intern_all(Tag tag, const char* text, const uint32_t* offsets,
                      std::span<const uint32_t> codes, int64_t* words) {
  atoms_.intern_all(tag, text, offsets, codes, words);
  charge(atoms_.take_added_bytes());
}

Cell Heap::atom(const Value& value) {
  const auto tag = static_cast<Tag>(value.kind());
  if (tag != Tag::kBuilt) return text(tag, value.text());
  const Cell cell = text(tag, encode(value));
  Atom& atom = atom_of(cell);
  if (atom.value == nullptr) atoms_.remember(atom, value);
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

Sequence& Heap::make_sequence(int64_t size, int64_t number, int64_t room) {
  const int64_t inline_room = room <= kMostInlineCells ? room : 1;
  const size_t bytes = sizeof(Sequence) + inline_room * sizeof(Cell);
  charge(bytes);
  Sequence& sequence = *sequence_at(blocks_.take(bytes), 0, number, inline_room);
  if (room > inline_room) move_items(sequence, room, 0);
  sequence.size = size;
  return sequence;
}

Cell Heap::sequence(Tag tag, std::span<const Cell> items, int64_t number) {
  const Cell cell = blank_sequence(tag, std::ssize(items), number);
  Cell* next = sequence_of(cell).items;
  for (const Cell& item : items)
    copy_cell(item, *next++);
  return cell;
}

void Heap::drop_rows(Table& table) {
  table.rows = no_row.data();
  table.slots = no_slots.data();
  table.shift = std::countl_zero(no_slots.size()) + 1;
  table.capacity = 0;
  table.has_buffer = false;
}

[[gnu::always_inline]] inline Table& Heap::blank_table(Tag tag, int64_t number, size_t rows) {
  const size_t bytes = sizeof(Table) + rows * 2 * sizeof(Cell);
  charge(bytes);
  Table& table = *new (blocks_.take(bytes)) Table;
  table.number = number;
  drop_rows(table);
  table.width = kSets.has(tag) ? 1 : 2;
  table.in_python_order = !kSets.has(tag);
  table.first_slots = kNewSetSlots;
  return table;
}

Cell Heap::table(Tag tag, int64_t number) {
  return cell_of(tag, blank_table(tag, number, 0));
}

Cell Heap::table_like(Tag tag, int64_t number, const Table& model) {
  const bool is_small = model.used <= kMostInlineCells / 2;
  Table& table = blank_table(tag, number, is_small ? model.used : 0);
  if (model.used == 0) return cell_of(tag, table);
  if (is_small) {
    table.rows = reinterpret_cast<Cell*>(&table + 1);
    table.slots = model.slots;
    table.shift = model.shift;
    table.capacity = model.used;
  } else {
    allocate(table, model.slot_count(), model.used);
    std::copy_n(model.slots, model.slot_count(), table.slots);
  }
  table.size = table.used = model.used;
  for (size_t place = 0; place < model.used; ++place) {
    table.rows[2 * place] = model.rows[2 * place];
    table.rows[2 * place + 1] = Cell::none();
  }
  return cell_of(tag, table);
}

void Heap::allocate(Table& table, size_t slots, size_t capacity) {
  if (slots > UINT32_MAX) give_up();
  const size_t bytes = slots * sizeof(uint64_t) + capacity * table.width * sizeof(Cell);
  charge(bytes);
  table.slots = reinterpret_cast<uint64_t*>(blocks_.take_buffer(bytes));
  table.rows = reinterpret_cast<Cell*>(table.slots + slots);
  table.shift = std::countl_zero(slots) + 1;
  table.capacity = capacity;
  table.has_buffer = true;
}

void Heap::give_back(const Table& old) {
  if (old.has_buffer) give_back(old.slots, old.buffer_bytes());
}

void Heap::give_back(void* buffer, size_t bytes) {
  blocks_.give_back(buffer, bytes);
  // A small one may lie unused until the next sweep.
  if (bytes > Blocks::kMostBytes && !collection_due()) allocated_ -= std::min(allocated_, bytes);
}

void Heap::move_items(Sequence& sequence, int64_t capacity, int64_t offset) {
  const int64_t old_capacity = sequence.capacity();
  Cell* old = nullptr;
  if (capacity > old_capacity) {
    charge(capacity * sizeof(Cell));
    old = std::exchange(sequence.storage,
                        reinterpret_cast<Cell*>(blocks_.take_buffer(capacity * sizeof(Cell))));
    sequence.limit = sequence.storage + capacity;
  }
  std::memmove(sequence.start() + offset, sequence.items, sequence.size * sizeof(Cell));
  sequence.items = sequence.start() + offset;
  if (old != nullptr) give_back(old, old_capacity * sizeof(Cell));
}

void Heap::reserve_back(Sequence& sequence, int64_t extra) {
  if (sequence.limit - sequence.items >= sequence.size + extra) return;
  // A queue creeps through its buffer. Given room, it seldom has to be moved back.
  const bool creeps = sequence.items != sequence.start();
  const int64_t least = creeps ? kLeastQueueCells : 4;
  const int64_t needed = std::max(2 * sequence.size + extra, least);
  move_items(sequence, needed > sequence.capacity() ? needed + needed / 2 : 0, 0);
}

void Heap::reserve_front(Sequence& sequence) {
  if (sequence.items != sequence.start()) return;
  const int64_t room = sequence.size + 8;
  move_items(sequence, sequence.size + 2 * room, room);
}

void Heap::mark(Tag tag, std::span<const int64_t> words) {
  root_bytes_ += words.size_bytes();
  for (const int64_t word : words) {
    if (word != 0 && is_object({tag, word})) Blocks::mark(&object_of({tag, word}));
  }
}

void Heap::reach(std::span<const Cell> cells) {
  for (const Cell cell : cells) {
    if (!is_object(cell)) continue;
    if (Blocks::mark(&object_of(cell)) && is(cell, kCompounds)) pending_.push_back(cell);
  }
}

void Heap::mark_parts(Cell compound) {
  if (is(compound, kSequences)) {
    Sequence& sequence = sequence_of(compound);
    if (sequence.storage != nullptr)
      Blocks::mark_buffer(sequence.storage, sequence.capacity() * sizeof(Cell));
    return reach(sequence.cells());
  }
  const Table& table = table_of(compound);
  if (table.has_buffer) Blocks::mark_buffer(table.slots, table.buffer_bytes());
  reach({&table.factory, 1});
  reach({table.row(table.first), table.row(table.used)});
}

void Heap::mark(std::span<const Cell> roots) {
  root_bytes_ += roots.size_bytes();
  reach(roots);
  // A few at a time, so that they wait for the cache together.
  std::array<Cell, 16> some;
  while (!pending_.empty()) {
    size_t count = 0;
    for (; count < some.size() && !pending_.empty(); pending_.pop_back()) {
      __builtin_prefetch(&object_of(some[count++] = pending_.back()) + 1);
    }
    for (const Cell compound : std::span(some).first(count)) {
      mark_parts(compound);
    }
  }
}

void Heap::sweep() {
  mark(Tag::kStr, characters_);
  size_t live = std::exchange(root_bytes_, 0) + atoms_.sweep();
  live += blocks_.sweep();
  allocated_ = 0;
  allowance_ = std::max(kLeastAllowance, live + std::min(live, kMostExtraAllowance));
}

}  // namespace chunkwise::codegen
