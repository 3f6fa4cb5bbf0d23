#include "cluster/log_route.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kSlack = 500ms;
constexpr Duration kLongestFeedQueue = 10s;
// Were all nodes to connect to a member at once, it would answer nobody for seconds.
constexpr Duration kTimeToConnectEach = 30ms;
constexpr Duration kConnectedFor = 2min;  // Less than the default of peer_idle_time.

}  // namespace

struct LogRoute::PassCall {
  static constexpr std::string_view kMethod = "cluster.pass_call";
  static constexpr bool kCancellable = true;
  using Reply = raft::PassedAnswer;

  raft::Call call;
  Duration::rep hold = 0;
  Hop hop = Hop::kRelay;  // What the sender takes the receiver for.

  CW_FIELDS(call, hold, hop)
};

struct LogRoute::PassFeed {
  static constexpr std::string_view kMethod = "cluster.pass_feed";
  static constexpr bool kCancellable = true;
  using Reply = std::optional<Feed>;  // None if those epochs have been trimmed.

  ReadFeed request;
  Duration::rep timeout = 0;

  CW_FIELDS(request, timeout)
};

LogRoute::LogRoute(Env& env, const ClusterView& view, LogClient& log, const LogMember& member,
                   MemberLink& members, PeerHealth& health, const ClusterSettings& settings)
    : env_(env),
      view_(view),
      log_(log),
      member_(member),
      members_(members),
      health_(health),
      settings_(settings),
      service_(env.rpc(), Priority::kUrgent) {
  log.take_detour(*this);
  service_.serve<PassCall>([this](PassCall request) {
    return log_.pass_on(std::move(request.call), /*may_detour=*/next().hop > request.hop,
                        env_.now() + Duration(request.hold));
  });
  service_.serve<PassFeed>([this](PassFeed request) { return pass_feed(std::move(request)); });
}

LogRoute::Step LogRoute::next() const {
  if (!sponsor_.empty()) return {Hop::kSponsor, {sponsor_}};
  if (!view_.has_relays() || !view_.self() ||
      std::ranges::count(member_.voters(), env_.address()) > 0) {
    return {};
  }
  std::vector<Address> peers = health_.relays();
  if (peers.front() != env_.address()) return {Hop::kRelay, std::move(peers)};
  peers = followers();
  return {peers.empty() ? Hop::kLeader : Hop::kFollower, std::move(peers)};
}

std::vector<Address> LogRoute::followers() const {
  std::vector<Address> followers;
  if (view_.layout().cells().size() <= settings_.direct_nodes) return followers;
  for (const NodeId id : view_.layout().dedicated()) {
    const Address& address = view_.address_of(id);
    if (address != log_.leader() && health_.state(address) < PeerState::kSilent &&
        !view_.passed_over().contains(id)) {
      followers.push_back(address);
    }
  }
  health_.rank(followers);
  followers.resize(std::min<size_t>(followers.size(), 2));
  return followers;
}

// The member to which this node's relay would pass a command, if the way to it is open and good.
std::optional<Address> LogRoute::short_cut() {
  const std::vector<Address> passing = followers();
  const Address member = passing.empty() ? log_.leader() : passing.front();
  if (member.empty() || health_.state(member) != PeerState::kGood) return std::nullopt;
  if (member != connected_ || env_.now() > connected_until_) {
    if (connecting_.empty()) connecting_.spawn(connect(member));
    return std::nullopt;
  }
  connected_until_ = env_.now() + kConnectedFor;
  return member;
}

Task<> LogRoute::connect(Address member) {
  co_await env_.sleep(
      env_.random().between(Duration(), std::ssize(view_.layout().nodes()) * kTimeToConnectEach));
  if (!co_await attempt(env_.rpc().call(member, raft::Locate{}, kSlack))) co_return;
  connected_ = std::move(member);
  connected_until_ = env_.now() + kConnectedFor;
}

Task<raft::PassedAnswer> LogRoute::send(raft::Call call, Duration hold) {
  Step step = next();
  // A write may have to read first, and slow relays must not hold it up either.
  if (step.hop == Hop::kRelay &&
      (std::holds_alternative<raft::Propose>(call.request) || health_.is_all_slow())) {
    // The first choice has just begun to offer the chunk to all the others.
    if (step.peers.size() > 1 && health_.state(step.peers[1]) == PeerState::kGood)
      std::swap(step.peers[0], step.peers[1]);
    if (std::optional<Address> member = short_cut()) {
      CW_PROBE("cluster.relay_skipped");
      step.peers.insert(step.peers.begin(), std::move(*member));
    }
  }
  CW_PROBE("cluster.call_passed");
  if (step.hop == Hop::kFollower) CW_PROBE("cluster.call_passed_to_follower");
  auto reply = co_await attempt(health_.call(
      std::move(step.peers), PassCall{std::move(call), hold.count(), step.hop}, hold + kSlack));
  if (!reply && is_silence(reply.error()) && step.hop == Hop::kSponsor) sponsor_.clear();
  co_return reply.take();
}

Task<Feed> LogRoute::read_feed(ReadFeed request, Duration timeout) {
  Step step = next();
  if (step.hop > Hop::kRelay) co_return co_await members_.call(std::move(request), timeout);
  CW_PROBE("cluster.feed_passed");
  const Epoch after = request.after;
  std::optional<Feed> feed =
      co_await health_.call(std::move(step.peers), PassFeed{std::move(request), timeout.count()},
                            timeout + kLongestFeedQueue);
  if (!feed) throw Error(ErrorCode::kStale, "the epochs after {} have been trimmed", after);
  co_return std::move(*feed);
}

Task<std::optional<Feed>> LogRoute::pass_feed(PassFeed request) {
  const Semaphore::Permit turn = co_await feed_turn_.acquire();
  auto feed = co_await attempt(members_.call(request.request, Duration(request.timeout)));
  if (!feed && feed.error().code() == ErrorCode::kStale) co_return std::nullopt;
  co_return feed.take();
}

}  // namespace chunkwise
