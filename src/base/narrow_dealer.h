// Writes narrow rows (narrow_rows.h) straight to their hands. It guesses the lanes from the first rows,
// and keeps them for as long as later ones fit. So a row is made in the first-level cache, and
// moved as a word or two. Not thread-safe.
#pragma once

#include "base/narrow_rows.h"

namespace chunkwise::packed {

class NarrowDealer {
 public:
  static constexpr size_t kMostOpenRows = (1 << 20) - 1;

  explicit NarrowDealer(size_t hands) : hands_(hands), fills_(hands) {}

  // It is given the lanes of some rows in turn.
  void begin(size_t rows);
  void add(const uint64_t* numbers, Meaning meaning = Meaning::kInt);
  bool fits() const { return fits_; }
  // For rows that did not fit, and will if they are given again. Every chunk must have ended.
  void plan_lanes();
  // For rows that fit.
  void deal(std::span<const uint32_t> hands);

  // Those of its latest chunk.
  size_t open_rows(size_t hand) const { return hands_[hand].rows + staged_rows(hand); }
  // Returns its open rows, which are then whole at the end of its bytes.
  size_t end_chunk(size_t hand);
  // They may be added to, or taken, between chunks.
  Bytes& bytes_of(size_t hand) { return hands_[hand].bytes; }

 private:
  struct Guess {
    Lane lane{.unit = Unit::kMillions};
    Range known;  // In the lane's unit, as is the next.
    Range latest;
    bool rises = false;    // Through the latest rows.
    bool misfits = false;  // Likewise.
    bool drifts = false;   // Its lane was planned for numbers that go on rising.
  };

  struct Hand {
    Bytes bytes;
    size_t head = 0;  // Where its latest chunk begins, if that has rows.
    size_t rows = 0;
  };

  size_t staged_rows(size_t hand) const { return width_ == 0 ? 0 : fills_[hand] / width_; }
  Range range_to_cover(Guess& guess) const;
  template <class Words>
  void scatter(Words words, std::span<const uint32_t> hands);
  void flush(size_t hand);

  std::vector<Guess> guesses_;  // By lane.
  Bytes lanes_;                 // Their description.
  uint32_t width_ = 0;          // Of a row, in bytes.
  size_t rows_with_lanes_ = 0;  // Since they were planned.
  size_t rows_ = 0;
  size_t next_lane_ = 0;
  bool fits_ = false;
  Planes planes_;
  Unset<uint64_t> counts_;

  std::vector<Hand> hands_;
  // Each hand's latest rows wait in a slot, so that its own memory is written in long strokes.
  size_t slot_bytes_ = 0;
  Unset<char> slots_;
  std::vector<uint32_t> fills_;  // By hand.
};

}  // namespace chunkwise::packed
