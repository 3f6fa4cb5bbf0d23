#include "cluster/gate.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kShunnedFor = 3s;
constexpr Duration kLongestPatience = 16s;
// A cell's oldest nodes may be the log's members, and its newest is its relay.
constexpr size_t kFirstSeat = 5;
constexpr Duration kLongestFeedQueue = 10s;

}  // namespace

struct Gate::PassCall {
  static constexpr std::string_view kMethod = "cluster.pass_call";
  static constexpr bool kCancellable = true;
  using Reply = raft::PassedAnswer;

  raft::Call call;
  Duration::rep hold = 0;
  bool to_sponsor = false;  // Which passes it to its own gate.

  CW_FIELDS(call, hold, to_sponsor)
};

struct Gate::PassFeed {
  static constexpr std::string_view kMethod = "cluster.pass_feed";
  static constexpr bool kCancellable = true;
  using Reply = std::optional<Feed>;  // None if those epochs have been trimmed.

  ReadFeed request;
  Duration::rep timeout = 0;

  CW_FIELDS(request, timeout)
};

Gate::Gate(Env& env, const ClusterView& view, LogClient& log, const LogMember& member,
           MemberLink& members, PeerHealth& health, const ClusterSettings& settings)
    : env_(env),
      view_(view),
      log_(log),
      member_(member),
      members_(members),
      health_(health),
      settings_(settings),
      service_(env.rpc()) {
  log.take_detour(*this);
  service_.serve<PassCall>([this](PassCall request) { return pass_call(std::move(request)); });
  service_.serve<PassFeed>([this](PassFeed request) { return pass_feed(std::move(request)); });
}

bool Gate::is_crowded() const {
  return view_.layout().nodes().size() > settings_.funnel_nodes;
}

Address Gate::choose() {
  if (!view_.self()) return {};
  std::erase_if(shunned_until_, [&](const auto& entry) { return entry.second <= env_.now(); });
  const std::vector<NodeId>& cell = view_.layout().cells().at(view_.cell());
  const size_t first = std::min(cell.size() / 2, kFirstSeat);
  for (size_t tries = 0; tries < cell.size(); ++tries) {
    const NodeInfo& node = *view_.layout().node(cell[(first + tries) % cell.size()]);
    if (node.takes_data() && !view_.is_suspect(node.id) && !shunned_until_.contains(node.address)) {
      return node.id == view_.self() ? Address() : node.address;
    }
  }
  return {};
}

// A gate that answers with a failure may be cut off from the log, but more likely the log is down.
// Going through all gates would then only give it more callers, so that is done ever more slowly.
void Gate::note_failure(const Address& gate, const Error& error) {
  if (error.code() == ErrorCode::kOverloaded) return;
  Duration shunned_for = kShunnedFor;
  if (!is_silence(error)) {
    if (env_.now() < patient_until_) return;
    patience_ = std::min(2 * patience_, kLongestPatience);
    patient_until_ = env_.now() + patience_;
    shunned_for = 4 * patience_;
  }
  CW_PROBE("cluster.gate_shunned");
  shunned_until_[gate] = env_.now() + shunned_for;
}

Address Gate::next_hop() {
  if (!sponsor_.empty()) return sponsor_;
  if (!is_crowded() || !view_.self() || view_.monitor_of(view_.cell()) == view_.self() ||
      std::ranges::count(member_.voters(), env_.address()) > 0) {
    return {};
  }
  return choose();
}

Task<raft::PassedAnswer> Gate::send(Address hop, raft::Call call, Duration hold) {
  CW_PROBE("cluster.call_passed");
  PassCall request{std::move(call), hold.count(), hop == sponsor_};
  auto reply = co_await attempt(this->call(hop, std::move(request), hold));
  if (!reply && is_silence(reply.error()) && hop == sponsor_) sponsor_.clear();
  co_return reply.take();
}

Task<raft::PassedAnswer> Gate::pass_call(PassCall request) {
  return log_.pass_on(std::move(request.call), request.to_sponsor && sponsor_.empty(),
                      env_.now() + Duration(request.hold));
}

Task<Feed> Gate::read_feed(ReadFeed request, Duration timeout) {
  const Address gate = next_hop();
  if (gate.empty()) co_return co_await members_.call(std::move(request), timeout);
  CW_PROBE("cluster.feed_passed");
  const Epoch after = request.after;
  std::optional<Feed> feed = co_await call(gate, PassFeed{std::move(request), timeout.count()},
                                           timeout + kLongestFeedQueue);
  if (!feed) throw Error(ErrorCode::kStale, "the epochs after {} have been trimmed", after);
  co_return std::move(*feed);
}

Task<std::optional<Feed>> Gate::pass_feed(PassFeed request) {
  const Semaphore::Permit turn = co_await feed_turn_.acquire();
  auto feed = co_await attempt(members_.call(request.request, Duration(request.timeout)));
  if (!feed && feed.error().code() == ErrorCode::kStale) co_return std::nullopt;
  co_return feed.take();
}

}  // namespace chunkwise
