// Scattering ranges that one job needs all of: those of one value of the leading key, such as a hot
// account, and those that are much read. Evening out sizes would leave them on a few nodes, which
// would do all that job's work. A move is made only if it evens out how much of them the nodes
// have, so moving comes to an end.
#include <span>

#include "balance/draft.h"
#include "base/probe.h"

namespace chunkwise::balance {

namespace {

// Keys that fill more of a table than one part in this many are on most of its nodes anyway, and
// the rest of it could not even out what they leave.
constexpr size_t kLargestShare = 4;

// The value of the leading key that has all of the range, if one does.
std::optional<std::string_view> only_key(const Schema& schema, const Range& range) {
  const KeyInterval& keys = range.keys;
  if (!keys.end || !may_straddle(schema, *keys.end)) return std::nullopt;
  const std::string_view key = leading_prefix(schema, keys.end->bytes);
  return keys.begin.bytes.starts_with(key) ? std::optional(key) : std::nullopt;
}

// The set with the least of those ranges, in the pool with the least, and then the lightest.
const Nodes* emptiest_set(Draft& draft, const DraftTable& table, const Loads& counts) {
  const Nodes* best = nullptr;
  std::tuple<double, double, double> least;
  for (DraftPool& pool : draft.pools()) {
    if (!pool.calm) continue;
    const double in_pool = counts.mean(pool.nodes);
    for (const Nodes& set : draft.sets(pool)) {
      const std::tuple cost(counts.sum(set), in_pool, table.loads.sum(set));
      if (best != nullptr && cost >= least) continue;
      best = &set;
      least = cost;
    }
  }
  return best;
}

// Each range comes with its share of the work, and moves only if that leaves it over `margin` less
// of the others' on its nodes.
void scatter(Draft& draft, DraftTable& table,
             const std::vector<std::pair<DraftRange*, double>>& ranges, double margin) {
  Loads counts;
  for (const auto& [range, share] : ranges) {
    counts.add(range->holders, share);
  }
  for (const auto& [range, share] : ranges) {
    if (std::exchange(range->scattered, true) || draft.is_full() || !draft.is_free(*range) ||
        range->weight < draft.settings().least_gap()) {
      continue;
    }
    counts.add(range->holders, -share);
    const double sharing = counts.sum(range->holders);
    const Nodes* target = sharing > margin ? emptiest_set(draft, table, counts) : nullptr;
    if (target != nullptr && counts.sum(*target) + margin < sharing &&
        draft.move(table, *range, *target)) {
      CW_PROBE("balance.scattered");
    }
    counts.add(range->holders, share);
  }
}

}  // namespace

void plan_large_keys(Draft& draft, DraftTable& table) {
  const Schema& schema = table.info->schema;
  if (schema.key.size() < 2) return;
  std::vector<std::span<DraftRange>> runs;
  size_t in_runs = 0;
  for (auto begin = table.ranges.begin(); begin != table.ranges.end();) {
    const std::optional<std::string_view> key = only_key(schema, *begin->range);
    const auto end = std::find_if(begin + 1, table.ranges.end(), [&](const DraftRange& range) {
      return !key || only_key(schema, *range.range) != key;
    });
    if (end - begin > 1) in_runs += runs.emplace_back(begin, end).size();
    begin = end;
  }
  if (in_runs * kLargestShare > table.ranges.size()) return;
  for (const std::span<DraftRange> run : runs) {
    std::vector<std::pair<DraftRange*, double>> ranges;
    for (DraftRange& range : run) {
      ranges.emplace_back(&range, 1);
    }
    // One node in common with another range is not worth three copies.
    scatter(draft, table, ranges, /*margin=*/1);
  }
}

void plan_much_read(Draft& draft, DraftTable& table) {
  std::vector<std::pair<DraftRange*, double>> ranges;
  double reading = 0;
  for (DraftRange& range : table.ranges) {
    if (range.reading <= range.weight / 2) continue;
    ranges.emplace_back(&range, range.reading);
    reading += range.reading;
  }
  if (ranges.size() < 2) return;
  scatter(draft, table, ranges, /*margin=*/reading / static_cast<double>(2 * ranges.size()));
}

}  // namespace chunkwise::balance
