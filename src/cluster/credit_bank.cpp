#include "cluster/credit_bank.h"

#include "base/probe.h"
#include "cluster/members/heartbeats.h"

namespace chunkwise {
namespace {

constexpr Duration kBetweenSettlements = 10ms;
constexpr Duration kPausePerNode = 10us;  // A settlement looks at each.
// On top of the time that word of a delivery takes to get here.
constexpr Duration kToleratedLag = 250ms;
// The feed, a pull, the next one and the report.
constexpr int kTripsOfDelivery = 4;
constexpr Duration kStoppedAfter = 2s;
constexpr Duration kStoppedAfterEachByte{20};
// What may come at once after a lull: about a second of what small machines deliver.
constexpr uint64_t kOpeningBytes = uint64_t{24} << 20;
constexpr uint64_t kOpeningBytesEachNode = 160 << 10;
// A node that lacks less of a table than this is not late because of that table.
constexpr uint64_t kLargeBacklog = 1 << 20;
constexpr Duration kPacedFor = 10s;
// So that looking for backlogs takes a small part of the leader's time.
constexpr Duration kPausePerRange = 2us;

// Those that are furthest behind. If many more are, it is not for one range.
constexpr size_t kMostNodesSearched = 64;

// The log does not say how a chunk's bytes are shared between its tables.
uint64_t bytes_of(TableId table, const ChunkInfo& chunk) {
  const bool counts = chunk.kind == ChunkKind::kBatches && chunk.bounds.contains(table);
  return counts ? chunk.bytes / chunk.bounds.size() : 0;
}

}  // namespace

void CreditBank::note_progress(NodeId node, Epoch epoch, Time now) {
  Progress& known = nodes_[node];
  if (epoch > known.epoch || epoch >= counted_) known = {std::max(known.epoch, epoch), now};
}

void CreditBank::note_trip(Duration trip, Time now) {
  if (trip < longest_trip_ && now - trip_noted_ < kStoppedAfter) return;
  longest_trip_ = trip;
  trip_noted_ = now;
}

void CreditBank::settle(const std::set<NodeId>& suspects, Time now) {
  if (settled_ &&
      now - *settled_ < std::max(kBetweenSettlements, kPausePerNode * std::ssize(nodes_)))
    return;
  settled_ = now;
  const CreditWindow::Limits current = limits();
  count_new_chunks(now);
  const Epoch delivered = delivered_to_cells(suspects, now);
  window_.settle(delivered, current, now);

  // Half of the tolerated lag is a range's own affair, which spares a healthy cluster the search.
  while (counted_lately_.size() > 1 && now - counted_lately_[1].moved >= current.span / 2) {
    counted_lately_.pop_front();
  }
  if (now >= next_pacing_) {
    pace_tables(std::min(delivered, counted_lately_.front().epoch), suspects, now);
  }
  for (auto& [id, table] : paced_) {
    CreditWindow::Limits own = current;
    own.least = 0;
    if (table.was_refused) own.opening = kLargeBacklog;
    table.window.settle(table.delivered, own, now);
  }
}

AskCredit::Reply CreditBank::grant(const AskCredit& ask, Time now) {
  if (!ask.table) return window_.grant(ask.least, ask.wanted, now);
  const auto found = paced_.find(ask.table);
  if (found == paced_.end()) return ask.wanted;
  const uint64_t bytes = found->second.window.grant(ask.least, ask.wanted, now);
  if (bytes == 0) {
    found->second.needed = now;
    found->second.was_refused = true;
  }
  return bytes;
}

Scarcity CreditBank::scarcity(Time now) const {
  const auto paced = std::views::keys(paced_);
  return {window_.is_scarce(now), {paced.begin(), paced.end()}};
}

CreditWindow::Limits CreditBank::limits() const {
  const Layout& layout = state_.layout();
  const uint64_t opening = std::max(kOpeningBytes, kOpeningBytesEachNode * layout.nodes().size());
  return {.span = kToleratedLag + progress_interval(layout, settings_) +
                  kTripsOfDelivery * longest_trip_,
          .opening = opening,
          // Such a cell is late for its messages, and fewer bytes would not help it.
          .least = longest_trip_ > PeerHealth::kTick ? opening / 8 : 0,
          .most = settings_.most_undelivered_bytes,
          .askers = layout.cells().size()};
}

CreditBank::Chunks CreditBank::chunks_in(Epoch after, Epoch through) const {
  const auto end_of = [&](Epoch epoch) {
    return std::ranges::upper_bound(state_.chunks(), epoch, {}, &CommittedChunk::epoch);
  };
  return {end_of(after), end_of(std::max(after, through))};
}

void CreditBank::count_new_chunks(Time now) {
  for (const CommittedChunk& chunk : chunks_in(counted_, kLastEpoch)) {
    if (chunk.info.kind != ChunkKind::kBatches) continue;
    window_.note_commit(chunk.epoch, chunk.info.bytes + kCreditForChunk, now);
    for (auto& [id, table] : paced_) {
      if (const uint64_t bytes = bytes_of(id, chunk.info)) {
        table.window.note_commit(chunk.epoch, bytes, now);
      }
    }
  }
  counted_ = state_.horizon().epoch;
  counted_lately_.push_back({counted_, now});
}

bool CreditBank::has_stopped(const Progress& progress, Time now) const {
  return now - progress.moved > kStoppedAfter + kStoppedAfterEachByte * window_.outstanding();
}

NodeId CreditBank::middle_of(std::span<const NodeId> nodes,
                             const std::set<NodeId>& suspects) const {
  std::vector<std::pair<Epoch, NodeId>> live;
  for (const NodeId node : nodes) {
    const auto found = nodes_.find(node);
    if (found != nodes_.end() && !suspects.contains(node)) {
      live.emplace_back(found->second.epoch, node);
    }
  }
  if (live.empty()) return {};
  const auto middle = live.begin() + std::ssize(live) / 2;
  std::ranges::nth_element(live, middle);
  return middle->second;
}

Epoch CreditBank::delivered_to_cells(const std::set<NodeId>& suspects, Time now) {
  const Layout& layout = state_.layout();
  if (nodes_.size() > layout.nodes().size()) {
    std::erase_if(nodes_, [&](const auto& entry) { return layout.node(entry.first) == nullptr; });
  }
  Epoch least = kLastEpoch;
  for (const auto& [cell, nodes] : layout.cells()) {
    // One or two slow nodes are no reason to wait: their ranges have other holders.
    if (nodes.size() < layout.copies()) continue;
    const NodeId middle = middle_of(nodes, suspects);
    if (!middle) continue;
    const Epoch epoch = nodes_.at(middle).epoch;
    Progress& progress = cells_.try_emplace(cell, Epoch{}, now).first->second;
    if (epoch > progress.epoch || epoch >= counted_) progress = {epoch, now};
    if (has_stopped(progress, now) || epoch >= least) continue;
    least = epoch;
    if (least < counted_) slowest_cell_ = cell;
  }
  return least;
}

void CreditBank::pace_tables(Epoch due, const std::set<NodeId>& suspects, Time now) {
  next_pacing_ = now;
  std::map<TableId, Backlog> backlogs = find_backlogs(due, suspects, now);
  for (const auto& [id, backlog] : backlogs) {
    if (!backlog.is_large) continue;
    const auto [entry, is_new] = paced_.try_emplace(id);
    entry->second.needed = now;
    if (!is_new) continue;
    CW_PROBE("cluster.table_paced");
    for (const CommittedChunk& chunk : chunks_in(backlog.delivered, counted_)) {
      if (const uint64_t bytes = bytes_of(id, chunk.info)) {
        entry->second.window.note_commit(chunk.epoch, bytes, counted_lately_.front().moved);
      }
    }
  }
  std::erase_if(paced_, [&](const auto& entry) { return now - entry.second.needed > kPacedFor; });
  for (auto& [id, table] : paced_) {
    table.delivered = std::min(due, backlogs[id].delivered);
  }
}

std::map<TableId, CreditBank::Backlog> CreditBank::find_backlogs(Epoch due,
                                                                 const std::set<NodeId>& suspects,
                                                                 Time now) {
  std::vector<std::pair<Epoch, NodeId>> behind;
  for (const auto& [node, progress] : nodes_) {
    if (progress.epoch < due && !suspects.contains(node) && !has_stopped(progress, now))
      behind.emplace_back(progress.epoch, node);
  }
  std::ranges::sort(behind);
  std::map<TableId, Backlog> backlogs;
  for (const auto& [epoch, node] : behind | std::views::take(kMostNodesSearched)) {
    std::map<TableId, Ranges> late;
    for (const Range* range : state_.layout().ranges_on(node)) {
      next_pacing_ += kPausePerRange;
      if (middle_of(range->nodes(), suspects) == node) late[range->table].push_back(range);
    }
    for (const auto& [table, ranges] : late) {
      measure(backlogs[table], ranges, chunks_in(epoch, due));
    }
  }
  return backlogs;
}

// A chunk is taken to have as much for each range that it touches.
void CreditBank::measure(Backlog& backlog, const Ranges& late, Chunks lacked) {
  const TableId table = late.front()->table;
  uint64_t owed = 0;
  for (const CommittedChunk& chunk : lacked) {
    const uint64_t bytes = bytes_of(table, chunk.info);
    if (bytes == 0) continue;
    const KeyInterval& bounds = chunk.info.bounds.at(table);
    const auto hits = static_cast<size_t>(std::ranges::count_if(
        late, [&](const Range* range) { return range->keys.overlaps(bounds); }));
    if (hits == 0) continue;
    size_t touched = chunk.info.touched.listed();
    if (touched == 0) touched = state_.layout().ranges_in(table, bounds).size();
    next_pacing_ += kPausePerRange * static_cast<int64_t>(1 + (late.size() + touched) / 8);
    backlog.delivered = std::min(backlog.delivered, chunk.epoch.previous());
    owed += bytes * hits / std::max(hits, touched);
    backlog.is_large = backlog.is_large || owed >= kLargeBacklog;
    if (backlog.is_large) return;
  }
}

}  // namespace chunkwise
