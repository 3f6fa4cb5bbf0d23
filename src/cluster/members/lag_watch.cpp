#include "cluster/members/lag_watch.h"

#include <ranges>

#include "base/probe.h"
#include "cluster/members/heartbeats.h"

namespace chunkwise {
namespace {

// On top of twice the usual lag.
constexpr Duration kToleratedLag = 300ms;
constexpr Duration kToleratedRoundTrip = 100ms;
// A round and its report take about so many, which counts when the whole network is slow.
constexpr int kRoundTripsOfLag = 4;
constexpr int kLooksToForget = 8;
constexpr Duration kLogRemembered = 30s;
// A new relay begins as far behind as its cell is.
constexpr Duration kTimeToCatchUp = 5s;
// If new relays are no better, the whole cell is slow, and each change only costs it their caches.
constexpr size_t kMostLately = 2;
constexpr Duration kLately = 30s;
// Every heartbeat's answer lists them.
constexpr size_t kMostInCell = 4;
constexpr Duration kPassedOverFor = 10min;

// The lower one of two, and nothing of none.
Duration median(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times.empty() ? Duration() : times[(times.size() - 1) / 2];
}

// Those that could take the node's place, and itself.
std::vector<NodeId> rivals_of(const Layout& layout, const NodeInfo& node) {
  if (node.dedicated) return {layout.dedicated().begin(), layout.dedicated().end()};
  std::vector<NodeId> cell = layout.cells().at(node.cell);
  std::erase_if(cell, [&](NodeId id) { return layout.node(id)->dedicated; });
  return cell;
}

}  // namespace

void LagWatch::inherit(std::set<NodeId> passed_over) {
  log_.clear();
  posts_.clear();
  late_.clear();
  passed_at_.clear();
  passed_over_ = std::move(passed_over);
}

void LagWatch::note_log(Epoch epoch, Time now) {
  if (!log_.empty() && log_.back().epoch >= epoch) return;
  log_.push_back({epoch, now});
  while (log_.size() > 1 && now - log_[1].time > kLogRemembered) {
    log_.pop_front();
  }
}

void LagWatch::note_progress(NodeId node, Epoch epoch, Time now) {
  const auto post = posts_.find(node);
  if (post != posts_.end() && epoch >= post->second.progress.epoch)
    post->second.progress = {epoch, now};
}

// For how long it had lacked an epoch when it last reported, or when its next report was due.
Duration LagWatch::lag_of(const Post& post, Duration between_reports, Time now) const {
  const auto lacked = std::ranges::upper_bound(log_, post.progress.epoch, {}, &Progress::epoch);
  if (lacked == log_.end()) return {};
  const Time as_of = std::max(post.progress.time, now - between_reports);
  return std::max(as_of - std::max(lacked->time, post.since), Duration());
}

void LagWatch::look(const Layout& layout, const std::set<NodeId>& suspects,
                    const std::map<Address, Duration>& round_trips, Time now) {
  std::erase_if(passed_over_, [&](NodeId node) {
    return layout.node(node) == nullptr ||
           now - passed_at_.try_emplace(node, now - kLately).first->second > kPassedOverFor;
  });
  std::erase_if(passed_at_, [&](const auto& each) { return !passed_over_.contains(each.first); });
  std::erase_if(peaks_, [&](const auto& each) { return layout.node(each.first) == nullptr; });

  const auto times = std::views::values(round_trips);
  const Duration tolerated =
      kToleratedLag + kRoundTripsOfLag * median({times.begin(), times.end()});
  std::set<NodeId> late;
  for (const NodeId relay : outliers(lags_of_relays(layout, suspects, now), tolerated)) {
    if (now - posts_.at(relay).since > kTimeToCatchUp) late.insert(relay);
  }
  Lags followers;
  for (const auto& [address, time] : round_trips) {
    const NodeInfo* node = layout.node_at(address);
    if (node != nullptr && node->dedicated) followers.emplace_back(time, node->id);
  }
  std::ranges::copy(outliers(followers, kToleratedRoundTrip), std::inserter(late, late.end()));
  for (const NodeId node : late) {
    if (late_.contains(node) && !passed_over_.contains(node)) pass_over(layout, node, now);
  }
  late_ = std::move(late);
}

// What is usual is the median of their recent worst lags. That of their present ones would be
// nothing, while epochs are rare, as soon as half have the last.
std::vector<NodeId> LagWatch::outliers(const Lags& lags, Duration tolerated) {
  std::vector<Duration> peaks;
  for (const auto& [lag, node] : lags) {
    Duration& peak = peaks_[node];
    peak = std::max(lag, peak - peak / kLooksToForget);
    peaks.push_back(peak);
  }
  const Duration usual = median(std::move(peaks));
  std::vector<NodeId> found;
  for (const auto& [lag, node] : lags) {
    if (lag > tolerated + 2 * usual) found.push_back(node);
  }
  return found;
}

LagWatch::Lags LagWatch::lags_of_relays(const Layout& layout, const std::set<NodeId>& suspects,
                                        Time now) {
  std::map<NodeId, Post> before = std::exchange(posts_, {});
  if (layout.nodes().size() <= settings_.direct_nodes) return {};
  const Duration between_reports = progress_interval(layout, settings_);
  Lags lags;
  for (const auto& [cell, nodes] : layout.cells()) {
    for (const NodeId relay : choose_relays(layout, nodes, suspects, passed_over_)) {
      const Post& post = posts_[relay] = before.try_emplace(relay, Post{now}).first->second;
      lags.emplace_back(lag_of(post, between_reports, now), relay);
    }
  }
  return lags;
}

void LagWatch::pass_over(const Layout& layout, NodeId id, Time now) {
  const std::vector<NodeId> rivals = rivals_of(layout, *layout.node(id));
  std::vector<std::pair<Time, NodeId>> earlier;
  for (const NodeId node : rivals) {
    if (passed_over_.contains(node)) earlier.emplace_back(passed_at_.at(node), node);
  }
  const auto is_recent = [&](const auto& each) { return now - each.first < kLately; };
  if (std::cmp_greater_equal(std::ranges::count_if(earlier, is_recent), kMostLately)) return;
  if (!earlier.empty() && earlier.size() >= std::min(kMostInCell, rivals.size() / 2)) {
    passed_over_.erase(std::ranges::min(earlier).second);
  }
  CW_PROBE("cluster.passed_over");
  passed_over_.insert(id);
  passed_at_[id] = now;
  catching_up_until_ = now + kTimeToCatchUp;
}

}  // namespace chunkwise
