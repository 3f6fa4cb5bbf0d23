#include "storage/stripe_walker.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/probe.h"

namespace chunkwise {
namespace {

// A layer with more than this for each block of its view has some in nearly every stripe.
constexpr uint64_t kSparseRecords = 4;

void lower_to(std::optional<std::string_view>& bound, std::optional<std::string_view> key) {
  if (key && (!bound || *key < *bound)) bound = key;
}

}  // namespace

StripeWalker::StripeWalker(const View& view, KeySet keys, std::span<const ColumnBounds> bounds)
    : view_(view), keys_(std::move(keys)), bounds_(bounds), remaining_(keys_.intervals()) {
  if (!remaining_.empty()) position_ = remaining_.front().begin.bytes;
  uint64_t blocks = 0;
  for (const Layer& layer : view.layers) {
    blocks += layer.segment->blocks().size();
  }
  places_.reserve(view.layers.size());
  for (const Layer& layer : view.layers) {
    if (layer.after >= view.snapshot || layer.segment->blocks().empty()) continue;
    places_.push_back({&layer, layer.segment->records() <= kSparseRecords * blocks});
  }
}

bool StripeWalker::next() {
  if (std::exchange(is_in_stripe_, false)) leave_stripe();
  for (; !remaining_.empty(); leave_stripe()) {
    find_stripe();
    stack_blocks();
    if (std::ranges::any_of(stacked_, &Place::may_match)) return is_in_stripe_ = true;
  }
  return false;
}

void StripeWalker::find_stripe() {
  stripe_end_.reset();
  for (Place& place : places_) {
    if (place.until && position_ >= *place.until) move(place);
    lower_to(stripe_end_, place.until);
  }
}

void StripeWalker::move(Place& place) {
  const KeyInterval& keys = place.layer->keys;
  place.inside = false;
  if (position_ < keys.begin.bytes) {
    place.until = keys.begin.bytes;
  } else if (keys.end && position_ >= keys.end->bytes) {
    place.until.reset();
    stripe_begin_ = std::max<std::string_view>(stripe_begin_, keys.end->bytes);
  } else {
    place.inside = true;
    open_block(place);
    place.until = place.block_end;
    if (keys.end) lower_to(place.until, keys.end->bytes);
    stripe_begin_ =
        std::max<std::string_view>({stripe_begin_, keys.begin.bytes, place.block_begin});
  }
}

void StripeWalker::open_block(Place& place) {
  const Layer& layer = *place.layer;
  const std::vector<Block>& blocks = layer.segment->blocks();
  const bool is_next = place.block_end == position_;
  const size_t number = is_next ? place.index.number() + 1 : layer.segment->find_block(position_);
  const Block& block = blocks[number];
  layer.segment->prefetch_next_blocks(number);
  for (const ColumnBounds& bounds : bounds_) {
    layer.segment->prefetch_next_column(number, bounds.column);
  }
  place.index.open(*layer.segment, number);
  place.block_begin = number > 0 ? block.first_key.bytes : std::string_view();
  place.block_end.reset();
  if (number + 1 < blocks.size()) place.block_end = blocks[number + 1].first_key.bytes;
  std::span<const Expiry> expiries = expiries_after(view_.expiries, layer.after);
  const auto may_match = [&](const Expiry& each) { return each.may_match(*layer.segment, number); };
  if (std::ranges::none_of(expiries, may_match)) expiries = {};
  place.block = {&place.index, std::min({view_.snapshot, layer.through, block.newest}), expiries,
                 static_cast<uint32_t>(&layer - view_.layers.data())};
  place.may_match = block.may_match(bounds_);
  place.row = 0;
  place.row_key = block.first_key.bytes;
}

void StripeWalker::stack_blocks() {
  stack_.clear();
  stacked_.clear();
  blocks_begin_ = {};
  blocks_end_.reset();
  for (Place& place : places_) {
    if (!place.inside) continue;
    const std::optional<Epoch> snapshot = snapshot_in_stripe(place);
    if (!snapshot) continue;
    stack_.push_back(place.block);
    stack_.back().snapshot = *snapshot;
    stacked_.push_back(&place);
    blocks_begin_ = std::max(blocks_begin_, place.block_begin);
    lower_to(blocks_end_, place.block_end);
  }
}

// A snapshot that shows the same of the block's rows in this stripe as the view's does, and that
// other views are likely to come to as well. None if it is known to show none.
std::optional<Epoch> StripeWalker::snapshot_in_stripe(Place& place) {
  const Epoch snapshot = place.block.snapshot;
  if (is_past_stripe(place)) return std::nullopt;
  const bool shows_all = snapshot >= place.index.block().newest;
  if (shows_all && !place.sparse && !stack_.empty()) return snapshot;
  if (!skip_to_stripe(place)) return std::nullopt;
  return shows_all ? snapshot : newest_in_stripe(place, snapshot);
}

bool StripeWalker::is_past_stripe(const Place& place) const {
  return place.row == place.index.size() || (stripe_end_ && place.row_key >= *stripe_end_);
}

// False if it has no row there.
bool StripeWalker::skip_to_stripe(Place& place) {
  BlockIndex& index = place.index;
  if (place.row < index.size() && place.row_key < stripe_begin_) {
    place.row = index.gallop(place.row + 1, index.size(), stripe_begin_);
    if (place.row < index.size()) index.read_key(place.row, place.row_key);
  }
  return !is_past_stripe(place);
}

std::optional<Epoch> StripeWalker::newest_in_stripe(Place& place, Epoch snapshot) {
  BlockIndex& index = place.index;
  const uint32_t end =
      stripe_end_ ? index.gallop(place.row, index.size(), *stripe_end_) : index.size();
  std::optional<Epoch> newest;
  for (uint32_t row = place.row; row < end; ++row) {
    const Epoch epoch = index.epoch(row);
    if (epoch <= snapshot) newest = std::max(newest.value_or(epoch), epoch);
  }
  return newest;
}

// The records of some keys follow from the newest write to them, and from the expiries. A later
// epoch than that write's will do too, so only the top layer's rows are looked at.
std::optional<uint64_t> StripeWalker::name_records() {
  const bool is_one_interval =
      remaining_.size() == 1 || (stripe_end_ && remaining_[1].begin.bytes >= *stripe_end_);
  if (stack_.size() < 2 || !view_.table || !is_one_interval ||
      !std::ranges::all_of(stacked_, &Place::may_match)) {
    return std::nullopt;
  }
  std::optional<Epoch> newest;
  for (size_t depth = stack_.size(); depth-- > 0;) {
    Place& place = *stacked_[depth];
    std::optional<Epoch> own = place.layer->bulk ? place.layer->through : stack_[depth].snapshot;
    if (!newest && depth > 0 && !place.layer->bulk) {
      own = skip_to_stripe(place) ? newest_in_stripe(place, *own) : std::nullopt;
    }
    newest = std::max(newest, own);
  }
  Bound end = stripe_end_;
  if (remaining_.front().end) lower_to(end, remaining_.front().end->bytes);
  const Epoch expiry = view_.expiries.empty() ? Epoch{} : view_.expiries.back().epoch;
  const std::array<uint64_t, 4> words = {newest.value_or(Epoch{}).value, expiry.value,
                                         checksum(position_), end ? checksum(*end) : 0};
  return checksum({reinterpret_cast<const char*>(words.data()), sizeof words});
}

std::span<const Run> StripeWalker::select_runs() {
  std::span<const Run> runs;
  const StackedBlock& bottom = stack_.front();
  if (stack_.size() == 1 && bottom.expiries.empty() && bottom.index->is_plain(bottom.snapshot)) {
    plain_run_ = {0, 0, bottom.index->size()};
    runs = {&plain_run_, 1};
  } else {
    splice_ = splice(stack_);
    runs = *splice_;
  }
  const bool all_match = std::ranges::all_of(stacked_, &Place::may_match);
  RunCursor cursor(stack_, runs);
  own_runs_.clear();
  for (const KeyInterval& interval : remaining_) {
    const auto begin = std::max<std::string_view>(position_, interval.begin.bytes);
    if (stripe_end_ && begin >= *stripe_end_) break;
    Bound end = stripe_end_;
    if (interval.end) lower_to(end, interval.end->bytes);
    // The splice already stops where the blocks do, so a whole stripe reads no key at all.
    if (begin <= blocks_begin_ && end == blocks_end_ && all_match) return runs;
    if (begin > blocks_begin_) cursor.advance(begin, nullptr);
    cursor.advance(end == blocks_end_ ? std::nullopt : end, &own_runs_);
  }
  // Versions that these blocks hide are already gone, so none can show through.
  if (!all_match) {
    CW_PROBE("storage.block_skipped_in_stack");
    std::erase_if(own_runs_, [&](const Run& run) { return !stacked_[run.depth]->may_match; });
  }
  return own_runs_;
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
