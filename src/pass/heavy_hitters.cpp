#include "pass/heavy_hitters.h"

#include <algorithm>
#include <cmath>

#include "base/codec.h"
#include "base/optimisation.h"
#include "pass/addends.h"
#include "pass/stage.h"
#include "pass/stream_context.h"
#include "plan/route/heavy_sums.h"
#include "runtime/group_index.h"
#include "runtime/key_sample.h"

namespace chunkwise {
namespace {

// These are a key's rows, in those of a mean worker. journal/heavy-hitters.md has the measurements.
constexpr double kLoadWorthAScan = 2;
constexpr double kLoadWorthATotal = 0.2;
// The scan costs every worker its own records, so the key must also have this many rows for each.
constexpr double kRowsWorthARecord = 0.75;
// One piece takes this many rows, for each of Holding::threshold, in the time of two rounds.
constexpr double kRowsWorthTwoRounds = 4;
constexpr uint64_t kLeastSightings = 2;
// With fewer in Holding::threshold records, pieces would list a key's addends for the driver.
constexpr double kLeastAddends = 0.5;

// Those that have been seen at work, which may be only half of them.
double count_workers(const CallSighting& seen, const PassContext& context) {
  size_t workers =
      std::max(seen.first_keys.size() / kSampledKeys, context.receipt.statistics.nodes.size());
  for (const PassReceipt& receipt : context.holding.stream->receipts) {
    workers = std::max(workers, receipt.statistics.nodes.size());
  }
  return double(workers);
}

// Adds the sink's heavy keys to `heavy`, if one of them is worth a scan.
bool add_heavy_keys(const CallSighting& seen, double workers, uint64_t records, GroupIndex& heavy) {
  GroupIndex distinct(1, {});
  std::vector<uint64_t> counts(seen.first_keys.size());
  for (const Value& key : seen.first_keys) {
    ++counts[distinct.insert({&key, 1})];
  }
  const double rows_per_record = double(seen.calls) / double(seen.records + 1);
  const auto share_of = [&](uint64_t count) {
    const double share = double(count) / double(counts.size());
    const bool is_rare = share * rows_per_record * double(Holding::threshold) < kLeastAddends;
    return count < kLeastSightings || is_rare ? 0 : share;
  };
  const double greatest = counts.empty() ? 0 : share_of(std::ranges::max(counts));
  const double rows = double(records) * rows_per_record;
  if (greatest * workers < kLoadWorthAScan ||
      greatest * rows_per_record * workers < kRowsWorthARecord ||
      greatest * rows < kRowsWorthTwoRounds * double(Holding::threshold)) {
    return false;
  }
  for (size_t group = 0; group < distinct.size(); ++group) {
    const Value key = distinct.keys()[0].at(group);
    if (share_of(counts[group]) * workers >= kLoadWorthATotal) heavy.insert({&key, 1});
  }
  return true;
}

// One call for each group, whose addend is its sum from zero. The sign of a zero would depend on
// that of the start.
std::optional<CallTable> as_totals(const Sink& sink, const CallTable& calls,
                                   Definitions& definitions) {
  const bool is_listed = !calls.addend_rows.empty();
  if (is_listed && calls.addends.floats() == nullptr) return std::nullopt;
  CallTable totals = pick(calls, row_range(0, calls.size()));
  totals.operands[0] = {};
  const Addends addends(sink, calls, definitions);
  for (size_t row = 0; row < calls.size(); ++row) {
    const py::object total = addends.add(is_listed ? py::object(py::float_()) : py::object(), row);
    if (!std::isnormal(py::float_(total).cast<double>())) return std::nullopt;
    totals.operands[0].push_back(to_value(total, definitions));
  }
  return totals;
}

}  // namespace

void remember_keys(const Plan& plan, std::span<const LargeLog> logs, const Holding& holding) {
  for (const LargeLog& large : logs) {
    for (const CallSighting& seen : large.seen) {
      holding.known->keys_of_sinks[plan.program.sinks[seen.sink].name] = seen;
    }
  }
}

CallSighting recall_keys(const Sink& sink, const Holding& holding) {
  const auto seen = holding.known->keys_of_sinks.find(sink.name);
  return seen != holding.known->keys_of_sinks.end() ? seen->second : CallSighting();
}

std::optional<HeavyHitters> find_heavy_hitters(const Plan& plan, std::span<const LargeLog> logs,
                                               uint64_t records, const PassContext& context) {
  HeavyHitters heavy;
  GroupIndex keys(1, {});
  try {
    for (const LargeLog& large : logs) {
      if (large.route->way != LogRoute::Way::kByKey || large.route->groups) continue;
      const std::vector<SinkIndex> sums = partable_sums(plan, *large.log);
      bool has_heavy_keys = false;
      for (const SinkIndex sum : sums) {
        const CallSighting seen = recall_keys(plan.program.sinks[sum], context.holding);
        has_heavy_keys |= add_heavy_keys(seen, count_workers(seen, context), records, keys);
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

std::optional<Plan> total_heavy_hitters(const Plan& plan, const HeavyHitters& heavy,
                                        TableLink& table, const KeySet& keys,
                                        std::vector<py::object> variables, PassContext& context) {
  auto parted = part_sums(plan, heavy.sums, Value::of_items(Kind::kSet, heavy.keys));
  if (!parted) return std::nullopt;
  HeavySums& parts = *parted;
  PassStage stage(std::move(parts.totals), table, nullptr, std::move(variables), context);
  try {
    stage.prepare(keys);
  } catch (const Misfit&) {
    return std::nullopt;
  }
  const Link& link = stage.link();
  if (link.end == LinkEnd::kStop || link.calls.empty()) return std::nullopt;
  for (const SinkIndex sum : heavy.sums) {
    if (link.calls[sum].size() == 0) continue;
    auto totals = as_totals(plan.program.sinks[sum], link.calls[sum], context.definitions);
    if (!totals) return std::nullopt;
    context.totals[sum] = std::move(*totals);
  }
  std::map<Bytes, Misfit>& lessons = context.holding.known->large_logs;
  if (const auto lesson = lessons.find(encode(plan.program)); lesson != lessons.end()) {
    Misfit& known = lessons[encode(parts.rest.program)] = lesson->second;
    for (CallSighting seen : lesson->second.sightings) {
      if (!parts.makers.contains(seen.sink)) continue;
      seen.sink = parts.makers[seen.sink];
      known.add(seen);
    }
  }
  return std::move(parts.rest);
}

}  // namespace chunkwise
