#include "ingest/salvage.h"

#include "base/probe.h"
#include "ingest/offload.h"
#include "ingest/surviving_records.h"

namespace chunkwise {
namespace {

// It holds the slices, their records and the chunks, and a holder then gets them in one epoch.
constexpr uint64_t kMemoryPerByte = 16;

// The lost keys for which a write is still worth keeping, by its epoch.
class WantedKeys {
 public:
  WantedKeys(const Layout& layout, const GiveUpRanges& command,
             const AskWritesToLosses::Answer& history) {
    for (const GiveUpRanges::Loss& loss : command.losses) {
      std::ranges::copy(loss.keys.intervals(), std::back_inserter(lost_));
      // What the log has of them from before this has gaps.
      drop_through(history.whole_after.at(loss.range), loss.keys);
    }
    for (const Emptying& emptying : layout.emptyings()) {
      if (emptying.table == command.table) drop_through(emptying.epoch, emptying.keys);
    }
    // A load was vouched for after it was staged. So what had committed by then came before the
    // loss, and the load may have replaced or deleted it.
    for (const CommittedChunk& chunk : history.chunks) {
      if (chunk.staged) drop_through(chunk.staged, KeySet(chunk.info.bounds.at(command.table)));
    }
  }

  // They only grow with the epoch.
  const KeySet& at(Epoch epoch) {
    const auto first = dropped_.lower_bound(epoch);
    if (known_ == first) return keys_;
    known_ = first;
    keys_ = KeySet(lost_);
    for (const auto& [through, intervals] : std::ranges::subrange(first, dropped_.end())) {
      for (const KeyInterval& interval : intervals) {
        keys_ = keys_.subtract(interval);
      }
    }
    return keys_;
  }

 private:
  using Dropped = std::map<Epoch, std::vector<KeyInterval>>;

  void drop_through(Epoch epoch, const KeySet& keys) {
    std::ranges::copy(keys.intervals(), std::back_inserter(dropped_[epoch]));
  }

  std::vector<KeyInterval> lost_;
  Dropped dropped_;
  std::optional<Dropped::iterator> known_;
  KeySet keys_;
};

}  // namespace

Task<GiveUpRanges> Salvage::complete(GiveUpRanges command, std::set<NodeId> gone, Time deadline) {
  std::optional<Found> found;
  while (true) {
    AskWritesToLosses::Answer history = co_await ask_log(command, deadline);
    command.checked = history.epoch;
    const bool is_divisible = command.losses.size() > 1;
    found = co_await fetch(command, std::move(history),
                           is_divisible ? env_.memory().limit() / kMemoryPerByte : UINT64_MAX);
    if (found) break;
    CW_PROBE("ingest.give_up_divided");
    command.losses.resize(command.losses.size() / 2);
  }
  if (!found->lacking.empty())
    co_await require_lost(std::move(found->lacking), command, std::move(gone), deadline);
  const TableInfo* table = node_.view.layout().table(command.table);
  if (table == nullptr) throw table_dropped_error();
  std::vector<ChunkBatches> chunks = co_await offload_if_large(
      env_, found->bytes, [table = *table, slices = std::move(found->slices)] {
        return divide_into_chunks(surviving_records(table, slices));
      });
  for (ChunkBatches& batches : chunks) {
    StoredChunk stored = co_await node_.intake.store_again(ChunkKind::kBatches, std::move(batches));
    command.kept.push_back(std::move(stored.info));
    command.witnesses.insert(stored.witnesses.begin(), stored.witnesses.end());
  }
  co_return command;
}

Task<AskWritesToLosses::Answer> Salvage::ask_log(const GiveUpRanges& command, Time deadline) {
  const LogReply reply = co_await node_.log.query(
      encode(Question(AskWritesToLosses{command.table, command.losses})), deadline);
  co_await node_.client.reach(reply.stamp.epoch, deadline);
  co_return decode<AskWritesToLosses::Answer>(reply.bytes);
}

Task<std::optional<Salvage::Found>> Salvage::fetch(const GiveUpRanges& command,
                                                   AskWritesToLosses::Answer history,
                                                   uint64_t most_bytes) {
  WantedKeys wanted(node_.view.layout(), command, history);
  std::erase_if(history.chunks, [&](const CommittedChunk& chunk) {
    return chunk.info.kind == ChunkKind::kLoadPart ||
           !wanted.at(chunk.epoch).overlaps(chunk.info.bounds.at(command.table));
  });
  Found found;
  auto next = std::ranges::find(history.chunks, true, &CommittedChunk::is_unvouched);
  while (next != history.chunks.end()) {
    const KeySet keys = wanted.at(next->epoch);
    Feed some;
    for (uint64_t bytes = 0; next != history.chunks.end() && bytes < settings_.delivery_bytes &&
                             wanted.at(next->epoch) == keys;
         ++next) {
      bytes += some.chunks.emplace_back(std::move(*next)).info.bytes;
    }
    const TableKeys of_table({{command.table, keys.intervals()}});
    Delivery delivery = co_await node_.fetcher.gather(std::move(some), of_table);
    for (DeliveredWrite& write : delivery.writes) {
      if (auto* named = std::get_if<CommittedChunk>(&write.content)) {
        found.lacking.push_back(std::move(named->info));
        continue;
      }
      found.bytes += std::get<TableBatch>(write.content).batch->byte_size();
      found.slices.push_back(std::move(write));
    }
    if (found.bytes > most_bytes) co_return std::nullopt;
  }
  co_return found;
}

Task<> Salvage::require_lost(std::vector<ChunkInfo> chunks, GiveUpRanges& command,
                             std::set<NodeId> gone, Time deadline) {
  std::map<NodeId, FindParts> questions;
  for (const ChunkInfo& chunk : chunks) {
    for (const NodeId holder : chunk.holders) {
      questions[holder].parts.push_back(chunk.id);
    }
  }
  std::vector<Task<Result<HeldChunks>>> calls;
  for (const auto& [holder, question] : questions) {
    const NodeInfo* node = node_.view.layout().node(holder);
    if (node == nullptr) throw Error(ErrorCode::kStale, "node {} has left", holder);
    command.witnesses.try_emplace(holder, node->incarnation);
    calls.push_back(attempt(env_.rpc().call(node->address, question, 2s)));
  }
  std::vector<Result<HeldChunks>> answers = co_await when_all(std::move(calls));
  // Holders also lack those that have been repacked or given to others since.
  std::set<std::pair<ChunkId, std::vector<NodeId>>> unchanged;
  for (const CommittedChunk& chunk : (co_await ask_log(command, deadline)).chunks) {
    unchanged.emplace(chunk.info.id, chunk.info.holders);
  }
  const Error again(ErrorCode::kStale, "some of the lost ranges' last writes have turned up");
  for (const ChunkInfo& chunk : chunks) {
    if (!unchanged.contains({chunk.id, chunk.holders})) throw Error(again);
  }
  for (auto answer = answers.begin(); const auto& [holder, question] : questions) {
    Result<HeldChunks>& held = *answer++;
    if (held && (held->missing.size() < question.parts.size() ||
                 held->incarnation != command.witnesses.at(holder))) {
      throw Error(again);
    }
    if (held || gone.contains(holder)) continue;
    throw Error(ErrorCode::kUnavailable,
                "{0} does not answer, and may have the only copy of some of the lost ranges' last "
                "writes. Bring it back or, if its disk is gone for good, add --gone {0}",
                node_.view.address_of(holder));
  }
  CW_PROBE("ingest.last_write_lost_too");
}

}  // namespace chunkwise
