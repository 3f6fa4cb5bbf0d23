#include "ingest/commit_pool.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kBetweenProposals = 10ms;
constexpr Duration kPatience = 1s;  // Most elections take less.
constexpr uint64_t kMostWaitingBytes = 1 << 20;

}  // namespace

struct CommitPool::PoolCommand {
  static constexpr std::string_view kMethod = "ingest.pool_command";
  // None if it was not proposed, because the sender has yet to hear of the present leader.
  using Reply = std::optional<LogReply>;

  Stamp seen;
  Bytes command;

  CW_FIELDS(seen, command)
};

NodeId choose_pool(const ClusterView& view, const Address& leader, const PeerHealth& health) {
  NodeId pool;
  for (const NodeId id : view.layout().dedicated()) {
    if (view.address_of(id) != leader && health.state(id) == PeerState::kGood) pool = id;
  }
  return pool;
}

CommitPool::CommitPool(Env& env, const ClusterView& view, LogClient& log, ClusterClient& client,
                       PeerHealth& health)
    : env_(env), view_(view), log_(log), client_(client), health_(health), service_(env.rpc()) {
  service_.serve<PoolCommand>([this](PoolCommand request) { return take(std::move(request)); });
  tasks_.spawn(propose_forever());
}

Task<CommandResult> CommitPool::submit(CommitChunk commit, Time deadline) {
  const NodeId pool = choose_pool(view_, log_.leader(), health_);
  if (!pool || !log_.seems_up()) co_return co_await client_.submit(std::move(commit), deadline);
  auto pooled = co_await attempt(health_.call(
      {view_.address_of(pool)}, PoolCommand{log_.seen(), encode_command(commit)}, kPatience));
  if (pooled && *pooled) {
    CW_PROBE("ingest.commit_pooled");
    log_.note((*pooled)->stamp);
    auto result = decode<CommandResult>((*pooled)->bytes);
    result.throw_if_refused();
    co_return result;
  }
  if (!pooled) health_.shun(pool);
  auto result = co_await attempt(client_.submit(std::move(commit), deadline));
  // Even a refusal does not rule out a commit, as the message may arrive again.
  if (!result) throw Error(ErrorCode::kOutcomeUnknown, "{}", result.error().what());
  co_return result.take();
}

Task<std::optional<LogReply>> CommitPool::take(PoolCommand request) {
  if (!log_.shares_leader(request.seen)) {
    co_await log_.read_index(env_.now() + kPatience);
    if (!log_.shares_leader(request.seen)) co_return std::nullopt;
  }
  if (waiting_bytes_ > kMostWaitingBytes) {
    throw Error(ErrorCode::kOverloaded, "{} has too many commits waiting", env_.address());
  }
  waiting_bytes_ += request.command.size();
  const Future<LogReply> reply = waiting_.emplace_back(std::move(request.command)).reply.future();
  arrived_.notify();
  co_return co_await reply.take();
}

Task<> CommitPool::propose_forever() {
  for (Pacer pacer; true; pacer.count(env_.now(), kBetweenProposals)) {
    while (waiting_.empty()) {
      co_await arrived_.wait();
    }
    co_await env_.sleep_until(pacer.ready());
    Semaphore::Permit slot = co_await slots_.acquire();
    waiting_bytes_ = 0;
    tasks_.spawn(propose(std::exchange(waiting_, {}), std::move(slot)));
  }
}

Task<> CommitPool::propose(std::vector<Waiting> group, Semaphore::Permit /*slot*/) {
  std::vector<Bytes> commands;
  commands.reserve(group.size());
  for (Waiting& each : group) {
    commands.push_back(std::move(each.command));
  }
  auto replies = co_await attempt(log_.propose_all(std::move(commands), env_.now() + kPatience));
  for (size_t index = 0; index < group.size(); ++index) {
    if (replies) {
      group[index].reply.set(std::move((*replies)[index]));
    } else {
      group[index].reply.fail(replies.failure());
    }
  }
}

}  // namespace chunkwise
