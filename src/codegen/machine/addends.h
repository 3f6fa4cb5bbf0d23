// The addends of one kSum sink in a native engine: totalled where their order cannot matter, and
// otherwise listed.
#pragma once

#include <vector>

#include "codegen/machine/machine.h"
#include "runtime/calls.h"

namespace chunkwise::codegen {

class Addends {
 public:
  Addends(Machine& machine, SinkState& state, Tags tags, bool ordered)
      : machine_(machine), state_(state), tags_(tags), ordered_(ordered) {}

  // Makes room in the state's buffers.
  void grow();
  // For addends that are not listed as words.
  void list(uint32_t group, Cell addend);
  // Moves listed ints into the totals.
  void settle() {
    if (state_.addend_count > 0 && totals_words()) add_up_words();
  }

  // None unless all are floats.
  FloatAddends floats() const;

  // `table` has its ticks.
  void fill(CallTable& table);
  void clear();
  void mark() const { machine_.heap().mark(cells_); }

 private:
  bool totals_words() const { return lists_words(tags_) && tags_ != Tag::kFloat && !ordered_; }
  void add_up_words();
  void fill_totals(CallTable& table);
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
  std::vector<__int128> wide_totals_;  // In use once totals_ might overflow.
  double magnitude_ = 0;
};

}  // namespace chunkwise::codegen
