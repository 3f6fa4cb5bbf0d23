#include "cluster/members/peer_health.h"

#include <ranges>

#include "base/probe.h"
#include "io/backoff.h"

namespace chunkwise {
namespace {

constexpr Duration kShunnedFor = 3s;
// By then the cluster's own heartbeats have taken over.
constexpr Duration kLongestPinging = 10s;
constexpr Duration kBetweenPings = 250ms;
constexpr Duration kLongestUsualTrip = 500ms;
constexpr Duration kUsualFor = 5s;  // It fades to nothing in this time.

struct Ping : Empty {
  static constexpr std::string_view kMethod = "cluster.ping";
  using Reply = Empty;
};

}  // namespace

PeerHealth::PeerHealth(Env& env, const ClusterView& view)
    : env_(env), view_(view), service_(env.rpc(), Priority::kUrgent) {
  service_.serve<Ping>([](Ping) { return Empty{}; });
}

PeerState PeerHealth::state(const Address& peer) const {
  const NodeInfo* node = view_.suspects().empty() ? nullptr : view_.layout().node_at(peer);
  if (node != nullptr && view_.is_suspect(node->id)) return PeerState::kSuspect;
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return PeerState::kGood;
  if (found->second.silent) return PeerState::kSilent;
  return env_.now() < found->second.shunned_until ? PeerState::kShunned : PeerState::kGood;
}

PeerState PeerHealth::state(NodeId node) const {
  const NodeInfo* info = view_.layout().node(node);
  if (info != nullptr) return state(info->address);
  return view_.is_suspect(node) ? PeerState::kSuspect : PeerState::kGood;
}

bool PeerHealth::is_silent(NodeId node) const {
  const NodeInfo* info = view_.layout().node(node);
  const auto found = info == nullptr ? peers_.end() : peers_.find(info->address);
  return found != peers_.end() && found->second.silent;
}

void PeerHealth::rank(std::vector<Address>& peers) const {
  const std::vector<Address> given = peers;
  std::ranges::sort(peers, {}, [&](const Address& peer) {
    const PeerState now = state(peer);
    return std::tuple(now, now == PeerState::kShunned ? peers_.at(peer).shunned_until : Time{},
                      std::ranges::find(given, peer));
  });
}

std::vector<Address> PeerHealth::relays() const {
  const auto ids = view_.relays_of(view_.cell());
  if (!view_.self() || ids.empty() || std::ranges::count(ids, view_.self()) > 0) {
    return {env_.address()};
  }
  // Each is the first choice of half of the cell.
  const std::vector<NodeId>& cell = view_.layout().cells().at(view_.cell());
  const size_t seat = std::ranges::lower_bound(cell, view_.self()) - cell.begin();
  std::vector<Address> relays;
  for (size_t turn = 0; turn < ids.size(); ++turn) {
    relays.push_back(view_.address_of(ids[(seat + turn) % ids.size()]));
  }
  rank(relays);
  const PeerState best = state(relays.front());
  if (best == PeerState::kGood) return relays;
  for (const NodeId node : cell | std::views::reverse) {
    if (std::ranges::count(ids, node) > 0 || view_.passed_over().contains(node)) continue;
    if (node != view_.self() && state(node) >= PeerState::kSilent) continue;
    relays.insert(best == PeerState::kShunned ? relays.end() : relays.begin(),
                  view_.address_of(node));
    break;
  }
  return relays;
}

std::vector<NodeId> PeerHealth::silent() const {
  std::vector<NodeId> nodes;
  for (const auto& [address, peer] : peers_) {
    const NodeInfo* node = peer.silent ? view_.layout().node_at(address) : nullptr;
    if (node != nullptr && !view_.is_suspect(node->id)) nodes.push_back(node->id);
  }
  return nodes;
}

void PeerHealth::heard(const Address& peer) {
  Peer& known = peers_[peer];
  known.heard = env_.now();
  known.silent = false;
}

void PeerHealth::shun(const Address& peer) {
  peers_[peer].shunned_until = env_.now() + kShunnedFor;
}

void PeerHealth::shun(NodeId node) {
  if (const NodeInfo* info = view_.layout().node(node)) shun(info->address);
}

void PeerHealth::lose(const Address& peer, Duration timeout) {
  if (peer == env_.address()) return;
  peers_[peer].silent = true;
  start_pinging(peer, timeout);
}

void PeerHealth::check(const Address& peer, Time since, Duration timeout) {
  if (peer != env_.address() && peers_[peer].heard <= since) start_pinging(peer, timeout);
}

void PeerHealth::start_pinging(const Address& peer, Duration timeout) {
  std::optional<Time>& pinged = peers_[peer].pinged;
  if (pinged) return;
  pinged = env_.now();
  tasks_.spawn(ping_until_heard(peer, timeout));
}

// A peer that has just been slow is overloaded, and its callers' leaving would overload the next.
// So a late answer still counts, and says how long to wait next time.
Task<> PeerHealth::ping_until_heard(Address address, Duration timeout) {
  Peer& peer = peers_[address];
  const Time began = env_.now();
  if (began - peer.heard > kShunnedFor) peer.last_ping = {};
  Completions<> pings;
  const auto ping = [&]() -> Task<> {
    const Time sent = env_.now();
    co_await env_.rpc().call(address, Ping{}, kLongestPinging);
    peer.heard = env_.now();
    peer.last_ping = std::min(env_.now() - sent, timeout);
    note_trip(address, env_.now() - sent);
  };
  // Those who wait for the peer look every eighth of `timeout`, and must see that it was silent.
  Backoff backoff(timeout / 4, timeout);
  while (env_.now() < began + kLongestPinging) {
    const Time sent = env_.now();
    pings.add(ping);
    const auto late = [&] { return sent + timeout + slack_for(peer); };
    while (env_.now() < late() && !co_await pings.next_until(late())) {
    }
    if (peer.heard >= sent) break;
    CW_PROBE("cluster.ping_unanswered");
    peer.silent = true;
    const Time again = env_.now() + backoff.next(env_.random());
    while (pings.pending() > 0 && peer.heard < sent && co_await pings.next_until(again)) {
    }
    if (peer.heard >= sent) break;
    co_await env_.sleep_until(again);
  }
  peer.silent = false;
  peer.pinged.reset();
}

// One slow peer says nothing of the others.
void PeerHealth::note_trip(const Address& peer, Duration length) {
  auto& [last, other] = last_trips_;
  if (last.peer != peer) other = last;
  last = {peer, env_.now(), length};
  const Duration both = std::min({length, other.length, kLongestUsualTrip});
  if (env_.now() - other.ended > kShunnedFor) return;
  if (both > usual_trip()) usual_ = {{}, env_.now(), both};
  if (both > kTick) all_slow_until_ = env_.now() + kUsualFor;
}

Duration PeerHealth::usual_trip() const {
  const Duration left = std::max(usual_.ended + kUsualFor - env_.now(), Duration());
  return usual_.length * (left / 1ms) / (kUsualFor / 1ms);
}

bool PeerHealth::is_late(const Address& peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return false;
  const Peer& known = found->second;
  return known.silent || (known.pinged && known.heard < *known.pinged &&
                          env_.now() - *known.pinged >= kTick + slack_for(known));
}

const Address* PeerHealth::Attempts::next() {
  const Time now = health_.env_.now();
  bool is_hopeful = false;
  bool is_prompt = false;
  for (size_t index = 0; index < waiting_.size(); ++index) {
    if (!waiting_[index]) continue;
    const Address& peer = peers_[index];
    health_.check(peer, std::max(last_asked_, now - kBetweenPings - 2 * health_.usual_trip()));
    is_hopeful = is_hopeful || !health_.peers_[peer].silent;
    is_prompt = is_prompt || !health_.is_late(peer);
  }
  if (is_prompt) return nullptr;
  if (waiting_.size() < peers_.size()) {
    if (!waiting_.empty()) CW_PROBE("cluster.next_peer_asked");
    last_asked_ = now;
    waiting_.push_back(true);
    return &peers_[waiting_.size() - 1];
  }
  if (is_hopeful) return nullptr;
  throw failure_.value_or(Error(ErrorCode::kTimeout, "{} does not answer", peers_.front()));
}

void PeerHealth::Attempts::note(size_t index, std::optional<Error> failure) {
  waiting_[index] = false;
  if (failure) {
    failure_ = failure;
    if (is_silence(*failure)) health_.check(peers_[index], health_.env_.now());
    return;
  }
  health_.heard(peers_[index]);
  for (size_t earlier = 0; earlier < index; ++earlier) {
    health_.shun(peers_[earlier]);
  }
}

}  // namespace chunkwise
