#include "storage/stripe_walker.h"

#include <algorithm>

#include "base/probe.h"

namespace chunkwise {
namespace {

void lower_to(std::optional<std::string_view>& bound, std::string_view key) {
  if (!bound || key < *bound) bound = key;
}

}  // namespace

StripeWalker::StripeWalker(const View& view, KeySet keys, std::span<const ColumnBounds> bounds)
    : view_(view),
      keys_(std::move(keys)),
      bounds_(bounds),
      remaining_(keys_.intervals()),
      indexes_(view.layers.size()) {
  if (!remaining_.empty()) position_ = remaining_.front().begin.bytes;
}

bool StripeWalker::next() {
  wanted_runs_.clear();
  while (wanted_runs_.empty() && !remaining_.empty()) {
    stack_blocks(position_);
    if (std::ranges::find(may_match_, 1) != may_match_.end()) select_runs();
    leave_stripe();
  }
  return !wanted_runs_.empty();
}

void StripeWalker::stack_blocks(std::string_view key) {
  stack_.clear();
  may_match_.clear();
  blocks_begin_ = {};
  blocks_end_.reset();
  stripe_end_.reset();
  for (size_t i = 0; i < view_.layers.size(); ++i) {
    const Layer& layer = view_.layers[i];
    if (layer.after >= view_.snapshot || layer.segment->blocks().empty()) continue;
    if (key < layer.keys.begin.bytes) {
      lower_to(stripe_end_, layer.keys.begin.bytes);
    } else if (!layer.keys.end || key < layer.keys.end->bytes) {
      if (layer.keys.end) lower_to(stripe_end_, layer.keys.end->bytes);
      stack_block(layer, indexes_[i], key);
    }
  }
  if (blocks_end_) lower_to(stripe_end_, *blocks_end_);
}

void StripeWalker::stack_block(const Layer& layer, BlockIndex& index, std::string_view key) {
  const std::vector<Block>& blocks = layer.segment->blocks();
  const size_t number = layer.segment->find_block(key);
  const Block& block = blocks[number];
  if (number > 0) blocks_begin_ = std::max<std::string_view>(blocks_begin_, block.first_key.bytes);
  if (number + 1 < blocks.size()) lower_to(blocks_end_, blocks[number + 1].first_key.bytes);
  index.open(*layer.segment, number);
  std::span<const Expiry> expiries = expiries_after(view_.expiries, layer.after);
  const auto may_match = [&](const Expiry& each) { return each.may_match(*layer.segment, number); };
  if (std::ranges::none_of(expiries, may_match)) expiries = {};
  stack_.push_back({&index, std::min({view_.snapshot, layer.through, block.newest}), expiries});
  may_match_.push_back(block.may_match(bounds_) ? 1 : 0);
}

void StripeWalker::select_runs() {
  stack_.front().index->segment().splices().splice(stack_, live_runs_);
  RunCursor cursor(stack_, live_runs_);
  for (const KeyInterval& interval : remaining_) {
    const auto begin = std::max<std::string_view>(position_, interval.begin.bytes);
    if (stripe_end_ && begin >= *stripe_end_) break;
    Bound end = stripe_end_;
    if (interval.end) lower_to(end, interval.end->bytes);
    // The splice already stops where the blocks do, so a whole stripe reads no key at all.
    if (begin > blocks_begin_) cursor.advance(begin, nullptr);
    cursor.advance(end == blocks_end_ ? std::nullopt : end, &wanted_runs_);
  }
  // Versions that these blocks hide are already gone, so none can show through.
  if (std::ranges::find(may_match_, 0) != may_match_.end()) {
    CW_PROBE("storage.block_skipped_in_stack");
    std::erase_if(wanted_runs_, [&](const Run& run) { return may_match_[run.depth] == 0; });
  }
}

void StripeWalker::leave_stripe() {
  const auto is_passed = [&](const KeyInterval& interval) {
    return !stripe_end_ || (interval.end && interval.end->bytes <= *stripe_end_);
  };
  remaining_ = {std::ranges::find_if_not(remaining_, is_passed), remaining_.end()};
  if (remaining_.empty()) return;
  position_ = std::max<std::string_view>(stripe_end_.value(), remaining_.front().begin.bytes);
}

}  // namespace chunkwise
