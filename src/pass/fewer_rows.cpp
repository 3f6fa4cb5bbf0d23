#include "pass/fewer_rows.h"

#include "pass/heavy_hitters.h"
#include "plan/route/unfolding.h"

namespace chunkwise {
namespace {

// These are records for each entry of Holding::threshold. journal/unfolding.md has the
// measurements.
constexpr uint64_t kLeastRecords = 64;
// A set may shrink a hot key's calls a great deal, and in a larger table those would hold up a
// stage.
constexpr uint64_t kMostRecordsWithMembers = 2048;
// It may shrink the other keys' too, so unfolding must spare several lookups.
constexpr size_t kLeastSinksWithMembers = 3;

// Whether it adds members of many values to a set at each key.
bool adds_varied_members(const Sink& sink, const Holding& holding) {
  const std::vector<uint32_t> values = recall_keys(sink, holding).values;
  return sink.fold == Fold::kFirst && sink.keys == 2 && values.size() > 1 && values[1] > kFewGroups;
}

}  // namespace

std::optional<Plan> plan_with_fewer_rows(const Plan& plan, std::span<const LargeLog> logs,
                                         uint64_t records, const Holding& holding) {
  if (records / kLeastRecords < Holding::threshold) return std::nullopt;
  std::vector<const Log*> by_key;
  analysis::IndexSet unshrunk;
  for (const LargeLog& large : logs) {
    const LogRoute& route = *large.route;
    if (route.way != LogRoute::Way::kByKey || route.groups || route.is_at_leading_key) continue;
    by_key.push_back(large.log);
    if (large.log->sinks.size() < kLeastSinksWithMembers ||
        records / kMostRecordsWithMembers > Holding::threshold) {
      continue;
    }
    for (const SinkIndex sink : large.log->sinks) {
      if (adds_varied_members(plan.program.sinks[sink], holding)) unshrunk.insert(sink);
    }
  }
  return unfold(plan, by_key, unshrunk);
}

}  // namespace chunkwise
