// The state machine's history of chunks and layout changes: reading it, and trimming it.
#include "base/probe.h"
#include "cluster/layout_size.h"
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

uint64_t bytes_of(const CommittedChunk& chunk, ChunkKind kind) {
  return chunk.info.kind == kind ? chunk.info.bytes : 0;
}

// A feed ends with the epoch in which its chunks' descriptions pass this, or its changes do.
constexpr uint64_t kFeedBytes = uint64_t{16} << 20;

template <class History>
auto first_after(History& history, Epoch epoch) {
  return std::ranges::upper_bound(history, epoch, {}, [](const auto& item) { return item.epoch; });
}

// None if they are too many to be worth listing, or a table has gone.
std::optional<std::set<RangeId>> ranges_of(const Layout& layout, const TableKeys& keys) {
  constexpr size_t kMost = 1024;
  std::set<RangeId> ids;
  for (const auto& [table, set] : keys.tables()) {
    if (layout.table(table) == nullptr) return std::nullopt;
    for (const KeyInterval& interval : set.intervals()) {
      for (std::optional<Key> at = interval.begin; at && interval.contains(*at);) {
        const Range& range = layout.range_at(table, *at);
        ids.insert(range.id);
        if (ids.size() > kMost) return std::nullopt;
        at = range.keys.end;
      }
    }
  }
  return ids.empty() ? std::nullopt : std::optional(std::move(ids));
}

// The first of `kept` names a parked chunk, and the others take its place. A repeat finds none.
void divide(std::vector<CommittedChunk>& chunks, std::span<const CommittedChunk> kept) {
  const auto whole = std::ranges::find(chunks, kept.front().ref(), &CommittedChunk::ref);
  if (whole == chunks.end()) return;
  CW_PROBE("cluster.parked_chunk_divided");
  chunks.insert(chunks.erase(whole), kept.begin() + 1, kept.end());
}

// The nodes that the trim leaves behind, or finds to have caught up.
LayoutChange change_of_standing(const Layout& layout, const Trim& trim, Epoch epoch) {
  LayoutChange change;
  for (const NodeId id : trim.left_behind) {
    const NodeInfo* node = layout.node(id);
    if (node == nullptr || node->left_behind) continue;
    CW_PROBE("cluster.node_left_behind");
    change.nodes.emplace_back(*node).left_behind = epoch;
  }
  for (const NodeId id : trim.caught_up) {
    const NodeInfo* node = layout.node(id);
    if (node == nullptr || !node->left_behind || node->left_behind > trim.layout_version) continue;
    CW_PROBE("cluster.node_caught_up");
    change.nodes.emplace_back(*node).left_behind = {};
  }
  return change;
}

}  // namespace

Feed ClusterState::read_feed(const ReadFeed& request) const {
  if (request.after < horizon().trim && !is_parked(request.only, request.after)) {
    throw Error(ErrorCode::kStale, "epochs through {} have been trimmed", horizon().trim);
  }
  Feed feed{horizon()};
  Epoch& through = feed.horizon.epoch;
  through = std::min(through, request.through);
  uint64_t bytes = 0;
  uint64_t described = 0;
  // Random keys have bounds that take in every range, though few ranges get any.
  const std::optional<std::set<RangeId>> wanted = ranges_of(layout_, request.only);
  for (auto chunk = first_after(writes_.chunks, request.after);
       chunk != writes_.chunks.end() && chunk->epoch <= through; ++chunk) {
    if (!request.only.empty() && !request.only.overlaps(chunk->info.bounds)) continue;
    if (wanted && !chunk->info.touched.may_include(*wanted)) {
      CW_PROBE("cluster.untouched_chunk_left_out");
      continue;
    }
    feed.chunks.push_back(*chunk);
    if (chunk->info.bytes <= request.brief_up_to) feed.chunks.back().info.touched = {};
    bytes += bytes_of(*chunk, ChunkKind::kBatches) + bytes_of(*chunk, ChunkKind::kParked);
    described += feed.chunks.back().info.described_bytes();
    if (bytes >= request.max_bytes || described >= kFeedBytes) through = chunk->epoch;
  }
  // Replicas that wait for a chunk ask for its epoch alone.
  if (!request.only.empty() && request.through == request.after.next()) {
    for (CommittedChunk& chunk : feed.chunks) {
      chunk.info.touched = chunk.info.touched.renewed(layout_, chunk.info.bounds, writes_.changes);
    }
  }
  if (!request.only.empty()) return feed;
  described = 0;
  for (auto change = first_after(writes_.changes, request.after);
       change != writes_.changes.end() && change->epoch <= through; ++change) {
    feed.changes.push_back(*change);
    described += described_bytes(*change);
    if (described >= kFeedBytes) through = change->epoch;
  }
  feed.chunks.erase(first_after(feed.chunks, through), feed.chunks.end());
  // Merges forget the epochs of older writes, which an expiry beyond this feed may tell apart.
  if (through < horizon().epoch) feed.horizon.retention = {};
  return feed;
}

std::vector<const Range*> ClusterState::ranges_changed_after(Epoch epoch) const {
  std::vector<const Range*> ranges;
  for (auto change = first_after(writes_.changes, epoch); change != writes_.changes.end();
       ++change) {
    for (const Range& changed : change->ranges) {
      if (const Range* range = layout_.range(changed.id)) ranges.push_back(range);
    }
  }
  return ranges;
}

bool ClusterState::is_parked(const TableKeys& keys, Epoch after) const {
  for (const auto& [table, set] : keys.tables()) {
    if (layout_.table(table) == nullptr) return false;
    for (const KeyInterval& interval : set.intervals()) {
      for (const Range* range : layout_.ranges_in(table, interval)) {
        if (!range->parked_after || after < *range->parked_after) return false;
      }
    }
  }
  return !keys.empty();
}

void ClusterState::run(const ChangeRanges& all, CommandResult& /*result*/) {
  for (const ChangeRanges::Change& change : all.changes) {
    try {
      change_layout(std::visit(rules(), change));
    } catch (const Error&) {
      CW_PROBE("cluster.one_of_many_changes_refused");
    }
  }
}

void ClusterState::run(const Trim& trim, CommandResult& /*result*/) {
  check_trim(trim);
  const Epoch through = std::max(trim.after, safe_trim_epoch(trim));
  park(trim);
  change_layout(change_of_standing(layout_, trim, epoch()));

  auto& chunks = writes_.chunks;
  std::vector<CommittedChunk> kept(chunks.begin(), first_after(chunks, trim.after));
  if (!trim.kept.empty() && trim.kept.front().epoch <= trim.after) {
    divide(kept, trim.kept);
  } else {
    kept.insert(kept.end(), trim.kept.begin(), first_after(trim.kept, through));
  }
  keep_only_for_parked(kept);
  chunks.erase(chunks.begin(), first_after(chunks, through));
  chunks.insert(chunks.begin(), kept.begin(), kept.end());
  writes_.changes.erase(writes_.changes.begin(), first_after(writes_.changes, through));
  writes_.loads.forget(epoch());

  Horizon& horizon = writes_.horizon;
  horizon.trim = through;
  horizon.untrimmed_bytes = horizon.parked_bytes = 0;
  for (const CommittedChunk& chunk : chunks) {
    horizon.untrimmed_bytes += bytes_of(chunk, ChunkKind::kBatches);
    horizon.parked_bytes += bytes_of(chunk, ChunkKind::kParked);
  }
}

void ClusterState::check_trim(const Trim& trim) const {
  const auto is_unchanged = [&](RangeId id) {
    const Range* range = layout_.range(id);
    return range != nullptr && range->version <= trim.layout_version;
  };
  const auto is_stored = [&](const Witnesses& nodes) { return still_vouch(layout_, nodes); };
  const auto is_in_time = [&](const CommittedChunk& chunk) {
    return chunk.info.kind != ChunkKind::kParked || !is_too_late(chunk.info);
  };
  // It may have lost one of the copies that the trim counts on.
  const auto rests_on_laggard = [&](const Range* range) {
    return range->holders.size() < kCopies && !trim.stuck.contains(range->id) &&
           std::ranges::any_of(
               range->holders,
               [&](const Holder& holder) { return trim.left_behind.contains(holder.node); });
  };
  if (trim.after != horizon().trim || !std::ranges::all_of(trim.stuck, is_unchanged) ||
      !std::ranges::all_of(layout_.parked(), is_unchanged) ||
      !std::ranges::all_of(trim.witnesses, is_stored) ||
      !std::ranges::all_of(trim.kept, is_in_time) ||
      (!trim.left_behind.empty() &&
       std::ranges::any_of(ranges_changed_after(trim.layout_version), rests_on_laggard))) {
    throw Error(ErrorCode::kStale, "the cluster has changed since the trim was planned");
  }
}

Epoch ClusterState::safe_trim_epoch(const Trim& trim) const {
  Epoch through = trim.through;
  if (layout_.version() == trim.layout_version) return through;
  for (const Range* range : ranges_changed_after(trim.layout_version)) {
    for (const Holder& holder : range->holders) {
      if (holder.joined <= trim.layout_version || holder.synced >= through) continue;
      CW_PROBE("cluster.trim_held_by_new_holder");
      through = holder.synced;
    }
  }
  return through;
}

void ClusterState::park(const Trim& trim) {
  LayoutChange change;
  std::ranges::set_symmetric_difference(trim.stuck, layout_.parked(),
                                        std::back_inserter(change.removed_ranges));
  for (const RangeId id : change.removed_ranges) {
    Range& range = change.ranges.emplace_back(*layout_.range(id));
    if (range.parked_after) {
      CW_PROBE("cluster.range_unparked");
      range.parked_after.reset();
    } else {
      CW_PROBE("cluster.range_parked");
      range.parked_after = trim.after;
    }
  }
  change_layout(std::move(change));
}

void ClusterState::keep_only_for_parked(std::vector<CommittedChunk>& chunks) const {
  if (chunks.empty()) return;
  std::map<TableId, std::vector<const Range*>> parked;
  for (const RangeId id : layout_.parked()) {
    const Range* range = layout_.range(id);
    parked[range->table].push_back(range);
  }
  std::erase_if(chunks, [&](const CommittedChunk& chunk) {
    return std::ranges::none_of(chunk.info.bounds, [&](const auto& bounds) {
      const auto ranges = parked.find(bounds.first);
      return ranges != parked.end() && std::ranges::any_of(ranges->second, [&](const Range* range) {
               return chunk.epoch > *range->parked_after && bounds.second.overlaps(range->keys);
             });
    });
  });
}

}  // namespace chunkwise
