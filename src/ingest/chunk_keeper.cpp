#include "ingest/chunk_keeper.h"

#include "ingest/chunk_calls.h"

namespace chunkwise {
namespace {

constexpr size_t kChunksInCall = 1024;
constexpr size_t kChunksInTurn = 16 * kChunksInCall;
constexpr size_t kHoldersAtOnce = 32;

// Each gets at least one call.
std::vector<std::vector<CommittedChunk>> in_calls(std::vector<CommittedChunk> chunks) {
  std::vector<std::vector<CommittedChunk>> calls(1);
  for (CommittedChunk& chunk : chunks) {
    if (calls.back().size() == kChunksInCall) calls.emplace_back();
    calls.back().push_back(std::move(chunk));
  }
  return calls;
}

bool is_unfit(const Census& census, const NodeInfo& node) {
  const NodeReport* report = census.report(node);
  return report != nullptr && (report->disk_failing || report->cut_off);
}

}  // namespace

ChunkKeeper::ChunkKeeper(Env& env, const LogMember& member, const ClusterState& state,
                         const Census& census, ClusterClient& client,
                         const ClusterSettings& settings)
    : env_(env),
      member_(member),
      state_(state),
      census_(census),
      client_(client),
      settings_(settings) {
  tasks_.spawn(keep_forever());
}

// A few nodes are asked at once. Many are left to their heartbeats, which cost the leader less.
Task<ChunkKeeper::Roll> ChunkKeeper::call_roll() {
  const Time began = env_.now();
  const Time end = began + longest_roll_call(settings_);
  const Epoch epoch = state_.horizon().epoch;
  std::set<NodeId> asked;
  for (Duration pause = 2ms; true; pause = std::min(2 * pause, settings_.heartbeat_interval / 2)) {
    Roll roll{epoch};
    ByHolder doubtful = unconfirmed(epoch);
    bool is_waiting = false;
    for (const auto& [id, node] : state_.layout().nodes()) {
      if (!can_store(node)) continue;
      const Confirmed* confirmed = trust_in(id).confirmed;
      if ((census_.report(node) != nullptr &&
           census_.silence(id, env_.now()) <= env_.now() - began) ||
          (confirmed != nullptr && confirmed->last >= began)) {
        roll.present.insert(id);
        if (!doubtful.contains(id)) continue;
      }
      if (state_.layout().nodes().size() <= kHoldersAtOnce && !confirming_.busy.contains(id) &&
          asked.insert(id).second) {
        begin(confirming_, &ChunkKeeper::confirm, id, doubtful[id]);
      }
      is_waiting = is_waiting || !asked.contains(id) || confirming_.busy.contains(id);
    }
    if (!is_waiting || env_.now() >= end) co_return roll;
    co_await env_.sleep_until(std::min(end, env_.now() + pause));
  }
}

void ChunkKeeper::visit(Epoch epoch, const Visitor& visitor) const {
  absl::flat_hash_map<uint64_t, Trust> trust;
  std::vector<NodeId> synced_on;
  const auto note = [&](const CommittedChunk& chunk, bool is_in_feed) {
    synced_on.clear();
    for (const NodeId holder : chunk.info.holders) {
      const auto [found, is_new] = trust.try_emplace(holder.value);
      if (is_new) found->second = trust_in(holder);
      const auto& [confirmed, vouched] = found->second;
      if ((is_in_feed && vouched.after < chunk.epoch && chunk.epoch <= vouched.through) ||
          (confirmed != nullptr && confirmed->chunks.contains(chunk.info.id.value))) {
        synced_on.push_back(holder);
      }
    }
    visitor(chunk, synced_on);
  };
  for (const CommittedChunk& chunk : state_.chunks()) {
    // A load's parts were staged before their epoch.
    if (chunk.epoch > epoch && chunk.info.kind != ChunkKind::kLoadPart) continue;
    note(chunk, /*is_in_feed=*/chunk.epoch > state_.horizon().trim);
  }
  for (const CommittedChunk& part : state_.loads().staged()) {
    if (part.epoch <= epoch) note(part, /*is_in_feed=*/false);
  }
}

Spread ChunkKeeper::spread_up() const {
  return widest_spread(state_.layout(),
                       [&](const NodeInfo& node) { return node.takes_data() && can_store(node); });
}

Task<> ChunkKeeper::keep_forever() {
  while (true) {
    // Newer chunks may still be on their way to their third holder.
    const Epoch settled = state_.horizon().epoch;
    co_await env_.sleep(4 * settings_.heartbeat_interval);
    if (!member_.is_leader()) {
      confirmed_.clear();
      continue;
    }
    forget_trimmed();
    ByHolder doubtful = unconfirmed(settled);
    std::erase_if(doubtful, [&](const auto& entry) {
      const NodeInfo* node = state_.layout().node(entry.first);
      return node == nullptr || !can_store(*node);
    });
    take_turns(confirming_, &ChunkKeeper::confirm, std::move(doubtful));
    take_turns(rehoming_, &ChunkKeeper::rehome, misplaced(settled));
  }
}

void ChunkKeeper::forget_trimmed() {
  std::erase_if(confirmed_, [&](const auto& entry) { return !state_.layout().node(entry.first); });
  absl::flat_hash_set<uint64_t> live;
  visit(kLastEpoch, [&](const CommittedChunk& chunk, std::span<const NodeId> /*synced_on*/) {
    live.insert(chunk.info.id.value);
  });
  for (auto& [holder, confirmed] : confirmed_) {
    absl::erase_if(confirmed.chunks, [&](uint64_t id) { return !live.contains(id); });
  }
}

ChunkKeeper::ByHolder ChunkKeeper::unconfirmed(Epoch through) const {
  ByHolder doubtful;
  visit(through, [&](const CommittedChunk& chunk, std::span<const NodeId> synced_on) {
    for (const NodeId holder : chunk.info.holders) {
      if (std::ranges::count(synced_on, holder) == 0) doubtful[holder].push_back(&chunk);
    }
  });
  return doubtful;
}

ChunkKeeper::ByHolder ChunkKeeper::misplaced(Epoch through) const {
  const Layout& layout = state_.layout();
  const Spread widest = spread_up();
  const auto to_leave = [&](const std::vector<NodeId>& holders) {
    std::vector<NodeId> leaving;
    if (holders.size() < layout.copies()) return std::vector{NodeId{}};
    std::ranges::copy_if(holders, std::back_inserter(leaving),
                         [&](NodeId holder) { return is_leaving(holder); });
    if (leaving.empty() && spread_of(layout, holders) < widest) {
      leaving.push_back(most_crowded(layout, holders));
    }
    return leaving;
  };
  // Many chunks have the same holders.
  std::map<std::vector<NodeId>, std::vector<NodeId>> known;
  ByHolder moving;
  visit(through, [&](const CommittedChunk& chunk, std::span<const NodeId> /*synced_on*/) {
    const auto [found, is_new] = known.try_emplace(chunk.info.holders);
    if (is_new) found->second = to_leave(chunk.info.holders);
    for (const NodeId holder : found->second) {
      moving[holder].push_back(&chunk);
    }
  });
  return moving;
}

// All holders are in doubt during a bulk load, or after a power cut.
void ChunkKeeper::take_turns(Rota& rota, Treatment treatment, ByHolder work) {
  for (size_t begun = 0; begun < kHoldersAtOnce && !work.empty(); ++begun) {
    const auto next = work.upper_bound(rota.last);
    const auto entry = work.extract(next == work.end() ? work.begin() : next);
    rota.last = entry.key();
    begin(rota, treatment, entry.key(), entry.mapped());
  }
}

void ChunkKeeper::begin(Rota& rota, Treatment treatment, NodeId holder,
                        std::span<const CommittedChunk* const> chunks) {
  if (!rota.busy.insert(holder).second) return;
  Chunks copies;
  for (const CommittedChunk* chunk : chunks | std::views::take(kChunksInTurn)) {
    copies.push_back(*chunk);
  }
  tasks_.spawn([this, &rota, treatment, holder, copies = std::move(copies)]() mutable -> Task<> {
    co_await attempt((this->*treatment)(holder, std::move(copies)));
    rota.busy.erase(holder);
  });
}

Task<> ChunkKeeper::confirm(NodeId holder, Chunks chunks) {
  for (Chunks& some : in_calls(std::move(chunks))) {
    const NodeInfo* node = state_.layout().node(holder);
    if (node == nullptr) co_return;
    co_await send(*node, std::move(some));
  }
}

Task<> ChunkKeeper::rehome(NodeId holder, Chunks chunks) {
  // Chunks with the same holders go to the same new one.
  std::map<std::set<NodeId>, Chunks> groups;
  for (CommittedChunk& chunk : chunks) {
    std::set<NodeId> holders(chunk.info.holders.begin(), chunk.info.holders.end());
    groups[std::move(holders)].push_back(std::move(chunk));
  }
  for (auto& [holders, group] : groups) {
    for (const Chunks& some : in_calls(std::move(group))) {
      const NodeInfo* chosen = new_holder(some.front().info, holder);
      if (chosen == nullptr) break;
      RehomeChunks command{{}, holder, chosen->id, chosen->incarnation};
      auto missing = co_await attempt(send(*chosen, some));
      if (!missing) break;
      for (const CommittedChunk& chunk : some) {
        if (!missing->contains(chunk.info.id)) command.chunks.push_back(chunk.ref());
      }
      if (!command.chunks.empty()) co_await client_.submit(std::move(command), env_.now() + 5s);
    }
  }
}

// Gives those that the node could not get.
Task<std::set<ChunkId>> ChunkKeeper::send(NodeInfo node, Chunks chunks) {
  uint64_t bytes = 0;
  std::vector<ChunkId> ids;
  for (const CommittedChunk& chunk : chunks) {
    bytes += chunk.info.bytes;
    ids.push_back(chunk.info.id);
  }
  const Time asked = env_.now();
  HeldChunks held = co_await env_.rpc().call(node.address, KeepChunks{std::move(chunks)},
                                             5s + 10 * transfer_allowance(bytes));
  Confirmed& confirmed = confirmed_[node.id];
  if (confirmed.incarnation != held.incarnation || confirmed.losses != held.losses) {
    confirmed = {held.incarnation, held.losses};
  }
  confirmed.last = std::max(confirmed.last, asked);
  for (const ChunkId id : ids) {
    if (!held.missing.contains(id)) confirmed.chunks.insert(id.value);
  }
  co_return std::move(held.missing);
}

const NodeInfo* ChunkKeeper::new_holder(const ChunkInfo& chunk, NodeId old) const {
  const Layout& layout = state_.layout();
  const NodeInfo* best = nullptr;
  std::tuple<Spread, bool, bool, uint64_t> best_cost;
  std::vector<NodeId> staying = chunk.holders;
  std::erase(staying, old);
  for (const auto& [id, node] : layout.nodes()) {
    if (chunk.held_by(id) || node.draining || !can_store(node)) continue;
    const bool other_cell = std::ranges::any_of(staying, [&](NodeId holder) {
      const NodeInfo* other = layout.node(holder);
      return other != nullptr && other->cell != node.cell;
    });
    const std::tuple cost(spread_with(layout, staying, id).lack(), node.dedicated, other_cell,
                          env_.random().next());
    if (best != nullptr && cost >= best_cost) continue;
    best = &node;
    best_cost = cost;
  }
  return best;
}

ChunkKeeper::Trust ChunkKeeper::trust_in(NodeId holder) const {
  Trust trust;
  const NodeInfo* node = state_.layout().node(holder);
  if (node == nullptr) return trust;
  if (const NodeReport* report = census_.report(*node)) trust.vouched = report->chunks;
  if (const auto found = confirmed_.find(holder);
      found != confirmed_.end() && found->second.incarnation == node->incarnation) {
    if (found->second.losses >= trust.vouched.losses) trust.confirmed = &found->second;
    if (found->second.losses > trust.vouched.losses) trust.vouched = {};
  }
  return trust;
}

bool ChunkKeeper::can_store(const NodeInfo& node) const {
  return census_.silence(node.id, env_.now()) <= settings_.suspect_after() &&
         !is_unfit(census_, node);
}

bool ChunkKeeper::is_leaving(NodeId node) const {
  const NodeInfo* info = state_.layout().node(node);
  return info == nullptr || info->draining || is_unfit(census_, *info) ||
         census_.absence(node, env_.now()) > settings_.rehome_after;
}

}  // namespace chunkwise
