// The objects that cells point to. Compiled code reads an Object's and a Sequence's fields itself.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "machine/cell.h"

namespace chunkwise::codegen {

// Thrown inside the machine; compiled code gets it as a kFailed cell.
struct Raised {
  Failure failure;
};

[[noreturn]] inline void raise(Failure failure) {
  throw Raised{failure};
}
[[noreturn]] inline void give_up() {
  raise(Failure::kGiveUp);
}

struct Object {
  int64_t size = 0;     // What len() gives.
  int64_t number = 0;   // A class, function, maxlen, kind of view or iterator, or first bytes.
  int64_t version = 0;  // Counts the changes that CPython forbids during iteration.
};

// This many bytes after an atom's text may be read, so that vectors need not stop short of its end.
inline constexpr size_t kTextPadding = 64;

// An immutable value that is not a number. Atoms are interned, so that equal strs have one address.
// The exception is a *loose* str or bytes, which lasts only until the kernel returns. It is made
// only for code that will read its text and do nothing else with it.
struct Atom : Object {
  const Value* value = nullptr;  // Null until one is needed, except for a kBuilt.
  std::string_view text;
  bool is_loose = false;
  uint8_t tag = 0;
  uint32_t length = 0;  // Of what identifies an interned one: the text, or a kBuilt's encoding.

  bool is_ascii() const { return size == std::ssize(text); }
};

// Cells in a row. There may be spare room on both sides.
struct Sequence : Object {
  Cell* items = nullptr;
  Cell* limit = nullptr;
  Cell* storage = nullptr;  // A buffer, or null while the cells follow the sequence in its block.

  std::span<Cell> cells() const { return {items, static_cast<size_t>(size)}; }
  Cell* start() { return storage != nullptr ? storage : reinterpret_cast<Cell*>(this + 1); }
  int64_t capacity() { return limit - start(); }
};

// The number of a tuple that isocalendar() made. It is of a subclass, so it cannot become a Value.
inline constexpr int64_t kIsoCalendarDate = 1;

// The encoded values of a dict, each decoded when it is first looked up. Until then its cell is a
// kFailed one, which no code takes for a value, and its word is an offset.
class SealedValues {
 public:
  virtual ~SealedValues() = default;
  // Leaves the cell as it is if it cannot.
  virtual void open(Cell& value) noexcept = 0;
};

// A dict, a set or an object's attributes, as rows in the order of insertion. A row is a key,
// which is unbound once deleted, and then a value unless it is a set's.
struct Table : Object {
  Cell* rows = nullptr;  // If there are none, it still leads to an unbound key.
  // Open addressing, at most half full. A slot is zero, or the top half of a key's hash above its
  // row's place plus one.
  uint64_t* slots = nullptr;
  uint32_t used = 0;  // Rows, deleted ones too.
  uint32_t capacity = 0;
  uint32_t first = 0;  // No live row comes before this one.
  uint8_t shift = 63;  // A hash shifted right by this is its first slot.
  uint8_t width = 2;   // Cells in a row.
  // The slots and the rows are one buffer. Otherwise the rows follow the table in its block, and
  // the slots are those of another with the same keys.
  bool has_buffer = false;
  bool in_python_order = true;  // False for a set that CPython might iterate differently.

  // Of such a set: the size of CPython's table before the first entry came (set_layout.h), or:
  static constexpr uint64_t kUnknownLayout = 0;
  static constexpr uint64_t kOnlyListed = 1;  // Its entries are in CPython's order until one comes.
  uint64_t first_slots = kUnknownLayout;
  Cell factory = Cell::none();  // A defaultdict's.
  SealedValues* sealed = nullptr;

  Cell* row(size_t place) const { return rows + place * width; }
  size_t slot_count() const { return (UINT64_MAX >> shift) + 1; }
  size_t buffer_bytes() const {
    return slot_count() * sizeof *slots + size_t{capacity} * width * sizeof(Cell);
  }
};

// NOLINTBEGIN(performance-no-int-to-ptr): a cell's word is an address.
inline Object& object_of(Cell cell) {
  return *reinterpret_cast<Object*>(cell.word);
}
inline Atom& atom_of(Cell cell) {
  return *reinterpret_cast<Atom*>(cell.word);
}
inline Sequence& sequence_of(Cell cell) {
  return *reinterpret_cast<Sequence*>(cell.word);
}
inline Table& table_of(Cell cell) {
  return *reinterpret_cast<Table*>(cell.word);
}
// NOLINTEND(performance-no-int-to-ptr)

inline Cell cell_of(Tag tag, const Object& object) {
  return {tag, reinterpret_cast<int64_t>(&object)};
}

inline bool is(Cell cell, Tags tags) {
  return tags.has(cell.tag);
}

// Whether its word is an address. A Decimal's may not be, and a lead's is not.
inline bool is_object(Cell cell) {
  return cell.tag < Tag::kFailed && is(cell, kAtoms | kCompounds) && cell.word % 2 == 0;
}

inline std::string_view text_of(Cell cell) {
  return atom_of(cell).text;
}

inline bool is_loose(Cell cell) {
  if (cell.tag == Tag::kStr || cell.tag == Tag::kBytes) return atom_of(cell).is_loose;
  return cell.tag == Tag::kMatch && is_object(cell) && is_loose(sequence_of(cell).items[0]);
}

}  // namespace chunkwise::codegen
