#include "balance/executor.h"

#include "base/probe.h"
#include "cluster/replicas/replica_calls.h"
#include "cluster/spread.h"

namespace chunkwise::balance {

namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kCommitTimeout = 5s;
constexpr Duration kCopyTimeout = 5min;
// A fresh tail starts with about this small a part of the old one, so that it is cheap to move.
constexpr uint32_t kTailSlivers = 16;
// Every node hears of every command, so a large cluster gets fewer and longer ones.
constexpr Duration kPausePerNode = 50us;
constexpr size_t kChangesInCommand = 1024;

}  // namespace

Task<> Executor::run(Action& action) {
  if (action.split) action.range = co_await split(action.range, *action.split);
  for (const Swap& step : action.swaps) {
    action.range = co_await swap(action.range, step, action.repairs);
  }
  if (action.merge_with) co_await merge(action.range, *action.merge_with);
}

Task<Epoch> Executor::commit(Command command) {
  const CommandResult result =
      co_await store_.client().submit(std::move(command), env_.now() + kCommitTimeout);
  co_await with_timeout(kCommitTimeout, store_.member().reach(result.epoch));
  co_return result.epoch;
}

Task<Epoch> Executor::commit_change(ChangeRanges::Change change, RangeVersion range) {
  const TableId table = current(range).table;
  const Key first = current(range).keys.begin;
  Future<Epoch> committed =
      waiting_.emplace_back(std::move(change), Promise<Epoch>()).second.future();
  if (committing_.empty()) committing_.spawn(commit_waiting());
  const Epoch epoch = co_await committed;
  const Layout& layout = store_.leader_layout();
  if (layout.table(table) != nullptr && layout.range_at(table, first).version == epoch)
    co_return epoch;
  throw Error(ErrorCode::kStale, "the change to range {} was refused", range.id);
}

Task<> Executor::commit_waiting() {
  while (!waiting_.empty()) {
    co_await env_.sleep_until(next_commit_);
    next_commit_ = env_.now() + kPausePerNode * std::ssize(store_.leader_layout().nodes());
    ChangeRanges command;
    std::vector<Promise<Epoch>> promises;
    for (; !waiting_.empty() && promises.size() < kChangesInCommand; waiting_.pop_front()) {
      command.changes.push_back(std::move(waiting_.front().first));
      promises.push_back(std::move(waiting_.front().second));
    }
    if (promises.size() > 1) CW_PROBE("balance.changes_joined");
    const Result<Epoch> epoch = co_await attempt(commit(std::move(command)));
    for (Promise<Epoch>& promise : promises) {
      promise.resolve(epoch);
    }
  }
}

const Range& Executor::current(RangeVersion range) const {
  return store_.leader_layout().require_range(range.id, range.version);
}

const NodeInfo& Executor::node(NodeId id) const {
  const NodeInfo* found = store_.leader_layout().node(id);
  if (found == nullptr) throw Error(ErrorCode::kStale, "node {} has left", id);
  return *found;
}

bool Executor::is_up(NodeId id) const {
  return observer_.health(node(id), store_.census(), env_.now()) == Health::kUp;
}

Task<std::vector<Key>> Executor::ask_for_cuts(RangeId range, NodeId advisor, uint32_t parts) {
  std::vector<Key> cuts =
      co_await env_.rpc().call(node(advisor).address, SuggestCuts{range, parts}, kCallTimeout);
  if (!cuts.empty()) co_return cuts;
  observer_.note_uncuttable(range, env_.now());
  throw Error(ErrorCode::kStale, "range {} has too few records to cut", range);
}

Task<RangeVersion> Executor::split(RangeVersion range, Split split) {
  const TableId table = current(range).table;
  std::vector<Key> cuts = co_await ask_for_cuts(range.id, split.advisor, split.parts);
  if (split.tail) {
    CW_PROBE("balance.tail_split");
    const Key last = (co_await ask_for_cuts(range.id, split.advisor, kTailSlivers)).back();
    if (cuts.back() < last) cuts.push_back(last);
  }
  const Epoch epoch = co_await commit_change(SplitRange{range.id, range.version, cuts}, range);
  CW_PROBE("balance.split");
  const std::vector<const Range*> tail =
      store_.leader_layout().ranges_in(table, {cuts.back(), cuts.back().successor()});
  if (tail.empty()) throw Error(ErrorCode::kStale, "the table has been dropped");
  co_return RangeVersion{tail.front()->id, epoch};
}

Task<ReplicaTicket> Executor::copy(RangeVersion range, NodeId target) {
  const Time queued = env_.now();
  const Semaphore::Permit slot =
      co_await copy_slots_.try_emplace(target, copies_per_node_).first->second.acquire();
  if (env_.now() > queued && (!is_up(target) || observer_.is_shunned(node(target), env_.now())))
    throw Error(ErrorCode::kStale, "node {} can no longer take copies", target);
  const Time deadline = env_.now() + kCopyTimeout;
  while (true) {
    const PrepareReplica request{current(range).id, range.version};
    auto ticket = co_await attempt(env_.rpc().call(node(target).address, request, kCallTimeout));
    if (ticket) {
      observer_.note_copy(target);
      co_return *ticket;
    }
    // Asking again joins the copy that is under way.
    const ErrorCode code = ticket.error().code();
    if (code == ErrorCode::kTimeout && is_up(target) && !store_.census().is_failing(node(target)) &&
        env_.now() < deadline) {
      continue;
    }
    if (code != ErrorCode::kStale) observer_.note_failed_copy(target, env_.now());
    throw ticket.error();
  }
}

Task<RangeVersion> Executor::swap(RangeVersion range, Swap swap, bool repairs) {
  MoveRange move{range.id, range.version};
  if (swap.added) move.added.push_back(co_await copy(range, swap.added));
  if (swap.removed) move.removed.push_back(swap.removed);
  // The copy took time. A good holder must not be dropped while one that has since failed stays,
  // unless that would put two copies together. One in maintenance has not failed.
  if (swap.removed && is_up(swap.removed) && store_.census().holds(node(swap.removed), range.id)) {
    const auto spread_without = [&](NodeId removed) {
      std::vector<NodeId> nodes = current(range).nodes();
      std::ranges::replace(nodes, removed, swap.added);
      return spread_of(store_.leader_layout(), nodes);
    };
    for (const Holder& holder : current(range).holders) {
      if (is_up(holder.node) || node(holder.node).maintenance ||
          spread_without(holder.node) < spread_without(swap.removed)) {
        continue;
      }
      CW_PROBE("balance.move_became_repair");
      move.removed = {holder.node};
    }
  }
  // A maintenance may also have begun meanwhile. Only a repair may count on a second such holder.
  const auto is_sound = [&](NodeId id) {
    if (store_.census().is_failing(node(id))) return false;
    if (repairs) return is_up(id) && store_.census().holds(node(id), range.id);
    return observer_.health(node(id), store_.census(), env_.now()) < Health::kLost;
  };
  const auto stays_in_maintenance = [&](NodeId id) {
    return node(id).maintenance && std::ranges::count(move.removed, id) == 0;
  };
  if (swap.added && node(swap.added).maintenance && std::ranges::any_of(move.removed, is_sound) &&
      std::ranges::any_of(current(range).nodes(), stays_in_maintenance)) {
    throw Error(ErrorCode::kStale, "node {} has gone into maintenance", swap.added);
  }
  const bool as_planned = !swap.removed || move.removed.front() == swap.removed;
  const Epoch epoch = co_await commit_change(std::move(move), range);
  CW_PROBE("balance.swap");
  if (!as_planned) throw Error(ErrorCode::kStale, "range {} has lost a holder", range.id);
  co_return RangeVersion{range.id, epoch};
}

Task<> Executor::merge(RangeVersion one, RangeVersion other) {
  if (current(other).keys.begin < current(one).keys.begin) std::swap(one, other);
  co_await commit_change(MergeRanges{one.id, one.version, other.id, other.version}, one);
  CW_PROBE("balance.merge");
}

}  // namespace chunkwise::balance
