#include "runtime/leaders.h"

#include <algorithm>
#include <functional>

#include "base/probe.h"

namespace chunkwise {
namespace {

// Below this, no sum of totals and bounds overflows.
constexpr double kMostMagnitude = 0x1p60;
// A guess keeps the groups above (the last leader's total - kNoise) / kMargin. A count that is
// expected to be 18 falls to 1 in three stretches of ten million.
constexpr int64_t kNoise = 12;
constexpr int64_t kMargin = 6;
// Groups that are large everywhere make their first calls early in any stretch: most of them in
// this part of its groups.
constexpr size_t kEarlyPart = 8;

// Null unless every group has a small int for its total.
const std::vector<int64_t>* totals_of(const CallTable& table) {
  const bool is_totalled = table.size() > 0 && !table.operands.empty() &&
                           table.addend_rows.empty() && table.rough.empty() &&
                           table.magnitude < kMostMagnitude;
  return is_totalled ? table.operands[0].integers() : nullptr;
}

// `count` is at least 1, and at most their number.
int64_t least_of_greatest(std::span<const int64_t> totals, size_t count) {
  std::vector<int64_t> greatest(count);
  return *(std::ranges::partial_sort_copy(totals, greatest, std::greater()).out - 1);
}

// `keeps` is called on each row in turn.
template <class Keeps>
void keep_rows(CallTable& table, Keeps keeps) {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < table.size(); ++row) {
    if (keeps(row)) rows.push_back(row);
  }
  CallTable kept = pick(table, rows);
  kept.magnitude = table.magnitude;
  kept.has_bools = table.has_bools;
  kept.hidden = table.hidden;
  if (!table.hidden_of.empty()) kept.hidden_of = pick(table.hidden_of, rows);
  table = std::move(kept);
}

// Tells of each of `totals` in turn whether it leads them.
auto leader_test(const Leaders& leaders, std::span<const int64_t> totals) {
  const size_t count = std::min<size_t>(leaders.count, totals.size());
  const int64_t least = least_of_greatest(totals, count);
  const size_t above = std::ranges::count_if(totals, [&](int64_t total) { return total > least; });
  return [least, ties = leaders.keeps_ties ? SIZE_MAX : count - above](int64_t total) mutable {
    if (total != least || ties == 0) return total > least;
    --ties;
    return true;
  };
}

// Only the first and the last group can go on in a neighbour.
void drop_whole_groups(const Leaders& leaders, CallTable& table, std::span<const int64_t> totals) {
  CW_PROBE("whole groups were dropped");
  auto leads = leader_test(leaders, totals.subspan(1, totals.size() - 2));
  keep_rows(table,
            [&](size_t row) { return row == 0 || row + 1 == totals.size() || leads(totals[row]); });
}

// Whether the leaders, of which the last has `least`, seem large everywhere, and half of the groups
// are within `bound`.
bool stand_out(const Leaders& leaders, std::span<const int64_t> totals, int64_t least,
               int64_t bound) {
  const size_t early = std::ranges::count_if(totals.first(totals.size() / kEarlyPart + 1),
                                             [&](int64_t total) { return total >= least; });
  const size_t kept = std::ranges::count_if(totals, [&](int64_t total) { return total > bound; });
  return bound > 0 && 2 * early >= leaders.count && 2 * kept <= totals.size();
}

void drop_by_guess(const Leaders& leaders, CallTable& table, std::span<const int64_t> totals) {
  const int64_t least = least_of_greatest(totals, leaders.count);
  const int64_t bound = (least - kNoise) / kMargin;
  if (!stand_out(leaders, totals, least, bound)) return;
  CW_PROBE("small groups were hidden");
  table.hidden_of.resize(table.size());
  keep_rows(table, [&](size_t row) { return totals[row] > bound; });
  table.hidden += bound;
}

}  // namespace

void drop_stragglers(std::span<const SinkOptions> options, std::span<CallTable> calls) {
  for (size_t sink = 0; sink < calls.size(); ++sink) {
    const Leaders& leaders = options[sink].leaders;
    CallTable& table = calls[sink];
    const std::vector<int64_t>* totals = leaders.count == 0 ? nullptr : totals_of(table);
    if (totals == nullptr || table.size() < 3 || table.size() - 2 <= leaders.count) continue;
    if (leaders.by_leading_key) {
      drop_whole_groups(leaders, table, *totals);
    } else if (table.size() >= leaders.guess_from) {
      drop_by_guess(leaders, table, *totals);
    }
  }
}

bool are_flat(const Leaders& leaders, std::span<const int64_t> totals) {
  if (totals.size() <= leaders.count) return false;
  const int64_t least = least_of_greatest(totals, leaders.count);
  return !stand_out(leaders, totals, least, least / kMargin);
}

bool keep_leaders(const Leaders& leaders, CallTable& table) {
  const std::vector<int64_t>* totals = leaders.count == 0 ? nullptr : totals_of(table);
  if (totals == nullptr || totals->size() < leaders.count) return table.hidden == 0;
  if (table.hidden != 0) {
    const int64_t least = least_of_greatest(*totals, leaders.count);
    const auto stays_below = [&](int64_t total, uint64_t hidden) {
      return total + static_cast<__int128>(hidden) < least;
    };
    if (!stays_below(0, table.hidden)) return false;
    for (size_t row = 0; row < totals->size(); ++row) {
      const uint64_t hidden = table.hidden_of[row];
      if (hidden != 0 && !stays_below((*totals)[row], hidden)) return false;
    }
  }
  CW_PROBE("only the leaders were replayed");
  auto leads = leader_test(leaders, *totals);
  keep_rows(table, [&](size_t row) { return leads((*totals)[row]); });
  return true;
}

void add_hidden(CallTable& sum, const CallTable& table, std::span<const uint32_t> groups) {
  if (sum.hidden == 0 && table.hidden == 0) return;
  sum.hidden_of.resize(sum.size(), sum.hidden);
  if (table.hidden == 0) return;
  sum.hidden += table.hidden;
  for (uint64_t& hidden : sum.hidden_of) {
    hidden += table.hidden;
  }
  for (size_t row = 0; row < groups.size(); ++row) {
    sum.hidden_of[groups[row]] -= table.hidden - table.hidden_of[row];
  }
}

}  // namespace chunkwise
