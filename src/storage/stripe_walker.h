// Walks a view's keys one stripe at a time. A stripe is a key interval in which each layer has at
// most one block. It finds which rows of those blocks to read, and decodes none. Not thread-safe.
#pragma once

#include "storage/splice.h"
#include "storage/view.h"

namespace chunkwise {

class StripeWalker {
 public:
  // `view` and `bounds` must outlive it.
  StripeWalker(const View& view, KeySet keys, std::span<const ColumnBounds> bounds);

  // Moves to the next stripe that has records to read; false at the end. Throws kCorrupt.
  bool next();

  BlockStack stack() const { return stack_; }
  // The live records of the wanted keys, in key order, less those of blocks outside the bounds.
  std::span<const Run> runs() const { return wanted_runs_; }

 private:
  using Bound = std::optional<std::string_view>;

  void stack_blocks(std::string_view key);
  void stack_block(const Layer& layer, BlockIndex& index, std::string_view key);
  void select_runs();
  void leave_stripe();

  const View& view_;
  KeySet keys_;
  std::span<const ColumnBounds> bounds_;

  std::span<const KeyInterval> remaining_;
  std::string_view position_;  // Inside the first remaining interval.

  std::vector<BlockIndex> indexes_;  // By layer.
  std::vector<StackedBlock> stack_;
  std::vector<uint8_t> may_match_;  // By depth.
  std::string_view blocks_begin_;   // Where the last of the stripe's blocks begins.
  Bound blocks_end_;                // Where the first of them ends.
  Bound stripe_end_;
  std::vector<Run> live_runs_;
  std::vector<Run> wanted_runs_;
};

}  // namespace chunkwise
