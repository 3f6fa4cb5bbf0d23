#include "jobs/peers.h"

#include "base/probe.h"
#include "jobs/calls.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kShunTime = 3s;
// By then the cluster's own heartbeats have taken over.
constexpr Duration kPingTime = 10s;
// Other heads keep a queue full, so a report fades more slowly than its work is done.
constexpr double kBacklogFading = 0.1;
constexpr double kHedgesPerRequest = 0.02;
constexpr double kMostSavedHedges = 4;

}  // namespace

Peers::Peers(Env& env, const ClusterView& view, Duration silence_limit)
    : env_(env), view_(view), silence_limit_(silence_limit) {
  service_.serve<Ping>([](Ping) { return Empty{}; });
}

void Peers::check(NodeId node, Time asked) {
  if (node == view_.self()) return;
  if (env_.now() - std::max(asked, peers_[node].heard) >= silence_limit_ / 4) start_pinging(node);
}

void Peers::heard(NodeId node, double backlog_seconds) {
  Peer& peer = peers_[node];
  peer.heard = peer.reported = env_.now();
  peer.backlog_seconds = backlog_seconds;
  peer.silent = false;
}

void Peers::lost(NodeId node) {
  if (node == view_.self()) return;
  peers_[node].silent = true;
  start_pinging(node);
}

void Peers::shun(NodeId node) {
  peers_[node].shunned_until = env_.now() + kShunTime;
}

bool Peers::is_silent(NodeId node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.silent;
}

bool Peers::is_down(NodeId node) const {
  return view_.is_suspect(node) || is_silent(node);
}

bool Peers::is_shunned(NodeId node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && env_.now() < peer->second.shunned_until;
}

std::vector<NodeId> Peers::silent() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.silent && !view_.is_suspect(node)) nodes.push_back(node);
  }
  return nodes;
}

std::map<NodeId, double> Peers::backlogs() const {
  std::map<NodeId, double> backlogs;
  for (const auto& [node, peer] : peers_) {
    const double left =
        peer.backlog_seconds - kBacklogFading * to_seconds(env_.now() - peer.reported);
    if (left > 0) backlogs[node] = left;
  }
  return backlogs;
}

void Peers::earn_hedge() {
  hedges_ = std::min(hedges_ + kHedgesPerRequest, kMostSavedHedges);
}

bool Peers::spend_hedge() {
  if (hedges_ < 1) return false;
  hedges_ -= 1;
  return true;
}

void Peers::start_pinging(NodeId node) {
  if (!std::exchange(peers_[node].pinging, true)) tasks_.spawn(ping_until_heard(node));
}

Task<> Peers::ping_until_heard(NodeId node) {
  Peer& peer = peers_[node];
  for (const Time end = env_.now() + kPingTime; env_.now() < end;) {
    const NodeInfo* info = view_.layout().node(node);
    if (info == nullptr) break;
    const Time sent = env_.now();
    if (co_await attempt(env_.rpc().call(info->address, Ping{}, silence_limit_))) {
      peer.heard = env_.now();
    }
    if (peer.heard >= sent) break;
    CW_PROBE("jobs.ping_unanswered");
    peer.silent = true;
    co_await env_.sleep(check_interval());
  }
  peer.silent = peer.pinging = false;
}

}  // namespace chunkwise::jobs
