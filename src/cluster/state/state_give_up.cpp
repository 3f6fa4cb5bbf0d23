// Giving up ranges, and keeping their last writes; see ingest/salvage.h.
#include "base/probe.h"
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

class LostKeys {
 public:
  LostKeys(TableId table, std::span<const GiveUpRanges::Loss> losses) : table_(table) {
    std::vector<KeyInterval> keys;
    for (const GiveUpRanges::Loss& loss : losses) {
      ranges_.insert(loss.range);
      std::ranges::copy(loss.keys.intervals(), std::back_inserter(keys));
    }
    keys_ = KeySet(std::move(keys));
  }

  bool may_be_in(const ChunkInfo& chunk) const {
    const auto bounds = chunk.bounds.find(table_);
    return bounds != chunk.bounds.end() && keys_.overlaps(bounds->second) &&
           chunk.touched.may_include(ranges_);
  }

 private:
  TableId table_;
  std::set<RangeId> ranges_;
  KeySet keys_;
};

}  // namespace

AskWritesToLosses::Answer ClusterState::answer(const AskWritesToLosses& ask) const {
  AskWritesToLosses::Answer history{epoch()};
  for (const GiveUpRanges::Loss& loss : ask.losses) {
    history.whole_after[loss.range] =
        layout_.require_range(loss.range, loss.version).oldest_replica(horizon().trim);
  }
  const LostKeys lost(ask.table, ask.losses);
  for (const CommittedChunk& chunk : writes_.chunks) {
    if (lost.may_be_in(chunk.info)) history.chunks.emplace_back(chunk).info.touched = {};
  }
  return history;
}

void ClusterState::require_nothing_missed(const GiveUpRanges& give_up) const {
  const LostKeys lost(give_up.table, give_up.losses);
  const bool keeps_some = !give_up.kept.empty();
  const bool keeps_all = layout_.protocol() >= kProtocolOf07;
  const auto is_missed = [&](const CommittedChunk& chunk) {
    return (keeps_all || chunk.is_unvouched || keeps_some) && lost.may_be_in(chunk.info);
  };
  const TableInfo& table = *layout_.table(give_up.table);
  const auto is_trimmed = [&](const GiveUpRanges::Loss& loss) {
    return layout_.range(loss.range)->oldest_replica(horizon().trim) > give_up.checked;
  };
  const auto since =
      std::ranges::upper_bound(writes_.chunks, give_up.checked, {}, &CommittedChunk::epoch);
  if (std::any_of(since, writes_.chunks.end(), is_missed) ||
      (keeps_some &&
       (std::ranges::any_of(give_up.losses, is_trimmed) || table.last_expiry() > give_up.checked ||
        (keeps_all && table.last_purge.epoch > give_up.checked))) ||
      std::ranges::any_of(give_up.kept, std::bind_front(&ClusterState::is_too_late, this))) {
    CW_PROBE("cluster.give_up_overtaken");
    throw Error(ErrorCode::kStale, "the lost ranges have been written to since they were read");
  }
}

void ClusterState::run(const GiveUpRanges& give_up, CommandResult& /*result*/) {
  LayoutChange change = rules()(give_up);
  require_nothing_missed(give_up);
  change_layout(std::move(change));
  CW_PROBE("cluster.ranges_given_up");
  holds_.end_all_of(give_up.table);
  note_write(give_up.table, /*is_load=*/false);
  writes_.horizon.last_table_change = epoch();
  for (const ChunkInfo& chunk : give_up.kept) {
    writes_.kept.push_back({chunk, epoch().next(), {}, /*is_unvouched=*/true});
  }
}

// An emptying takes all of its epoch with it.
bool ClusterState::meets_emptying(const CommitChunk& commit) const {
  for (const Emptying& emptying : layout_.emptyings() | std::views::reverse) {
    if (emptying.epoch < epoch()) break;
    const auto bounds = commit.chunk.bounds.find(emptying.table);
    const bool must_stay =
        layout_.protocol() >= kProtocolOf07 || commit.is_unvouched || emptying.keeps_some;
    if (must_stay && bounds != commit.chunk.bounds.end() &&
        emptying.keys.overlaps(bounds->second)) {
      return true;
    }
  }
  return false;
}

// A hold must end too, as the delete may have had no records to end it with.
void ClusterState::note_clearing(Clearing clearing) {
  if (!layout_.unfilled_keys(clearing.table).overlaps(clearing.keys)) return;
  holds_.end_all_of(clearing.table);
  change_layout({.clearings = {std::move(clearing)}});
}

void ClusterState::commit_kept() {
  for (CommittedChunk& chunk : std::exchange(writes_.kept, {})) {
    const TableId table = chunk.info.bounds.begin()->first;
    if (layout_.table(table) == nullptr) continue;
    CW_PROBE("cluster.lost_writes_kept");
    holds_.end_those_met(table, chunk.info);
    note_write(table, /*is_load=*/false, /*may_delete=*/layout_.protocol() >= kProtocolOf07);
    writes_.horizon.untrimmed_bytes += chunk.info.bytes;
    writes_.chunks.push_back(std::move(chunk));
  }
}

}  // namespace chunkwise
