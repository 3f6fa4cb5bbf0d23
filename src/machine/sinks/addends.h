// The addends of one kSum sink in a native engine: totalled where their order cannot matter, and
// otherwise listed.
#pragma once

#include <utility>
#include <vector>

#include "machine/machine.h"
#include "runtime/calls.h"

namespace chunkwise::codegen {

class Addends {
 public:
  Addends(Machine& machine, SinkState& state, Tags tags, bool ordered)
      : machine_(machine), state_(state), tags_(tags), ordered_(ordered) {}

  // For compiled code that has filled the state's buffers. Returns how many are listed now.
  int64_t make_room();
  // For addends that are not listed as words.
  void list(uint32_t group, Cell addend);
  // These are for addends that are words. `groups` is null if the sink has no keys.
  void add_all(const uint32_t* groups, std::span<const int64_t> words);
  void add_each(const uint32_t* groups, size_t count, int64_t word);
  // Moves listed ints into the totals.
  void settle() {
    if (state_.addend_count > 0 && totals_words()) {
      add_all(rows_.data(), {words_.data(), std::exchange(state_.addend_count, 0)});
    }
  }

  // None unless all are floats.
  FloatAddends floats() const;

  // Of the ints that have been settled.
  std::vector<int64_t> rough_totals() const;

  bool needs_order() const { return lists_words(tags_) && !totals_words(); }

  // `table` has its ticks.
  void fill(CallTable& table);
  void clear();
  void mark() const;

 private:
  bool totals_words() const { return lists_words(tags_) && tags_.within(kIntegers) && !ordered_; }
  Cell listed_at(size_t i) const {
    return lists_words(tags_) ? Cell{tags_.first(), words_[i]} : cells_[i];
  }
  void grow();
  int64_t* extend(const uint32_t* groups, size_t count);
  template <class WordAt>
  void add_to_totals(const uint32_t* groups, size_t count, double magnitude, WordAt word_at);
  void add_lanes_to(std::span<int64_t> totals) const;
  void fill_totals(CallTable& table);
  bool total_like_decimals(CallTable& table);
  bool total_cells(CallTable& table);
  ValueColumn listed() const;

  Machine& machine_;
  SinkState& state_;
  const Tags tags_;
  const bool ordered_;

  std::vector<int64_t> words_;
  std::vector<Cell> cells_;
  std::vector<uint32_t> rows_;

  std::vector<int64_t> totals_;
  std::vector<int64_t> lanes_;         // Further parts of the first groups' totals.
  std::vector<__int128> wide_totals_;  // In use once totals_ might overflow.
  double magnitude_ = 0;
};

}  // namespace chunkwise::codegen
