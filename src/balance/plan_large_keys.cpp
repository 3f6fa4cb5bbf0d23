// Scattering the ranges of one value of the leading key, such as a hot account. As neighbours they
// would share a few nodes of one pool, and those would do all the work of a job on that key. A move
// is made only if it evens out how many of them the nodes have, so moving comes to an end.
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

// The set with the fewest of the key's ranges, in the pool with the fewest, and then the lightest.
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

void scatter(Draft& draft, DraftTable& table, std::span<DraftRange> ranges) {
  Loads counts;
  for (DraftRange& range : ranges) {
    range.scattered = true;
    counts.add(range.holders, 1);
  }
  for (DraftRange& range : ranges) {
    if (draft.is_full()) return;
    if (!draft.is_free(range) || range.weight < draft.settings().least_gap()) continue;
    counts.add(range.holders, -1);
    const double sharing = counts.sum(range.holders);
    // One node in common with another range is not worth three copies.
    const Nodes* target = sharing > 1 ? emptiest_set(draft, table, counts) : nullptr;
    if (target != nullptr && counts.sum(*target) + 1 < sharing &&
        draft.move(table, range, *target)) {
      CW_PROBE("balance.large_key_scattered");
    }
    counts.add(range.holders, 1);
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
    scatter(draft, table, run);
  }
}

}  // namespace chunkwise::balance
