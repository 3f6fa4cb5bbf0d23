// Deals rows to hands as a word or two each (narrow_rows.h), so that all hands' latest rows stay in
// the cache. It guesses generous lanes from the first rows, and keeps them for as long as later
// ones fit. When a hand has a block of rows, those get the tight lanes that suit them alone. Not
// thread-safe.
#pragma once

#include "base/narrow_rows.h"

namespace chunkwise::packed {

class NarrowDealer {
 public:
  explicit NarrowDealer(size_t hands) : hands_(hands), fills_(hands) {}

  // It is given the lanes of some rows in turn.
  void begin(size_t rows);
  void add(const uint64_t* numbers, Meaning meaning = Meaning::kInt);
  bool fits() const { return fits_; }
  // For rows that did not fit, and will if they are given again.
  void plan_lanes();
  // For rows that fit.
  void deal(std::span<const uint32_t> hands);

  // Since it was last ended.
  size_t open_rows(size_t hand) const { return hands_[hand].rows + fills_[hand]; }
  // Returns its open rows, which are then all in its bytes.
  size_t end(size_t hand);
  // They may be added to, or taken, once it has been ended.
  Bytes& bytes_of(size_t hand) { return hands_[hand].bytes; }

 private:
  struct Guess {
    Lane lane;
    Unit unit = Unit::kMillions;  // It only gets finer.
    Range known;                  // In that unit, as is the next.
    Range latest;
    bool rises = false;  // Through the latest rows.
  };

  struct Hand {
    Bytes bytes;
    size_t rows = 0;
  };

  template <class Words>
  void scatter(Words words, std::span<const uint32_t> hands);
  void flush(size_t hand);

  std::vector<Guess> guesses_;  // By lane.
  uint32_t width_ = 0;          // Of a row, in bytes.
  size_t rows_ = 0;
  size_t next_lane_ = 0;
  bool fits_ = false;
  Planes planes_;
  Unset<uint64_t> counts_;

  std::vector<Hand> hands_;
  size_t slot_bytes_ = 0;
  Unset<char> slots_;            // By hand: its latest rows.
  std::vector<uint32_t> fills_;  // By hand: how many those are.
  NarrowWriter writer_;
};

}  // namespace chunkwise::packed
