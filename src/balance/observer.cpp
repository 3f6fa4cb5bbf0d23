#include "balance/observer.h"

#include <utility>

namespace chunkwise::balance {
namespace {

// A smaller failure domain is soon copied, and is more likely to be a broken machine.
constexpr size_t kLeastNodesOfZone = 8;
constexpr size_t kMostZones = 10;

}  // namespace

Health Observer::health(const NodeInfo& node, const Census& census, Time now) const {
  const bool is_expected = node.maintenance && !node.draining;
  const Duration absence = is_expected ? Duration() : census.absence(node.id, now);
  if (absence >= std::max(settings_.forget_after, settings_.give_up_after())) {
    return Health::kForgotten;
  }
  if (absence >= settings_.give_up_after()) return Health::kLongLost;
  if (absence >= settings_.replace_after) return Health::kLost;
  const bool heard = census.report(node) != nullptr && !view_.is_suspect(node.id);
  return heard ? Health::kUp : Health::kSilent;
}

bool Observer::is_shunned(const NodeInfo& node, Time now) const {
  const auto until = shunned_until_.find(node.id);
  return node.left_behind || (until != shunned_until_.end() && now < until->second);
}

News Observer::take_news(const Layout& layout, const Census& census, Time now) {
  std::erase_if(shunned_until_, [&](const auto& each) { return each.second <= now; });
  std::erase_if(mending_, [&](const auto& each) { return layout.node(each.first) == nullptr; });
  watch_zones(layout, census, now);
  News news = std::exchange(news_, {});
  news.census = census;
  news.now = now;
  for (const auto& [id, node] : layout.nodes()) {
    const NodeReport* report = census.report(node);
    const NodeInfo* known = view_.layout().node(id);
    news.survey.nodes[id] = {.health = health(node, census, now),
                             .disk_failing = census.is_failing(node),
                             .shunned = is_shunned(node, now),
                             .spared = known != nullptr && view_.is_spared(*known),
                             .in_use = report == nullptr || !report->may_leave,
                             .lagging = node.left_behind && report != nullptr &&
                                        (report->synced <= view_.trim() || report->cut_off),
                             .awaited = zones_out_.contains(node.domain) && !node.draining &&
                                        census.absence(id, now) < settings_.replace_zone_after,
                             .mended = last_mended(layout, node, report, now)};
  }
  // Enough to last until the next plan, and to find out whether it can do more.
  for (const auto& [id, copies] : std::exchange(copies_, {})) {
    if (layout.node(id) != nullptr && copies >= settings_.copies_per_node)
      news.survey.nodes[id].backlog = 2 * copies;
  }
  return news;
}

// A zone's nodes do not all come back at the same moment.
void Observer::watch_zones(const Layout& layout, const Census& census, Time now) {
  std::map<std::string_view, std::pair<size_t, size_t>> zones;
  for (const auto& [id, node] : layout.nodes()) {
    auto& [nodes, silent] = zones[node.domain];
    ++nodes;
    silent += census.silence(id, now) >= settings_.replace_after / 2;
  }
  for (const auto& [zone, counts] : zones) {
    const auto [nodes, silent] = counts;
    if (nodes >= kLeastNodesOfZone && nodes * kMostZones >= layout.nodes().size() &&
        silent >= majority_of(nodes)) {
      zones_out_[std::string(zone)] = now;
    }
  }
  std::erase_if(zones_out_,
                [&](const auto& each) { return now - each.second > settings_.give_up_after(); });
}

// One that has mended more copies than it holds keeps losing them again.
Time Observer::last_mended(const Layout& layout, const NodeInfo& node, const NodeReport* report,
                           Time now) {
  if (report == nullptr || (report->behind.empty() && !node.left_behind)) {
    mending_.erase(node.id);
    return {};
  }
  Mending& mending = mending_[node.id];
  if (mending.incarnation != node.incarnation) mending = {node.incarnation};
  if (report->replicas.size() > mending.whole && report->behind.size() < mending.lacking) {
    mending.mended += mending.lacking - report->behind.size();
    if (mending.mended <= layout.count_on(node.id)) mending.last = now;
  }
  mending.whole = report->replicas.size();
  mending.lacking = report->behind.size();
  return mending.last;
}

void Observer::note_failed_copy(NodeId target, Time now) {
  shunned_until_[target] = now + 8 * settings_.interval;
}

}  // namespace chunkwise::balance
