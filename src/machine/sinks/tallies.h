// Deals with the calls that the tally loop (emit/filter.h) has written down for a block of rows,
// many at a time. It makes those of sums, and drops those that can change nothing: a key that a set
// has, a value that is not its group's best, among its first few or its last.
//
// The body still runs in full, in order, on every row with any other call or effect, with a new key
// or in doubt. So groups and addends keep their order.
#pragma once

#include <vector>

#include "machine/abi.h"
#include "machine/sinks/key_array.h"

namespace chunkwise::codegen {

class Tallies {
 public:
  explicit Tallies(Session& session);

  // Forgets all groups.
  void clear();

  // Asked once for each block: false for a while after the body has had to take most rows.
  bool is_worth_trying();
  // After the loop: leaves in the frame's filter_bits the rows that the body must run on, and makes
  // the other rows' calls. True if some must wait for their turn, as a float sum's do.
  bool prepare(size_t rows);
  // Makes those of the rows before `row`.
  void advance(size_t row);

  // How many calls the block has.
  size_t calls() const { return calls_; }
  size_t rows_with_effects() const { return rows_with_effects_; }

 private:
  // Its groups and addends are by call.
  struct Tally {
    const TallyPlan& plan;
    RowBits& bits;
    KeyArray array;
    Strategy strategy = Strategy::kSum;
    uint32_t width = 0;         // Of a group's state.
    uint64_t dictionaries = 0;  // How often those of its coded words had changed.
    size_t count = 0;
    bool has_one_group = false;  // Then only the first of `groups` is set.
    std::array<uint32_t, kBlockRows> groups;
    PickedWords addends;
  };

  // The tallies of one sum whose addends must stay in order.
  struct Queue {
    SinkIndex sink = 0;
    std::vector<Tally*> tallies;
    std::vector<uint32_t> groups;  // With several tallies, their calls by row.
    std::vector<int64_t> addends;
    size_t done = 0;
  };

  void codes_to_atoms(const TallyPlan& plan, size_t begin, size_t end);
  void look_up(Tally& tally, std::span<uint32_t> groups);
  // These two list in `for_body_` the calls that the body must make.
  void find_groups(Tally& tally);
  void screen(Tally& tally);
  // Whether it has given the body any more rows.
  bool sort_calls(Tally& tally);
  void spread_out(Tally& tally);
  void add_at_once(Tally& tally);
  void interleave(Queue& queue);
  void leave_all_to_body();

  Session& session_;
  const RowPicker& picker_ = RowPicker::best();
  std::vector<RowBits> bits_;
  std::vector<Tally> tallies_;
  std::vector<Queue> queues_;
  std::vector<RowWords> words_;
  std::vector<PickedWords> keys_;
  std::vector<uint16_t> for_body_;
  std::vector<uint64_t> seen_;  // By group: the last `look_` that met it.
  uint64_t look_ = 0;
  size_t calls_ = 0;
  size_t rows_with_effects_ = 0;
  int failures_ = 0;  // Blocks in a row that were left to the body.
  int blocks_to_skip_ = 0;
};

}  // namespace chunkwise::codegen
