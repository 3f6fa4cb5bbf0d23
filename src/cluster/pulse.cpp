#include "cluster/pulse.h"

#include <ranges>

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr int kBeatsShunned = 10;
constexpr int kMonitorsTriedEachBeat = 3;
constexpr int kFailedReportsTolerated = 6;
// If this many have lost the leader, the fault is the leader's, and more monitors would add to it.
constexpr int kMonitorsTriedForLeader = 2;

}  // namespace

struct Pulse::Heartbeat {
  static constexpr std::string_view kMethod = "cluster.heartbeat";
  using Reply = std::optional<Health>;  // None if it has lost the leader.

  NodeReport report;

  CW_FIELDS(report)
};

Pulse::Pulse(Env& env, ClusterView& view, MemberLink& members, const ClusterSettings& settings,
             std::function<NodeReport()> make_report)
    : env_(env),
      view_(view),
      members_(members),
      settings_(settings),
      make_report_(std::move(make_report)),
      monitor_(env.address()),
      service_(env.rpc(), Priority::kUrgent) {
  service_.serve<Heartbeat>(
      [this](Heartbeat beat) { return on_heartbeat(std::move(beat.report)); });
  tasks_.spawn(beat_forever());
  tasks_.spawn(report_forever());
}

Task<> Pulse::beat_forever() {
  while (true) {
    const Time next = env_.now() + settings_.heartbeat_interval;
    for (int tries = 0; tries < kMonitorsTriedEachBeat && view_.self(); ++tries) {
      if (co_await beat()) break;
    }
    co_await env_.sleep_until(next);
  }
}

// False if the monitor did not answer.
Task<bool> Pulse::beat() {
  const NodeId monitor = choose_monitor();
  auto reply = co_await attempt(
      env_.rpc().call(monitor_, Heartbeat{make_report_()}, settings_.heartbeat_interval));
  if (reply && *reply) {
    // A monitor's own list is the newer one.
    if (monitor != view_.self()) view_.set_health(std::move(**reply));
    if (shunned_until_.empty()) monitors_without_leader_ = 0;
  } else if (!reply || ++monitors_without_leader_ <= kMonitorsTriedForLeader) {
    shun(monitor);
  }
  co_return reply.ok();
}

NodeId Pulse::choose_monitor() {
  std::erase_if(shunned_until_, [&](const auto& entry) { return entry.second <= env_.now(); });
  const NodeId usable = view_.monitor_of(view_.cell(), shunned_until_);
  const NodeId monitor = usable ? usable : view_.self();
  if (monitor_ != view_.address_of(monitor)) {
    monitor_ = view_.address_of(monitor);
    monitor_since_ = env_.now();
    monitor_changed_.wake_all();
  }
  return monitor;
}

void Pulse::shun(NodeId monitor) {
  CW_PROBE("cluster.monitor_failed_over");
  shunned_until_[monitor] = env_.now() + kBeatsShunned * settings_.heartbeat_interval;
}

void Pulse::leave_monitor() {
  const NodeInfo* monitor = view_.layout().node_at(monitor_);
  if (monitor == nullptr || !view_.self()) return;
  shun(monitor->id);
  choose_monitor();
}

std::optional<Health> Pulse::on_heartbeat(NodeReport report) {
  const NodeId node = report.node;
  if (heard_.insert_or_assign(node, Heard{std::move(report), env_.now()}).second) {
    newcomer_.notify();
  }
  if (failed_reports_ > kFailedReportsTolerated) return std::nullopt;
  return Health{view_.suspects(), view_.late_cell(), view_.relieved()};
}

Task<> Pulse::report_forever() {
  const Duration interval = settings_.heartbeat_interval;
  while (true) {
    std::erase_if(heard_,
                  [&](const auto& entry) { return env_.now() - entry.second.time > 2 * interval; });
    if (heard_.empty()) {
      failed_reports_ = 0;
      co_await newcomer_.wait();
      continue;
    }
    ReportCell request;
    for (const auto& [node, heard] : heard_) {
      request.reports.emplace_back(heard.report, (env_.now() - heard.time) / 1ms);
    }
    auto health = co_await attempt(members_.call(std::move(request), interval));
    failed_reports_ = health ? 0 : failed_reports_ + 1;
    if (health) view_.set_health(health.take());
    // Nodes that have just failed over are reported early, before they become suspects.
    co_await env_.sleep(interval / 4);
    if (health) co_await within(interval * 3 / 4, newcomer_.wait());
  }
}

}  // namespace chunkwise
