// Makes the calls of sums and sets that the tally loop (emit/filter.h) has written down for a block
// of rows, many at a time. The body still runs, each at its turn, on the rows that the loop could
// not settle and on those with a new key, so groups and addends keep their order.
#pragma once

#include <vector>

#include "codegen/abi.h"
#include "codegen/machine/sinks/key_array.h"

namespace chunkwise::codegen {

class Tallies {
 public:
  explicit Tallies(Session& session);

  // Forgets all groups.
  void clear();

  // Whether to ask for the tally loop, given how many of the last block's rows the filter passed.
  bool wanted(size_t passed, size_t rows);
  // After the loop: finds the groups, and leaves in the frame's filter_bits the rows that the body
  // must run on. If those are many, they become all rows with a call, and it returns false.
  bool prepare(size_t rows);
  // Makes the calls of the rows before `row`, and skips those of the body's rows up to `next`.
  void advance(size_t row, size_t next);

  // How many calls the block has.
  size_t calls() const { return calls_; }

 private:
  // Its groups and addends are by call.
  struct Tally {
    const TallyPlan& plan;
    const RowBits& bits;
    KeyArray array;
    uint64_t dictionaries = 0;  // How often those of its coded words had changed.
    std::array<uint32_t, kBlockRows> groups;
    PickedWords addends;
    size_t done = 0;
  };

  void codes_to_atoms(const TallyPlan& plan, size_t begin, size_t end);
  void look_up(Tally& tally, std::span<uint32_t> groups);
  void find_groups(Tally& tally, size_t count);
  void make_calls(Tally& tally, size_t end);
  void leave_all_to_body();

  Session& session_;
  const RowPicker& picker_ = RowPicker::best();
  std::vector<Tally> tallies_;
  std::vector<RowBits> bits_;
  std::vector<RowWords> words_;
  std::vector<PickedWords> keys_;
  std::vector<uint16_t> missing_;
  bool keeps_order_ = true;
  size_t calls_ = 0;
  int failures_ = 0;  // Blocks in a row that were left to the body.
  int blocks_to_skip_ = 0;
};

}  // namespace chunkwise::codegen
