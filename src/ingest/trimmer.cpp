#include "ingest/trimmer.h"

#include "base/probe.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

constexpr size_t kChunksInFlight = 32;

TableKeys keys_of(const Layout& layout, const std::set<RangeId>& ranges) {
  TableKeys::Intervals keys;
  for (const RangeId id : ranges) {
    const Range& range = *layout.range(id);
    keys[range.table].push_back(range.keys);
  }
  return TableKeys(std::move(keys));
}

// The parked chunk of several tables whose turn it is after `last`, or null.
const CommittedChunk* next_shared_chunk(const ClusterState& state, ChunkRef last) {
  const auto turn = [&](const CommittedChunk& chunk) {
    return std::pair(chunk.ref() <= last, chunk.ref());
  };
  const CommittedChunk* next = nullptr;
  for (const CommittedChunk& chunk : state.chunks()) {
    if (chunk.epoch > state.horizon().trim) break;
    if (chunk.info.bounds.size() > 1 && (next == nullptr || turn(chunk) < turn(*next)))
      next = &chunk;
  }
  return next;
}

}  // namespace

Trimmer::Trimmer(Env& env, Neighbours neighbours, const ClusterSettings& settings)
    : env_(env), node_(neighbours), settings_(settings), service_(env.rpc()) {
  service_.serve<AskWhyWritesWait>([this](AskWhyWritesWait) {
    if (!node_.member.is_leader())
      throw Error(ErrorCode::kUnreachable, "{} does not lead the log", env_.address());
    return explain_trim(node_.state, node_.census, settings_, env_.now());
  });
  tasks_.spawn(trim_forever());
}

Task<> Trimmer::trim_forever() {
  while (true) {
    auto more = co_await attempt(trim_once());
    if (!more || !*more) more = co_await attempt(divide_once());
    if (!more || !*more) co_await env_.sleep(settings_.heartbeat_interval);
  }
}

// True if it could go further at once.
Task<bool> Trimmer::trim_once() {
  if (!node_.member.is_leader()) {
    pace_.reset();
    co_return false;
  }
  if (!pace_) pace_.emplace(settings_);
  std::optional<Trim> trim =
      plan_trim(node_.state, node_.census, settings_, env_.memory().limit(), env_.now(), *pace_);
  if (!trim) co_return false;
  const Epoch planned = trim->through;
  if (!trim->stuck.empty() && trim->through > trim->after) co_await repack(*trim);
  const bool more = trim->through < planned;
  co_await node_.client.submit(std::move(*trim), env_.now() + 2s);
  co_return more;
}

// It takes one delivery's worth of epochs, and shortens the trim to match.
Task<> Trimmer::repack(Trim& trim) {
  const TableKeys stuck = keys_of(node_.state.layout(), trim.stuck);
  Feed feed = co_await node_.fetcher.read_feed(trim.after, trim.through, 0ms);
  const Delivery delivery = co_await node_.fetcher.gather(feed, stuck);
  trim.through = delivery.horizon.epoch;
  co_await keep(trim, feed, delivery);
}

// True if it has divided a chunk.
Task<bool> Trimmer::divide_once() {
  if (!node_.member.is_leader()) co_return false;
  const ClusterState& state = node_.state;
  const CommittedChunk* shared = next_shared_chunk(state, last_tried_);
  if (shared == nullptr ||
      !is_trim_urgent(state, node_.census, settings_, env_.memory().limit(), env_.now())) {
    co_return false;
  }
  last_tried_ = shared->ref();
  const Layout& layout = state.layout();
  Trim trim{state.horizon().trim, state.horizon().trim, layout.version(), layout.parked()};
  trim.kept.push_back({{shared->info.id}, shared->epoch});
  std::set<RangeId> needy = trim.stuck;
  std::erase_if(needy, [&](RangeId id) { return layout.range(id)->parked_after >= shared->epoch; });
  const TableKeys keys = keys_of(layout, needy);
  Feed feed{state.horizon()};
  feed.chunks.push_back(*shared);
  const Delivery delivery = co_await node_.fetcher.gather(feed, keys);
  const auto is_fetched = [](const DeliveredWrite& write) {
    return std::holds_alternative<TableBatch>(write.content);
  };
  if (!std::ranges::all_of(delivery.writes, is_fetched)) co_return false;
  co_await keep(trim, feed, delivery);
  co_await node_.client.submit(std::move(trim), env_.now() + 2s);
  co_return true;
}

Task<> Trimmer::keep(Trim& trim, const Feed& feed, const Delivery& delivery) {
  node_.intake.note_epoch(node_.state.horizon().epoch);
  std::map<size_t, ChunkBatches> repacked;  // By their place in `trim.kept`.
  for (auto write = delivery.writes.begin(); write != delivery.writes.end();) {
    const Epoch epoch = write->epoch;
    if (const auto* named = std::get_if<CommittedChunk>(&write->content)) {
      ChunkInfo& kept = trim.kept.emplace_back(*named).info;
      if (kept.kind == ChunkKind::kBatches) {
        CW_PROBE("ingest.unavailable_chunk_parked");
        kept.kind = ChunkKind::kParked;
        kept.expiry = node_.intake.expiry();
      }
      ++write;
      continue;
    }
    const bool is_unvouched = std::ranges::any_of(
        std::ranges::equal_range(feed.chunks, epoch, {}, &CommittedChunk::epoch),
        &CommittedChunk::is_unvouched);
    std::map<TableId, ChunkBatches> tables;
    uint64_t bytes = 0;
    for (; write != delivery.writes.end() && write->epoch == epoch &&
           std::holds_alternative<TableBatch>(write->content);
         ++write) {
      const auto& slice = std::get<TableBatch>(write->content);
      bytes += tables[slice.table].emplace_back(slice).batch->byte_size();
    }
    for (ChunkBatches& slices : tables | std::views::values) {
      for (ChunkBatches& batches : co_await offload_if_large(
               env_, bytes, [slices = std::move(slices)] { return divide_into_chunks(slices); })) {
        repacked[trim.kept.size()] = std::move(batches);
        trim.kept.push_back({.epoch = epoch, .is_unvouched = is_unvouched});
      }
    }
  }
  Semaphore slots(kChunksInFlight);
  std::vector<Task<>> stores;
  for (auto& [index, batches] : repacked) {
    stores.push_back(store(trim, index, std::move(batches), slots));
  }
  co_await when_all(std::move(stores));
}

Task<> Trimmer::store(Trim& trim, size_t index, ChunkBatches batches, Semaphore& slots) {
  const Semaphore::Permit slot = co_await slots.acquire();
  node_.intake.note_epoch(node_.state.horizon().epoch);
  StoredChunk stored = co_await node_.intake.store_again(ChunkKind::kParked, std::move(batches));
  CW_PROBE("ingest.chunk_repacked");
  trim.kept[index].info = std::move(stored.info);
  trim.witnesses.push_back(std::move(stored.witnesses));
}

}  // namespace chunkwise
