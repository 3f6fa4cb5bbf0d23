#include "cluster/members/heartbeats.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr int kFailedReportsTolerated = 6;
constexpr int kBeatsRemembered = 2;

}  // namespace

struct Heartbeats::Answer {
  Health health;
  std::optional<uint64_t> known;

  CW_FIELDS(health, known)
};

// Throws kUnavailable if the relay has lost the leader.
struct Heartbeats::Heartbeat {
  static constexpr std::string_view kMethod = "cluster.heartbeat";
  using Reply = Answer;

  NodeReport report;

  CW_FIELDS(report)
};

Duration progress_interval(const Layout& layout, const ClusterSettings& settings) {
  const size_t nodes = layout.nodes().size();
  const size_t relays = nodes > settings.direct_nodes ? 2 * layout.cells().size() : nodes;
  return std::min<Duration>(std::max<size_t>(relays, 4) * 12ms, settings.heartbeat_interval);
}

Heartbeats::Heartbeats(Env& env, ClusterView& view, MemberLink& members, PeerHealth& health,
                       const ClusterSettings& settings,
                       std::function<Task<NodeReport>()> make_report)
    : env_(env),
      view_(view),
      members_(members),
      health_(health),
      settings_(settings),
      make_report_(std::move(make_report)),
      service_(env.rpc(), Priority::kUrgent) {
  service_.serve<Heartbeat>(
      [this](Heartbeat beat) { return on_heartbeat(std::move(beat.report)); });
  tasks_.spawn(beat_forever());
  tasks_.spawn(report_forever());
}

Task<> Heartbeats::beat_forever() {
  for (Time next; true; co_await env_.sleep_until(next)) {
    next = env_.now() + settings_.heartbeat_interval;
    if (!view_.self()) continue;
    Heartbeat beat{co_await make_report_()};
    if (!beat.report.has_all) reach_.doubt();
    beat.report.cut_off = reach_.is_cut_off();
    news_.shorten(beat.report);
    const std::vector<Address> relays = health_.relays();
    auto answer = co_await attempt(health_.call(relays, std::move(beat), patience()));
    if (!answer) {
      // The next in line may still reach the leader.
      for (const Address& relay : relays) {
        if (relay != env_.address()) health_.shun(relay);
      }
      continue;
    }
    if (answer->known) news_.note_known(*answer->known);
    // A relay's own word is the newer one.
    if (relays.front() != env_.address()) view_.set_health(std::move(answer->health));
  }
}

Duration Heartbeats::patience() const {
  return settings_.heartbeat_interval +
         2 * std::min(health_.usual_trip(), settings_.heartbeat_interval);
}

Heartbeats::Answer Heartbeats::on_heartbeat(NodeReport report) {
  const auto [entry, is_new] = heard_.try_emplace(report.node);
  Heard& heard = entry->second;
  if (std::exchange(heard.incarnation, report.incarnation) != report.incarnation) {
    heard.known.reset();
  }
  heard.time = env_.now();
  heard.report = std::move(report);
  // Nodes that have just failed over are reported early, before they become suspects.
  if (is_new || !view_.has_relays()) has_news_.notify();
  if (failed_reports_ > kFailedReportsTolerated) {
    throw Error(ErrorCode::kUnavailable, "{} cannot reach the log's leader", env_.address());
  }
  return {{view_.suspects(), leaders_epoch_, view_.failing_disks(), view_.slowest_cell(),
           view_.reported_lost(), view_.unchecked(), view_.to_flush(), view_.passed_over()},
          heard.known};
}

void Heartbeats::note_progress(NodeId node, Epoch epoch) {
  progress_[node] = epoch;
  has_news_.notify();
}

Task<> Heartbeats::report_forever() {
  const Duration interval = settings_.heartbeat_interval;
  while (true) {
    std::erase_if(heard_, [&](const auto& entry) {
      return env_.now() - entry.second.time > kBeatsRemembered * interval;
    });
    if (heard_.empty() && progress_.empty()) {
      failed_reports_ = 0;
      co_await has_news_.wait();
      continue;
    }
    const Time began = env_.now();
    failed_reports_ = co_await attempt(report()) ? 0 : failed_reports_ + 1;
    if (failed_reports_ > 0) {
      co_await env_.sleep(interval / 4);
      continue;
    }
    co_await env_.sleep_until(began + progress_interval(view_.layout(), settings_));
    co_await until(began + interval, has_news_.wait());
  }
}

Task<> Heartbeats::report() {
  const Time began = env_.now();
  ReportCell request{.progress = std::exchange(progress_, {}),
                     .usual_trip_ms = static_cast<uint32_t>(health_.usual_trip() / 1ms)};
  std::vector<std::pair<NodeId, Incarnation>> senders;
  for (const auto& [node, heard] : heard_) {
    if (!heard.report) continue;
    request.reports.emplace_back(*heard.report, (began - heard.time) / 1ms);
    senders.emplace_back(node, heard.incarnation);
  }
  if (request.reports.empty() && request.progress.empty()) co_return;
  ReportCell::Reply reply = co_await members_.call(std::move(request), patience());
  for (size_t index = 0; index < senders.size(); ++index) {
    Heard& heard = heard_.at(senders[index].first);
    if (heard.incarnation == senders[index].second) heard.known = reply.versions[index];
    if (heard.time <= began) heard.report.reset();
  }
  leaders_epoch_ = reply.health.epoch;
  view_.set_health(std::move(reply.health));
}

}  // namespace chunkwise
