// The planner's choice of another plan, for logs that have proved large.
#include <algorithm>

#include "base/optimisation.h"
#include "plan/planner.h"
#include "plan/route/heavy_sums.h"
#include "plan/route/unfolding.h"
#include "runtime/group_index.h"
#include "runtime/key_sample.h"

namespace chunkwise {
namespace {

// These are a key's rows, in those of a mean worker. journal/heavy-hitters.md has the measurements.
constexpr double kLoadWorthAScan = 2;
constexpr double kLoadWorthATotal = 0.2;
// The scan costs every worker its own records, so the key must also have this many rows for each.
constexpr double kRowsWorthARecord = 0.75;
// One piece takes this many rows, for each of hold_above, in the time of two rounds.
constexpr double kRowsWorthTwoRounds = 4;
constexpr uint64_t kLeastSightings = 2;
// With fewer in hold_above records, pieces would list a key's addends for the driver.
constexpr double kLeastAddends = 0.5;

// These are records for each entry of hold_above. journal/unfolding.md has the
// measurements.
constexpr uint64_t kLeastRecords = 64;
// A set may shrink a hot key's calls a great deal, and in a larger table those would hold up a
// stage.
constexpr uint64_t kMostRecordsWithMembers = 2048;
// It may shrink the other keys' too, so unfolding must spare several lookups.
constexpr size_t kLeastSinksWithMembers = 3;

CallSighting recall(const Sink& sink, const SinksSeen& seen) {
  const auto found = seen.find(sink.name);
  return found != seen.end() ? found->second : CallSighting();
}

// Adds the sink's heavy keys to `heavy`, if one of them is worth a scan.
bool add_heavy_keys(const CallSighting& seen, const Situation& known, GroupIndex& heavy) {
  // Those that have been seen at work, which may be only half of them.
  const auto workers = double(std::max(seen.first_keys.size() / kSampledKeys, known.nodes));
  GroupIndex distinct(1, {});
  std::vector<uint64_t> counts(seen.first_keys.size());
  for (const Value& key : seen.first_keys) {
    ++counts[distinct.insert({&key, 1})];
  }
  const double rows_per_record = double(seen.calls) / double(seen.records + 1);
  const auto share_of = [&](uint64_t count) {
    const double share = double(count) / double(counts.size());
    const bool is_rare = share * rows_per_record * double(known.hold_above) < kLeastAddends;
    return count < kLeastSightings || is_rare ? 0 : share;
  };
  const double greatest = counts.empty() ? 0 : share_of(std::ranges::max(counts));
  const double rows = double(known.rows) * rows_per_record;
  if (greatest * workers < kLoadWorthAScan ||
      greatest * rows_per_record * workers < kRowsWorthARecord ||
      greatest * rows < kRowsWorthTwoRounds * double(known.hold_above)) {
    return false;
  }
  for (size_t group = 0; group < distinct.size(); ++group) {
    const Value key = distinct.keys()[0].at(group);
    if (share_of(counts[group]) * workers >= kLoadWorthATotal) heavy.insert({&key, 1});
  }
  return true;
}

std::optional<HeavyHitters> find_heavy_hitters(const Plan& plan, std::span<const LargeLog> logs,
                                               const Situation& known, const SinksSeen& seen) {
  HeavyHitters heavy;
  GroupIndex keys(1, {});
  try {
    for (const LargeLog& large : logs) {
      if (large.route->way != LogRoute::Way::kByKey || large.route->groups) continue;
      const std::vector<SinkIndex> sums = partable_sums(plan, *large.log);
      bool has_heavy_keys = false;
      for (const SinkIndex sum : sums) {
        has_heavy_keys |= add_heavy_keys(recall(plan.program.sinks[sum], seen), known, keys);
      }
      if (has_heavy_keys) heavy.sums.insert(heavy.sums.end(), sums.begin(), sums.end());
    }
  } catch (const CannotFold&) {
    return std::nullopt;
  }
  if (heavy.sums.empty() || !CW_OPTIMISE("heavy_hitters")) return std::nullopt;
  for (size_t group = 0; group < keys.size(); ++group) {
    heavy.keys.push_back(keys.keys()[0].at(group));
  }
  return heavy;
}

// Whether it adds members of many values to a set at each key.
bool adds_varied_members(const Sink& sink, const SinksSeen& seen) {
  const std::vector<uint32_t> values = recall(sink, seen).values;
  return sink.fold == Fold::kFirst && sink.keys == 2 && values.size() > 1 && values[1] > kFewGroups;
}

std::optional<Plan> plan_with_fewer_rows(const Plan& plan, std::span<const LargeLog> logs,
                                         const Situation& known, const SinksSeen& seen) {
  if (known.rows / kLeastRecords < known.hold_above) return std::nullopt;
  std::vector<const Log*> by_key;
  analysis::IndexSet unshrunk;
  for (const LargeLog& large : logs) {
    const LogRoute& route = *large.route;
    if (route.way != LogRoute::Way::kByKey || route.groups || route.is_at_leading_key) continue;
    by_key.push_back(large.log);
    if (large.log->sinks.size() < kLeastSinksWithMembers ||
        known.rows / kMostRecordsWithMembers > known.hold_above) {
      continue;
    }
    for (const SinkIndex sink : large.log->sinks) {
      if (adds_varied_members(plan.program.sinks[sink], seen)) unshrunk.insert(sink);
    }
  }
  return unfold(plan, by_key, unshrunk);
}

}  // namespace

std::optional<Replacement> choose_replacement(const Plan& plan, std::span<const LargeLog> logs,
                                              const Situation& situation, const SinksSeen& seen) {
  if (auto heavy = find_heavy_hitters(plan, logs, situation, seen)) return std::move(*heavy);
  return plan_with_fewer_rows(plan, logs, situation, seen);
}

}  // namespace chunkwise
