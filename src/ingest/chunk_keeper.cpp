#include "ingest/chunk_keeper.h"

#include <absl/container/flat_hash_map.h>

#include "ingest/chunk_calls.h"

namespace chunkwise {
namespace {

constexpr size_t kChunksAtOnce = 1024;
constexpr int kHoldersAtOnce = 24;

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

bool ChunkKeeper::whole_through(Epoch epoch) const {
  return doubtful_chunks(epoch).empty();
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
    std::map<NodeId, Chunks> doubtful = doubtful_chunks(settled);
    // Holders take turns, since all are doubtful during a bulk load or after a power cut.
    for (int tended = 0; tended < kHoldersAtOnce && !doubtful.empty(); ++tended) {
      auto next = doubtful.upper_bound(last_tended_);
      auto entry = doubtful.extract(next == doubtful.end() ? doubtful.begin() : next);
      last_tended_ = entry.key();
      if (!busy_.insert(last_tended_).second) continue;
      tasks_.spawn(tend(last_tended_, std::move(entry.mapped())));
    }
  }
}

std::map<NodeId, ChunkKeeper::Chunks> ChunkKeeper::doubtful_chunks(Epoch through) const {
  absl::flat_hash_map<uint64_t, Trust> trust;
  std::vector<std::pair<const CommittedChunk*, NodeId>> copies;
  const auto note = [&](const CommittedChunk& chunk, bool is_in_feed) {
    if (chunk.epoch > through) return;
    for (const NodeId holder : chunk.info.holders) {
      const auto [found, is_new] = trust.try_emplace(holder.value);
      if (is_new) found->second = trust_in(holder);
      const auto& [confirmed, vouched] = found->second;
      if (chunk.epoch <= confirmed ||
          (is_in_feed && vouched.after < chunk.epoch && chunk.epoch <= vouched.through)) {
        continue;
      }
      copies.emplace_back(&chunk, holder);
    }
  };
  for (const CommittedChunk& chunk : state_.chunks()) {
    note(chunk, /*is_in_feed=*/chunk.epoch > state_.horizon().trim);
  }
  for (const CommittedChunk& part : state_.loads().staged()) {
    note(part, /*is_in_feed=*/false);
  }
  std::ranges::sort(copies, {}, [](const auto& copy) {
    return std::pair(copy.first->epoch, copy.first->info.id);
  });
  std::map<NodeId, Chunks> doubtful;
  for (const auto& [chunk, holder] : copies) {
    Chunks& chunks = doubtful[holder];
    if (chunks.size() < kChunksAtOnce || chunks.back().epoch == chunk->epoch) {
      chunks.push_back(*chunk);
    }
  }
  return doubtful;
}

Task<> ChunkKeeper::tend(NodeId holder, Chunks chunks) {
  if (is_leaving(holder)) {
    co_await attempt(rehome(holder, std::move(chunks)));
  } else if (census_.silence(holder, env_.now()) < settings_.suspect_after()) {
    co_await attempt(confirm(*state_.layout().node(holder), std::move(chunks)));
  }
  busy_.erase(holder);
}

Task<> ChunkKeeper::confirm(NodeInfo holder, Chunks chunks) {
  const Epoch through = chunks.back().epoch;
  co_await send(holder, std::move(chunks));
  confirmed_[holder.id] = {holder.incarnation, through};
}

Task<> ChunkKeeper::rehome(NodeId holder, Chunks chunks) {
  // Chunks with the same holders go to the same new one.
  std::map<std::set<NodeId>, Chunks> groups;
  for (CommittedChunk& chunk : chunks) {
    std::set<NodeId> holders(chunk.info.holders.begin(), chunk.info.holders.end());
    groups[std::move(holders)].push_back(std::move(chunk));
  }
  for (auto& [holders, group] : groups) {
    const NodeInfo* chosen = new_holder(group.front().info, holder);
    if (chosen == nullptr) continue;
    const NodeInfo target = *chosen;
    RehomeChunks command{{}, holder, target.id, target.incarnation};
    for (const CommittedChunk& chunk : group) {
      command.chunks.push_back(chunk.ref());
    }
    if (!co_await attempt(send(target, std::move(group)))) continue;
    co_await client_.submit(std::move(command), env_.now() + 5s);
  }
}

Task<> ChunkKeeper::send(const NodeInfo& node, Chunks chunks) {
  uint64_t bytes = 0;
  for (const CommittedChunk& chunk : chunks) {
    bytes += chunk.info.bytes;
  }
  co_await env_.rpc().call(node.address, KeepChunks{std::move(chunks)},
                           5s + 10 * transfer_allowance(bytes));
}

const NodeInfo* ChunkKeeper::new_holder(const ChunkInfo& chunk, NodeId old) const {
  const Layout& layout = state_.layout();
  const NodeInfo* best = nullptr;
  std::tuple<bool, bool, bool, uint64_t> best_cost;
  for (const auto& [id, node] : layout.nodes()) {
    if (chunk.held_by(id) || is_leaving(id) ||
        census_.silence(id, env_.now()) > settings_.suspect_after()) {
      continue;
    }
    bool shares_domain = false;
    bool other_cell = false;
    for (const NodeId holder : chunk.holders) {
      const NodeInfo* other = holder == old ? nullptr : layout.node(holder);
      shares_domain = shares_domain || (other != nullptr && other->domain == node.domain);
      other_cell = other_cell || (other != nullptr && other->cell != node.cell);
    }
    const std::tuple cost(shares_domain, node.dedicated, other_cell, env_.random().next());
    if (best != nullptr && cost >= best_cost) continue;
    best = &node;
    best_cost = cost;
  }
  return best;
}

ChunkKeeper::Trust ChunkKeeper::trust_in(NodeId holder) const {
  Trust trust;
  if (is_leaving(holder)) return trust;
  const NodeInfo& node = *state_.layout().node(holder);
  if (auto found = confirmed_.find(holder);
      found != confirmed_.end() && found->second.incarnation == node.incarnation) {
    trust.confirmed = found->second.through;
  }
  if (const NodeReport* report = census_.report(node)) trust.vouched = report->chunks;
  return trust;
}

bool ChunkKeeper::is_leaving(NodeId node) const {
  const NodeInfo* info = state_.layout().node(node);
  if (info == nullptr || info->draining) return true;
  const NodeReport* report = census_.report(*info);
  return (report != nullptr && report->disk_failing) ||
         census_.absence(node, env_.now()) > settings_.rehome_after;
}

}  // namespace chunkwise
