#include "balance/planner.h"

#include <cmath>
#include <utility>

namespace chunkwise::balance {

namespace {

constexpr double kGrowthMemorySeconds = 10;
// Long, so that one heavy job moves nothing.
constexpr double kReadMemorySeconds = 60;
// A range that was much read counts so for long after, or it would move with every change of jobs.
constexpr double kPeakMemorySeconds = 1200;

}  // namespace

std::vector<Action> Planner::plan(News news) {
  if (news.first_layout) layout_.apply(std::move(*news.first_layout).as_change());
  for (const LayoutChange& change : news.changes) {
    layout_.apply(change);
  }
  for (const auto& [range, time] : news.failed) {
    ranges_[range].rest_until = time + 2 * settings_.interval;
  }
  for (const auto& [range, time] : news.uncuttable) {
    ranges_[range].uncuttable_until = time + 20 * settings_.interval;
  }
  std::erase_if(ranges_, [&](const auto& each) { return layout_.range(each.first) == nullptr; });
  Survey& survey = news.survey;
  for (const auto& [id, range] : layout_.ranges()) {
    survey.ranges.emplace_hint(survey.ranges.end(), id,
                               examine(range, layout_, news.census, survey, news.now));
  }
  return balance::plan(layout_, survey, news.running, settings_);
}

// A flush shrinks a range, so only rises count.
void Planner::measure(RangeHistory& history, std::optional<uint64_t> bytes, Time now) {
  history.growth *= std::exp(-to_seconds(now - history.measured) / kGrowthMemorySeconds);
  if (bytes && history.bytes && *bytes > *history.bytes) {
    history.growth += static_cast<double>(*bytes - *history.bytes) / kGrowthMemorySeconds;
  }
  history.bytes = bytes;
  history.measured = now;
}

void Planner::measure_reads(RangeHistory& history, const Range& range, const Layout& layout,
                            const Census& census, Time now) {
  if (!history.read_totals.empty()) {
    const double elapsed = to_seconds(now - history.measured);
    const double fading = std::exp(-elapsed / kReadMemorySeconds);
    history.read_seconds *= fading;
    history.read_peak *= std::exp(-elapsed / kPeakMemorySeconds);
    history.watched_seconds = history.watched_seconds * fading + elapsed;
  }
  for (const Holder& holder : range.holders) {
    const ReplicaReport* report = census.find(*layout.node(holder.node), range.id);
    if (report == nullptr) continue;
    double& total =
        history.read_totals.try_emplace(holder.node, report->read_seconds).first->second;
    history.read_seconds += std::max(0.0, report->read_seconds - total);
    total = report->read_seconds;
  }
  const double seconds = std::max(history.watched_seconds, kReadMemorySeconds / 2);
  history.read_peak = std::max(history.read_peak, history.read_seconds / seconds);
}

RangeCondition Planner::examine(const Range& range, const Layout& layout, const Census& census,
                                const Survey& survey, Time now) {
  RangeHistory& history = ranges_[range.id];
  if (std::exchange(history.version, range.version) != range.version) history.changed = now;
  measure_reads(history, range, layout, census, now);
  // A load is no sign of growth. Only the ranges that report it first would seem to grow, and their
  // cells would then seem twice as full as the others.
  const Epoch load = layout.table(range.table)->last_load;
  if (std::exchange(history.last_load, load) != load) history.bytes.reset();
  measure(history, census.bytes(layout, range), now);
  RangeCondition condition{.bytes = history.bytes,
                           .growth = history.growth,
                           .read_load = history.read_peak,
                           .settled = now - history.changed >= settings_.merge_after,
                           .uncuttable = now < history.uncuttable_until,
                           .resting = now < history.rest_until};
  std::map<NodeId, Time> lacking_since;
  for (const Holder& holder : range.holders) {
    const NodeCondition& node = survey.nodes.at(holder.node);
    if (node.health != Health::kUp) continue;
    if (census.holds(*layout.node(holder.node), range.id)) {
      condition.whole.push_back(holder.node);
      if (!node.disk_failing && !node.lagging) continue;
    }
    const Time since = history.lacking_since.try_emplace(holder.node, now).first->second;
    lacking_since[holder.node] = since;
    if (now - std::max(since, node.mended) >= settings_.give_up_after())
      condition.broken.push_back(holder.node);
  }
  history.lacking_since = std::move(lacking_since);
  return condition;
}

}  // namespace chunkwise::balance
