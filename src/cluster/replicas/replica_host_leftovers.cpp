// Letting go of what the disk has and the node does not use. The layout alone cannot allow that:
// the folder may have been written at another address, or the holders may have lost their disks
// since.
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "cluster/replicas/replica_host.h"

namespace chunkwise {
namespace {

constexpr size_t kReplicasInOneOffer = 1024;
constexpr Duration kOfferTimeout = 2s;
constexpr Duration kWarnAfter = 10s;
constexpr Duration kWarnAgainAfter = 10min;

}  // namespace

bool ReplicaHost::is_leftover(const Replica& replica) const {
  const TableId table = replica.label().table;
  return !replica.retired() && view_.layout().table(table) != nullptr &&
         first_wanted(table, replica.keys()) == nullptr && in_use_in(table, replica.keys()).empty();
}

Task<> ReplicaHost::drop_leftovers_forever() {
  for (Time warn_at = env_.now() + kWarnAfter; true;
       co_await env_.sleep(settings_.heartbeat_interval)) {
    std::vector<ReplicaPtr> stored;
    if (in_use_.size() != store_.replicas().size()) stored = store_.replicas();
    size_t kept = 0;
    for (; !stored.empty(); co_await env_.yield()) {
      std::vector<ReplicaPtr> some;
      TableKeys::Intervals keys;
      Epoch through;
      for (size_t seen = 0; seen < kReplicasInOneOffer && !stored.empty();
           ++seen, stored.pop_back()) {
        if (!is_leftover(*stored.back())) continue;
        const Replica& replica = *some.emplace_back(stored.back());
        keys[replica.label().table].push_back(replica.keys());
        through = std::max(through, replica.complete());
      }
      const TableKeys unsure = co_await offer(TableKeys(std::move(keys)), through);
      for (const ReplicaPtr& replica : some) {
        if (!is_leftover(*replica) || replica->complete() > through) continue;
        const bool is_needed = unsure.of(replica->label().table).overlaps(replica->keys());
        kept += is_needed;
        if (!is_needed) store_.drop(replica);
      }
    }
    if (kept == 0) warn_at = env_.now() + kWarnAfter;
    if (env_.now() < warn_at) continue;
    warn_at = env_.now() + kWarnAgainAfter;
    CW_PROBE("cluster.leftover_kept");
    spdlog::warn(
        "{} keeps {} copies of ranges that are not its own, until their holders have them. If its "
        "folder last ran at another address, start it at that one",
        env_.address(), kept);
  }
}

// They hold nothing after the epoch at which the node joined.
Task<> ReplicaHost::release_remnants(Epoch joined) {
  if (!store_.has_remnants()) co_return;
  const TableKeys unsure = co_await offer(TableKeys(store_.keys_of_remnants()), joined);
  TableKeys::Intervals lacking;
  const auto is_behind = [&](const ReplicaPtr& replica) { return replica->complete() < joined; };
  for (const Range* range : view_.layout().ranges_on(view_.self())) {
    if (!missing(range->table, range->keys).empty() ||
        std::ranges::any_of(replicas_in(range->table, range->keys), is_behind)) {
      lacking[range->table].push_back(range->keys);
    }
  }
  store_.keep_remnants_of(unsure.unite(TableKeys(std::move(lacking))).tables());
}

Task<TableKeys> ReplicaHost::offer(TableKeys keys, Epoch through) {
  std::map<RangeId, Range> ranges;
  std::map<NodeId, std::vector<RangeId>> by_holder;
  for (const auto& [table, set] : keys.tables()) {
    for (const KeyInterval& interval : set.intervals()) {
      for (const Range* range : view_.layout().ranges_in(table, interval)) {
        if (range->holder(view_.self()) != nullptr || !ranges.emplace(range->id, *range).second)
          continue;
        for (const Holder& holder : range->holders) {
          if (!view_.is_suspect(holder.node)) by_holder[holder.node].push_back(range->id);
        }
      }
    }
  }
  Completions<OfferLeftovers::Reply> calls;
  for (auto& [node, ids] : by_holder) {
    calls.add(env_.rpc().call(view_.address_of(node),
                              OfferLeftovers{view_.self(), through, std::move(ids)},
                              kOfferTimeout));
  }
  std::map<RangeId, size_t> copies;
  while (calls.pending() > 0) {
    auto call = co_await calls.next();
    for (const RangeId id : call.result ? call.result.take() : OfferLeftovers::Reply()) {
      ++copies[id];
    }
  }
  TableKeys::Intervals unsure;
  for (const auto& [id, range] : ranges) {
    if (copies[id] < majority_of(range.holders.size())) unsure[range.table].push_back(range.keys);
  }
  co_return TableKeys(std::move(unsure));
}

OfferLeftovers::Reply ReplicaHost::take_offer(const OfferLeftovers& offer) {
  const auto is_behind = [&](const ReplicaPtr& replica) {
    return replica->complete() < offer.through;
  };
  OfferLeftovers::Reply whole;
  for (const RangeId id : offer.ranges) {
    const Range* range = view_.layout().range(id);
    if (range == nullptr || range->holder(view_.self()) == nullptr) continue;
    if (missing(range->table, range->keys).empty() &&
        std::ranges::none_of(replicas_in(range->table, range->keys), is_behind)) {
      whole.push_back(id);
      offers_.erase(id);
    } else {
      offers_[id].insert(offer.node);
    }
  }
  return whole;
}

std::vector<NodeId> ReplicaHost::offers_of(RangeId range) const {
  std::vector<NodeId> nodes;
  if (const auto found = offers_.find(range); found != offers_.end()) {
    std::ranges::copy_if(found->second, std::back_inserter(nodes),
                         [&](NodeId node) { return view_.layout().node(node) != nullptr; });
  }
  return nodes;
}

ReplicaPtr ReplicaHost::source_of(TableId table, const Key& key) const {
  const KeyInterval keys{key, key.successor()};
  std::vector<ReplicaPtr> found = replicas_in(table, keys);
  if (!found.empty()) return found.front();
  found = stored_in(TableKeys({{table, {keys}}}));
  std::erase_if(found,
                [&](const ReplicaPtr& each) { return each->damaged() || !is_leftover(*each); });
  return found.empty() ? nullptr : std::ranges::max(found, {}, &Replica::complete);
}

}  // namespace chunkwise
