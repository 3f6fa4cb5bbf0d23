// Splitting large ranges and merging small ones.
#include <algorithm>
#include <cmath>

#include "balance/draft.h"
#include "cluster/layout_size.h"

namespace chunkwise::balance {

namespace {

constexpr double kMaxParts = 64;
constexpr double kMostReadingPerByte = 8;  // So no range gets very small, however much it is read.
// As shares of the size limit. The gap between them keeps a range from swinging back and forth.
constexpr double kSizeAfterSplit = 0.7;
constexpr double kSizeAfterMerge = 0.4;
// A table that is cut evenly into the ranges that it needs must not have half of them split at
// once.
constexpr double kSpreadLeeway = 1.5;
constexpr double kMergeForesight = 10;  // In multiples of merge_after.

// A table splits early until it has enough ranges to use every node.
double size_limit(const Draft& draft, const DraftTable& table) {
  const BalanceSettings& settings = draft.settings();
  const auto nodes = static_cast<double>(draft.layout().nodes().size());
  const auto most = static_cast<double>(settings.range_bytes);
  if (nodes <= kCopies) return most;
  const double share = table.bytes / (BalanceSettings::kRangesPerNode * nodes);
  return std::min(most, std::max(share, static_cast<double>(settings.spread_bytes)));
}

// Nearly all of the table's new records arrive at its end.
bool is_growing_tail(const DraftTable& table, const DraftRange& range) {
  return table.ranges.size() > 1 && &range == &table.ranges.back() &&
         range.condition->growth > 0.9 * table.growth;
}

// The lightest of the sets that share the fewest nodes with the old tail.
std::vector<Swap> move_tail(Draft& draft, const DraftTable& table, const DraftRange& tail) {
  DraftPool* pool = draft.pool_of(tail.holders);
  if (pool == nullptr || !pool->calm || !draft.is_free(tail)) return {};
  const Nodes& target = *std::ranges::min_element(draft.sets(*pool), {}, [&](const Nodes& set) {
    return std::pair(-static_cast<int>(without(set, tail.holders).size()), table.loads.sum(set));
  });
  return draft.swaps(tail, target);
}

void plan_split(Draft& draft, DraftTable& table, DraftRange& range, double limit) {
  const RangeCondition& condition = *range.condition;
  const auto stored = static_cast<double>(condition.bytes.value_or(0));
  // Parts of a range that is much read can go to different nodes, if it has more than its holders.
  const double reading = draft.usable().size() > kCopies ? range.reading : 0;
  const double bytes = stored + std::min(reading, stored * kMostReadingPerByte);
  const double most =
      std::min(kSpreadLeeway * limit, static_cast<double>(draft.settings().range_bytes));
  if (range.busy || condition.uncuttable || condition.whole.empty() || bytes <= most) return;
  const double parts = std::clamp(std::ceil(bytes / (kSizeAfterSplit * limit)), 2.0, kMaxParts);
  const Split split{condition.whole[range.range->id.value % condition.whole.size()],
                    static_cast<uint32_t>(parts)};
  if (is_growing_tail(table, range)) {
    Action action{.split = split, .swaps = move_tail(draft, table, range)};
    action.split->tail = true;
    if (!action.swaps.empty() && draft.add(table, range, std::move(action))) return;
  }
  draft.add(table, range, {.split = split});
}

// A range that has not been reported may be large, and merging it again would put off its split.
bool may_merge(Draft& draft, const DraftRange& range) {
  if (!range.condition->bytes) return false;
  const DraftPool* pool = draft.pool_of(range.holders);
  return range.condition->settled && draft.is_free(range) && pool != nullptr && pool->calm;
}

// The smaller of the two is brought to the other's holders first.
void plan_merge(Draft& draft, DraftTable& table, DraftRange& left, DraftRange& right,
                double limit) {
  // Ranges that are filling would only be split again.
  const double coming = (left.condition->growth + right.condition->growth) * kMergeForesight *
                        to_seconds(draft.settings().merge_after);
  if (left.weight + right.weight + coming > kSizeAfterMerge * limit) return;
  if (!may_merge(draft, left) || !may_merge(draft, right)) return;
  DraftRange& moving = left.weight < right.weight ? left : right;
  DraftRange& staying = &moving == &left ? right : left;
  Action action{.swaps = draft.swaps(moving, staying.holders),
                .merge_with = RangeVersion{staying.range->id, staying.range->version}};
  if (draft.add(table, moving, std::move(action))) staying.busy = true;
}

}  // namespace

void plan_splits_and_merges(Draft& draft) {
  const bool may_split = has_room_for_splits(draft.layout());
  for (DraftTable& table : draft.tables()) {
    // A table that was never written to may have been cut up for a load.
    if (!table.info->first_write) continue;
    const double limit = size_limit(draft, table);
    for (DraftRange& range : table.ranges) {
      if (may_split) plan_split(draft, table, range, limit);
    }
    if (table.info->draft) continue;  // A restore may have more loads for it.
    for (size_t index = 1; index < table.ranges.size(); ++index) {
      plan_merge(draft, table, table.ranges[index - 1], table.ranges[index], limit);
    }
  }
}

}  // namespace chunkwise::balance
