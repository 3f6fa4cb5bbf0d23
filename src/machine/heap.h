// Owns one engine's objects. They never move. Between records, whatever the roots do not reach is
// swept and kept for reuse, so memory stays bounded over any number of records. One thread.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "machine/atoms.h"
#include "machine/meter.h"

namespace chunkwise::codegen {

class Heap {
 public:
  // `alarm` is set to zero when a collection is due.
  explicit Heap(int64_t& alarm);

  // These give up once one record has allocated more than it may.
  Cell text(Tag tag, std::string_view text);
  Cell str(std::string_view text) { return this->text(Tag::kStr, text); }
  // Quicker, for text that is padded as an atom's is.
  Cell padded_str(std::string_view text) { return intern(Tag::kStr, text); }
  const AtomSet& atoms() const { return atoms_; }
  void intern_all(Tag tag, const char* text, const uint32_t* offsets,
                  std::span<const uint32_t> codes, int64_t* words);
  Cell atom(const Value& value);
  Cell sequence(Tag tag, std::span<const Cell> items = {}, int64_t number = 0);
  // Its items must be set before anything reads it.
  Cell blank_sequence(Tag tag, int64_t size, int64_t number) {
    return blank_sequence(tag, size, number, room_for(size));
  }
  Cell blank_sequence(Tag tag, int64_t size, int64_t number, int64_t room) {
    const Sequence* const sequence = ready_sequence(size, number, room);
    return cell_of(tag, sequence != nullptr ? *sequence : make_sequence(size, number, room));
  }
  // The same with no call, or else null.
  [[gnu::always_inline]] Sequence* ready_sequence(int64_t size, int64_t number, int64_t room) {
    const size_t bytes = sizeof(Sequence) + room * sizeof(Cell);
    if (room > kMostReadyCells || unbooked_ + bytes >= kBookedBytes || !blocks_.has_ready(bytes))
      return nullptr;
    unbooked_ += bytes;
    return sequence_at(blocks_.take_ready(bytes), size, number, room);
  }
  // An empty sequence is about to grow.
  static constexpr int64_t room_for(int64_t size) { return size > 0 ? size : 3; }
  Cell table(Tag tag, int64_t number = 0);
  // With None at the keys of `model`, which must outlast it unchanged.
  Cell table_like(Tag tag, int64_t number, const Table& model);
  // Gives it a new buffer, of which nothing is set. The old one must be given back, through a copy.
  void allocate(Table& table, size_t slots, size_t capacity);
  void give_back(const Table& old);
  // Leaves it with no room, as a new one is.
  static void drop_rows(Table& table);
  void charge(size_t bytes) {
    unbooked_ += bytes;
    if (unbooked_ >= kBookedBytes) book();
  }
  Meter meter;

  // Loose strs (see Atom). A blank one's text and size are for the caller to write.
  Cell loose_str(std::string_view text);
  // The text is padded, and lasts as long.
  Cell loose_view(Tag tag, std::string_view text);
  Cell blank_str(size_t bytes, int64_t size, char*& text) {
    char* const place = take_loose(sizeof(Atom) + bytes);
    text = place + sizeof(Atom);
    return loose_at(place, {text, bytes}, size);
  }
  // It shares the text of the atom that it lies in.
  Cell part_of(const Atom& whole, std::string_view part);
  // The same value, with no loose str in it.
  Cell kept(Cell cell) { return is_loose(cell) ? intern_loose(cell) : cell; }
  // What `make` gives, with no loose str in it if `keeps`. Nor is a long one left loose: a record
  // may make it again and again, and only interning would find that.
  template <class Make>
  [[gnu::always_inline]] Cell with_scratch(bool keeps, Make make) {
    const Arena::Mark mark = arena_.mark();
    Cell result = make();
    if (keeps || arena_.bytes() > mark.bytes + Arena::kChunkBytes) {
      result = kept(result);
      arena_.rewind(mark);
    }
    return result;
  }
  // Only between kernels.
  void drop_loose() { arena_.clear(); }
  const int64_t* characters() const { return characters_.data(); }

  // Makes room for `extra` more items at one end.
  void reserve_back(Sequence& sequence, int64_t extra);
  void reserve_front(Sequence& sequence);
  void append(Sequence& sequence, Cell item) {
    if (sequence.items + sequence.size == sequence.limit) reserve_back(sequence, 1);
    sequence.items[sequence.size++] = item;
  }

  // Makes all the objects so far permanent, so that no collection looks at them. None may change.
  void keep_for_good();

  // Puts the next collection off until this much has been allocated.
  void allow(size_t bytes) { allowance_ = bytes; }
  bool collection_due() const { return allocated_ > allowance_; }
  void mark(std::span<const Cell> roots);
  // The words of atoms with one tag, or zeros.
  void mark(Tag tag, std::span<const int64_t> words);
  // Frees what mark() has not reached since the last sweep.
  void sweep();

 private:
  void book();
  Sequence& make_sequence(int64_t size, int64_t number, int64_t room);
  static Sequence* sequence_at(char* block, int64_t size, int64_t number, int64_t room) {
    Cell* const items = reinterpret_cast<Cell*>(block + sizeof(Sequence));
    return new (block) Sequence{{size, number}, items, items + room};
  }
  void give_back(void* buffer, size_t bytes);
  Table& blank_table(Tag tag, int64_t number, size_t rows);
  void mark_parts(Cell compound);
  void reach(std::span<const Cell> cells);

  char* take_loose(size_t bytes) {
    char* const place = arena_.take(bytes);
    return place != nullptr ? place : take_from_new_chunk(bytes);
  }
  char* take_from_new_chunk(size_t bytes);
  static Cell loose_at(char* place, std::string_view text, int64_t size) {
    Atom& atom = *new (place) Atom;
    atom.size = size;
    atom.is_loose = true;
    atom.text = text;
    return cell_of(Tag::kStr, atom);
  }
  Cell intern_loose(Cell cell);
  Cell intern(Tag tag, std::string_view text) {
    const Atom& atom = atoms_.intern(tag, text);
    if (const size_t added = atoms_.take_added_bytes()) charge(added);
    return cell_of(tag, atom);
  }
  void move_items(Sequence& sequence, int64_t capacity, int64_t offset);

  static constexpr int64_t kMostInlineCells = 64;
  static constexpr int64_t kMostReadyCells = 13;
  // Allocations are counted this many bytes at a time, against the line that makes the last.
  static constexpr size_t kBookedBytes = 4099;
  // Objects are reused while they are still in the second-level cache.
  static constexpr size_t kLeastAllowance = size_t{256} << 10;

  int64_t& alarm_;
  size_t unbooked_ = 0;
  size_t allocated_ = 0;             // Bytes since the last sweep.
  size_t root_bytes_ = 0;            // Likewise. Marking them takes time too.
  size_t allowance_ = SIZE_MAX / 2;  // There is no limit on what is kept for good.
  Blocks blocks_;
  AtomSet atoms_{blocks_};
  std::vector<Cell> pending_;  // Marked, but not yet looked into.
  Arena arena_;
  std::array<int64_t, 128> characters_{};
};

}  // namespace chunkwise::codegen
