#include "ingest/salvage.h"

#include "base/probe.h"
#include "ingest/offload.h"
#include "storage/replica_store.h"

namespace chunkwise {
namespace {

// It holds the slices, their records and the chunks, and a holder then gets them in one epoch.
constexpr uint64_t kMemoryPerByte = 16;
constexpr Duration kRemainsTimeout = 20s;
constexpr uint64_t kMostRemainsBytes = kMaxMessageBytes / 4 * 3;  // They come in one reply.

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

Error silent_holder_error(const Address& holder) {
  return {ErrorCode::kUnavailable,
          "{0} does not answer, and may have the only copy of some of the lost ranges' last "
          "writes. Bring it back or, if its disk is gone for good, add --gone {0}",
          holder};
}

std::vector<DeliveredWrite> writes_of(TableId table, const Schema& schema, Remains remains,
                                      const KeySet& keys) {
  std::vector<DeliveredWrite> writes;
  const auto add = [&](RecordBatch& records, WriteKind kind) {
    const WriteBatch batch = WriteBatch::make_page(schema, std::move(records), kind);
    writes.push_back({remains.through,
                      TableBatch{table, std::make_shared<const WriteBatch>(batch.slice(keys))}});
  };
  for (RecordBatch& page : remains.changed) {
    add(page, WriteKind::kDelete);
  }
  for (RecordBatch& page : remains.updates) {
    add(page, WriteKind::kUpdate);
  }
  for (RecordBatch& page : remains.records) {
    WriteKind kind = WriteKind::kPut;
    for (RecordBatch& piece : split_large_record(schema, std::move(page))) {
      add(piece, std::exchange(kind, WriteKind::kUpdate));
    }
  }
  return writes;
}

uint64_t bytes_of(std::span<const Remains> all) {
  uint64_t bytes = 0;
  for (const Remains& remains : all) {
    bytes += remains.bytes;
  }
  return bytes;
}

}  // namespace

struct Salvage::ReadRemains {
  static constexpr std::string_view kMethod = "ingest.read_remains";
  static constexpr bool kCarriesData = true;
  using Reply = std::vector<Remains>;

  RemainsWanted wanted;
  ChunkRef part;  // If any, in place of damaged replicas.

  CW_FIELDS(wanted, part)
};

// Collects the writes to some losses, for surviving_records.
class Salvage::Search {
 public:
  Search(Salvage& salvage, TableInfo table, const GiveUpRanges& command,
         const LossAccepted& accepted)
      : env_(salvage.env_),
        node_(salvage.node_),
        settings_(salvage.settings_),
        table_(std::move(table)),
        command_(command),
        accepted_(accepted) {}

  // False if they do not fit in memory, and there are several losses.
  Task<bool> run(AskWritesToLosses::Answer history) {
    WantedKeys wanted(node_.view.layout(), command_, history);
    std::erase_if(history.chunks, [&](const CommittedChunk& chunk) {
      return !wanted.at(chunk.epoch).overlaps(chunk.info.bounds.at(table_.id));
    });
    for (auto next = history.chunks.begin(); next != history.chunks.end() && fits();) {
      const KeySet keys = wanted.at(next->epoch);
      Feed some;
      for (uint64_t size = 0; next != history.chunks.end() && size < settings_.delivery_bytes &&
                              wanted.at(next->epoch) == keys;
           ++next) {
        size += some.chunks.emplace_back(std::move(*next)).info.bytes;
      }
      co_await add_chunks(std::move(some), keys);
    }
    for (const GiveUpRanges::Loss& loss : command_.losses) {
      if (fits()) co_await add_layers(loss, history.whole_after.at(loss.range), wanted);
    }
    co_return fits();
  }

  const TableInfo& table() const { return table_; }

  std::vector<DeliveredWrite> writes;
  uint64_t bytes = 0;
  std::vector<ChunkInfo> lacking;  // But for parts of loads.

 private:
  uint64_t most_bytes() const { return env_.memory().limit() / kMemoryPerByte; }
  bool fits() const { return bytes <= most_bytes() || command_.losses.size() == 1; }

  Task<> add_chunks(Feed feed, KeySet keys) {
    Delivery delivery =
        co_await node_.fetcher.gather(std::move(feed), TableKeys({{table_.id, keys.intervals()}}));
    for (DeliveredWrite& write : delivery.writes) {
      const auto* named = std::get_if<CommittedChunk>(&write.content);
      if (named == nullptr) {
        bytes += std::get<TableBatch>(write.content).batch->byte_size();
      } else if (named->info.kind != ChunkKind::kLoadPart) {
        lacking.push_back(named->info);
      } else if (co_await add_part(*named, keys)) {
        continue;
      }
      writes.push_back(std::move(write));
    }
  }

  Task<bool> add_part(const CommittedChunk& part, KeySet keys) {
    for (const NodeId holder : part.info.holders) {
      std::vector<Remains> found = co_await ask(holder, keys, {}, part.ref());
      if (!found.empty()) co_return co_await add(std::move(found), nullptr);
    }
    co_return false;
  }

  // The log has all after `whole_after`, and any one holder all that it took since the loss.
  Task<> add_layers(const GiveUpRanges::Loss& loss, Epoch whole_after, WantedKeys& wanted) {
    std::vector<Remains> most;
    for (const NodeId holder :
         node_.view.layout().require_range(loss.range, loss.version).nodes()) {
      if (!command_.witnesses.contains(holder)) continue;
      std::vector<Remains> found = co_await ask(holder, loss.keys, whole_after, {});
      if (bytes_of(found) > bytes_of(most)) most = std::move(found);
    }
    co_await add(std::move(most), &wanted);
  }

  // The call only reads, so it goes by the holder's build and need not wait for an upgrade's end.
  Task<std::vector<Remains>> ask(NodeId holder, KeySet keys, Epoch at_least, ChunkRef part) {
    const NodeInfo* node = node_.view.layout().node(holder);
    if (node == nullptr || command_.gone.contains(holder) || node->protocol < kProtocolOf07 ||
        (accepted_.gone.contains(holder) && node_.view.is_suspect(holder))) {
      co_return {};
    }
    const Address address = node->address;
    const ReadRemains call{{table_.id, table_.schema, table_.expiries, table_.last_purge.snapshot,
                            std::move(keys), at_least, room()},
                           part};
    auto found = co_await attempt(env_.rpc().call(address, call, kRemainsTimeout));
    if (!found && !accepted_.gone.contains(holder)) throw silent_holder_error(address);
    co_return found ? found.take() : std::vector<Remains>();
  }

  uint64_t room() const {
    return std::min(most_bytes() - std::min(most_bytes(), file_bytes_), kMostRemainsBytes);
  }

  // False if they are left out. `wanted` leaves out what an earlier emptying has taken.
  Task<bool> add(std::vector<Remains> found, WantedKeys* wanted) {
    const uint64_t size = bytes_of(found);
    if (size > room()) {
      if (command_.losses.size() > 1) bytes += most_bytes() + 1;
      if (!fits() || accepted_.discard_older) co_return false;
      throw Error(
          ErrorCode::kInvalidInput,
          "the files that are left of the keys {} have more than the {} MiB of records that {} "
          "can keep, and some may have been written after the loss. Copy the holders' "
          "folders if you want them, and add --discard-older",
          node_.view.layout().describe(table_.id, command_.losses[0].keys.intervals()[0]),
          room() >> 20, env_.address());
    }
    bytes += size;
    file_bytes_ += size;
    for (Remains& remains : found) {
      CW_PROBE("ingest.remains_kept");
      const KeySet keys = wanted != nullptr ? wanted->at(remains.through.next()) : KeySet::all();
      const Epoch through = remains.through;
      const uint64_t own_bytes = remains.bytes;
      auto as_writes = [id = table_.id, schema = table_.schema, keys,
                        remains = std::move(remains)]() mutable {
        return writes_of(id, schema, std::move(remains), keys);
      };
      const auto more = co_await offload_if_large(env_, own_bytes, std::move(as_writes));
      writes.insert(std::ranges::upper_bound(writes, through, {}, &DeliveredWrite::epoch),
                    more.begin(), more.end());
    }
    co_return true;
  }

  Env& env_;
  Neighbours node_;
  const IngestSettings& settings_;
  const TableInfo table_;
  const GiveUpRanges& command_;
  const LossAccepted& accepted_;
  uint64_t file_bytes_ = 0;
};

void Salvage::offer_remains_in(ReplicaStore& store) {
  service_.serve<ReadRemains>([&store](ReadRemains call) {
    return call.part.id
               ? store.read_part(std::move(call.wanted), call.part.id.value, call.part.epoch)
               : store.read_remains(std::move(call.wanted));
  });
}

Task<Salvaged> Salvage::complete(GiveUpRanges command, LossAccepted accepted, Time deadline) {
  std::optional<Search> search;
  while (true) {
    AskWritesToLosses::Answer history = co_await ask_log(command, deadline);
    command.checked = history.epoch;
    const TableInfo* table = node_.view.layout().table(command.table);
    if (table == nullptr) throw table_dropped_error();
    if (co_await search.emplace(*this, *table, command, accepted).run(std::move(history))) break;
    CW_PROBE("ingest.give_up_divided");
    command.losses.resize(command.losses.size() / 2);
  }
  if (!search->lacking.empty())
    co_await require_lost(std::move(search->lacking), command, accepted.gone, deadline);
  auto [chunks, counts] = co_await offload_if_large(
      env_, search->bytes, [table = search->table(), writes = std::move(search->writes)] {
        Survivors left = surviving_records(table, writes);
        return std::pair(divide_into_chunks(std::move(left.batches)), left.counts);
      });
  if (counts.beside_load > 0 && !accepted.discard_older) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{} records or deletes were written to the lost keys just before a load committed, perhaps "
        "after the loss. That load is lost, and may have replaced them. To go on without "
        "them, add --discard-older",
        counts.beside_load);
  }
  for (ChunkBatches& batches : chunks) {
    StoredChunk stored = co_await node_.intake.store_again(ChunkKind::kBatches, std::move(batches));
    command.kept.push_back(std::move(stored.info));
    command.witnesses.insert(stored.witnesses.begin(), stored.witnesses.end());
  }
  co_return Salvaged{std::move(command), counts};
}

Task<AskWritesToLosses::Answer> Salvage::ask_log(const GiveUpRanges& command, Time deadline) {
  const LogReply reply = co_await node_.log.query(
      encode(Question(AskWritesToLosses{command.table, command.losses})), deadline);
  co_await node_.client.reach(reply.stamp.epoch, deadline);
  co_return decode<AskWritesToLosses::Answer>(reply.bytes);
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
    throw silent_holder_error(node_.view.address_of(holder));
  }
  CW_PROBE("ingest.last_write_lost_too");
}

}  // namespace chunkwise
