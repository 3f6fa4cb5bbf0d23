#include "ingest/intake.h"

#include "base/probe.h"
#include "ingest/offers.h"
#include "ingest/offload.h"
#include "io/backoff.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxChunksInFlight = 64;
constexpr size_t kMaxChunksWaitingForCredit = 4;
constexpr size_t kMaxWaitingWrites = 10'000;
constexpr size_t kMaxBatchesInChunk = 4096;
constexpr uint64_t kBytesChargedPerWrite = 1024;
// A write that is about to time out must not cut short the others in its chunk.
constexpr Duration kLeastTimeForChunk = 500ms;
constexpr Duration kLongestUsualWait = 333ms;
constexpr size_t kLookUpsInOneTurn = 8192;

Task<TouchedRanges> find_touched(Env& env, const Layout& layout, const ChunkBatches& batches) {
  if (layout.ranges().empty()) co_return TouchedRanges();
  // Ranges that are made meanwhile may miss some of the keys.
  const RangeId newest = layout.ranges().back().first;
  std::set<RangeId> ids;
  size_t look_ups = 0;
  for (const auto& [table, batch] : batches) {
    for (size_t row = 0; row < batch->size();) {
      if (layout.table(table) == nullptr) co_return TouchedRanges();
      const Range& range = layout.range_at(table, Key{Bytes(batch->key(row))});
      ids.insert(range.id);
      row = range.keys.end ? batch->lower_bound(*range.keys.end) : batch->size();
      if (++look_ups % kLookUpsInOneTurn == 0) co_await env.yield();
    }
  }
  co_return TouchedRanges(layout, ids, newest);
}

uint64_t byte_size_of(const ChunkBatches& batches) {
  uint64_t bytes = 0;
  for (const TableBatch& each : batches) {
    bytes += each.batch->byte_size();
  }
  return bytes;
}

Error overtaken_by_purge_error() {
  return {ErrorCode::kUnavailable, "a purge overtook the write"};
}

Error forgotten_error(const BatchId& id) {
  if (id.first_tried_after) {
    return {
        ErrorCode::kOutcomeUnknown,
        "the batch is too old for the log to tell whether it has it; read its keys to find out"};
  }
  return {
      ErrorCode::kOutcomeUnknown,
      "the log has forgotten some writers, so it cannot tell this attempt from a late copy, and "
      "did nothing; add first_tried_after, a snapshot from shortly before the first attempt "
      "(GET /v1/snapshot)"};
}

}  // namespace

Intake::Intake(Env& env, Neighbours node, const ClusterSettings& cluster_settings,
               const IngestSettings& settings)
    : env_(env),
      view_(node.view),
      log_(node.log),
      health_(node.health),
      client_(node.client),
      replicas_(node.replicas),
      cluster_settings_(cluster_settings),
      settings_(settings),
      memory_(settings.intake_bytes),
      chunk_slots_(kMaxChunksInFlight),
      credit_turns_(kMaxChunksWaitingForCredit),
      credits_(env, node.view, node.members, node.health) {
  tasks_.spawn(seal_forever());
}

Task<Epoch> Intake::write(BatchInfo info, TableBatch batch, Time deadline, bool has_more_time,
                          Epoch offsets_read_at) {
  // Measuring reads only the codes of text fields.
  const uint64_t bytes =
      co_await offload_if_large(env_, batch.batch->byte_size() / 16,
                                [whole = batch.batch] { return whole->expanded_size(); });
  const Time halfway = env_.now() + (deadline - env_.now()) / 2;
  Time patient_until = has_more_time ? Time::max() : halfway;
  Backoff backoff(100ms, 1s);
  for (bool may_have_committed = false; true;) {
    auto outcome =
        co_await attempt(write_once(info, batch, bytes, deadline, patient_until, offsets_read_at));
    if (outcome && outcome->fate == BatchFate::kHeld) {
      CW_PROBE("ingest.write_held");
      if (has_more_time && env_.now() >= halfway) {
        throw Error(may_have_committed ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
                    "a save is about to commit among the write's keys");
      }
      patient_until = std::min(patient_until, env_.now() + kPatienceForHolds);
      co_await wait_for_load(
          info.table, outcome->epoch,
          std::min({patient_until, halfway, env_.now() + backoff.next(env_.random())}));
      continue;
    }
    if (outcome && outcome->fate == BatchFate::kCommitted) co_return outcome->epoch;
    if (outcome && outcome->fate == BatchFate::kNoTable) throw table_dropped_error();
    if (outcome && outcome->fate == BatchFate::kOvertaken) throw stream_overtaken_error();
    if (outcome && outcome->fate == BatchFate::kForgotten) throw forgotten_error(info.id);
    if (outcome && outcome->fate == BatchFate::kDenied) {
      throw Error(may_have_committed ? ErrorCode::kOutcomeUnknown : ErrorCode::kDenied,
                  "{} no longer has the write right or the token that this needs", info.user);
    }
    const Error failure = outcome
                              ? Error(ErrorCode::kUnavailable, "the write took too long to store")
                              : outcome.error();
    may_have_committed = may_have_committed || failure.code() != ErrorCode::kUnavailable;
    if (env_.now() < deadline && memory_.waiting() < kMaxWaitingWrites) continue;
    if (!may_have_committed) throw Error(failure);
    throw Error(ErrorCode::kOutcomeUnknown, "{}", failure.what());
  }
}

// Most holds end with their load's commit, which the layout shows.
Task<> Intake::wait_for_load(TableId table, Epoch held_in, Time deadline) {
  while (env_.now() < deadline) {
    const TableInfo* info = view_.layout().table(table);
    if (info != nullptr && info->last_load >= held_in) co_return;
    co_await until(deadline, view_.reach(view_.epoch().next()));
  }
}

Task<BatchOutcome> Intake::write_once(BatchInfo info, TableBatch batch, uint64_t bytes,
                                      Time deadline, Time patient_until, Epoch offsets_read_at) {
  // In this order, so that writes to a range that is down or behind leave the room to others.
  const bool is_vouched = co_await wait_until_writable(batch, deadline);
  const Clearance cleared = clearance();
  // A repeat would put records back on the disks that a purge has erased since.
  const TableInfo* table = view_.layout().table(batch.table);
  const Epoch purged = table != nullptr ? table->last_purge.epoch : Epoch();
  if (offsets_read_at < purged) co_return BatchOutcome{BatchFate::kOvertaken};
  if (info.id.first_tried_after.value_or(Epoch()) < purged) {
    if (const std::optional<Epoch> epoch = co_await client_.recall(info.id, deadline))
      co_return BatchOutcome{BatchFate::kCommitted, *epoch};
  }
  co_await credits_.pace(batch.table, bytes, deadline);
  const Semaphore::Permit room = co_await admit(bytes + kBytesChargedPerWrite, deadline);
  Future<BatchOutcome> decided =
      queue_
          .emplace_back(std::move(info), batch, bytes, deadline, patient_until, cleared, is_vouched)
          .outcome.future();
  queued_bytes_ += bytes;
  arrived_.notify();
  if (auto outcome = co_await until(deadline + settings_.seal_interval, decided))
    co_return *outcome;
  const auto queued =
      std::ranges::find(queue_, batch.batch, [](const Queued& each) { return each.batch.batch; });
  if (queued == queue_.end() || credit_turns_.available() > 0) co_return co_await decided;
  queued_bytes_ -= bytes;
  queue_.erase(queued);
  throw credits_.refusal();
}

Task<StoredChunk> Intake::store_again(ChunkKind kind, ChunkBatches batches) {
  const ChunkInfo info{.id = ChunkId{env_.random().nonzero()}, .kind = kind, .expiry = expiry()};
  const uint64_t bytes = byte_size_of(batches);
  StoreChunk chunk = co_await offload_if_large(
      env_, bytes, [info, batches = std::move(batches)] { return pack_chunk(info, batches); });
  ChunkSpreader spreader(env_, view_, health_, nearby_nodes(view_), std::move(chunk), {});
  co_return co_await spreader.reach_majority(env_.now() + 2s + 4 * transfer_allowance(bytes));
}

Task<Semaphore::Permit> Intake::admit(uint64_t bytes, Time deadline) {
  std::optional<Semaphore::Permit> room = memory_.try_acquire(bytes);
  if (!room && memory_.waiting() < kMaxWaitingWrites) {
    room = co_await until(deadline, memory_.acquire(bytes));
  }
  if (room) co_return std::move(*room);
  throw Error(ErrorCode::kUnavailable,
              "{} has more writes than it can take; write more slowly, or through more nodes",
              env_.address());
}

Task<bool> Intake::wait_until_writable(const TableBatch& batch, Time deadline) {
  // Chunks that are stored while the log is down would pile up on the holders, as orphans.
  if (log_in_doubt_) {
    note_epoch((co_await log_.read_index(deadline)).epoch);
    co_await client_.reach(known_epoch(), deadline);  // It may have missed a purge.
    log_in_doubt_ = false;
  }
  const auto next_key = [&](const Key& from) -> std::optional<Key> {
    const size_t row = batch.batch->lower_bound(from);
    if (row == batch.batch->size()) return std::nullopt;
    return Key{Bytes(batch.batch->key(row))};
  };
  const Time end = std::max(deadline, env_.now() + kLeastTimeForChunk);
  for (Backoff backoff(5ms, 100ms); true;) {
    std::optional<Error> error = obstacle(batch);
    // An update could not be kept without its record. And `obstacle` needs the leader's word.
    if (!error && !batch.batch->is_update() && view_.has_relays() && view_.knows_health() &&
        replicas_.needs_more_holders(batch.table, next_key, settings_.most_holders_asked)) {
      CW_PROBE("ingest.write_unvouched");
      co_return false;
    }
    if (!error) error = co_await replicas_.objection(batch.table, next_key, end);
    if (!error) co_return true;
    if (env_.now() >= deadline) throw obstacle(batch).value_or(*error);
    co_await env_.sleep_until(std::min(deadline, env_.now() + backoff.next(env_.random())));
  }
}

std::optional<Error> Intake::obstacle(const TableBatch& batch) const {
  const auto is_written = [&](const KeyInterval& keys) { return batch.batch->overlaps(keys); };
  if (std::optional<Error> error = view_.obstacle(batch.table, is_written)) return error;
  const uint64_t limit = cluster_settings_.untrimmed_limit(view_.layout().nodes().size());
  if (view_.horizon().parked_bytes > limit) {
    for (const RangeId id : view_.layout().parked()) {
      const Range& range = *view_.layout().range(id);
      if (range.table != batch.table || !batch.batch->overlaps(range.keys)) continue;
      return Error(
          ErrorCode::kUnavailable,
          "{} has too few whole copies to take more writes; bring back the nodes that held it",
          view_.layout().describe(range));
    }
  }
  if (view_.horizon().untrimmed_bytes <= limit) return std::nullopt;
  CW_PROBE("ingest.back_pressure");
  return Error(ErrorCode::kUnavailable,
               "replicas have yet to save {} bytes of earlier writes, which is over the "
               "max_untrimmed_bytes setting; write more slowly, or look for a node that is down",
               view_.horizon().untrimmed_bytes);
}

Task<> Intake::seal_forever() {
  Time next_seal;
  bool was_alone = true;
  while (true) {
    while (queue_.empty()) {
      co_await arrived_.wait();
    }
    while (env_.now() < next_seal && queued_bytes_ < settings_.chunk_bytes) {
      co_await until(next_seal, arrived_.wait());
    }
    Semaphore::Permit slot = co_await chunk_slots_.acquire();
    Semaphore::Permit turn = co_await credit_turns_.acquire();
    if (queue_.empty()) continue;
    std::vector<Queued> writes;
    uint64_t bytes = 0;
    while (!queue_.empty() && writes.size() < kMaxBatchesInChunk) {
      const uint64_t size = queue_.front().bytes;
      if (!writes.empty() && bytes + size > std::min(2 * settings_.chunk_bytes, kLargeChunkBytes))
        break;
      bytes += size;
      writes.push_back(std::move(queue_.front()));
      queue_.pop_front();
    }
    queued_bytes_ -= bytes;
    // A lone writer waits for its last chunk anyway, so pacing would only slow it down.
    const bool alone = chunk_slots_.available() + 1 == kMaxChunksInFlight && writes.size() == 1;
    next_seal = env_.now() +
                (std::exchange(was_alone, alone) && alone ? Duration{} : settings_.seal_interval);
    tasks_.spawn(save(std::move(writes), std::move(slot), std::move(turn)));
  }
}

Task<> Intake::save(std::vector<Queued> writes, Semaphore::Permit slot, Semaphore::Permit turn) {
  const Time deadline = std::max(std::ranges::min_element(writes, {}, &Queued::deadline)->deadline,
                                 env_.now() + kLeastTimeForChunk);
  ChunkBatches batches;
  uint64_t bytes = 0;
  for (const Queued& write : writes) {
    batches.push_back(write.batch);
    bytes += write.bytes;
  }
  std::optional<ChunkSpreader> spreader;
  auto result = co_await attempt([&]() -> Task<CommandResult> {
    Completions<> credit;
    credit.add(credits_.take(bytes, deadline));
    StoreChunk chunk = co_await pack(std::move(batches));
    (co_await credit.next()).result.take();
    turn = {};
    chunk.info.expiry = std::ranges::min(
        writes | std::views::transform([&](const Queued& write) { return expiry(write.cleared); }));
    chunk.cleared = view_.epoch();
    co_await require_no_repeat(writes, std::max(deadline, env_.now() + kLeastTimeForChunk));
    const bool offered = is_offered(chunk.info, view_, settings_);
    // Slow relays' offers would come too late, and all cells would then fetch from this one.
    const bool leaves_cell = offered && health_.is_all_slow();
    if (leaves_cell) CW_PROBE("ingest.chunk_left_slow_cell");
    spreader.emplace(env_, view_, health_, nearby_nodes(view_, leaves_cell), std::move(chunk),
                     ChunkSpreader::Options{usual_wait_, offered});
    const Time began = env_.now();
    const Time end = std::max(deadline, began + kLeastTimeForChunk);
    Result<StoredChunk> stored = co_await attempt(spreader->reach_majority(end));
    if (!stored && stored.error().code() == ErrorCode::kStale) {
      co_await client_.refresh(end);  // So that the next try knows of the purge.
      throw Error(ErrorCode::kUnavailable, "{}", stored.error().what());
    }
    StoredChunk held = stored.take();
    usual_wait_ += (std::min(env_.now() - began, kLongestUsualWait) - usual_wait_) / 8;
    co_return co_await commit(std::move(held), writes, end);
  });
  for (size_t index = 0; index < writes.size(); ++index) {
    if (result) {
      writes[index].outcome.set(result->batches[index]);
    } else {
      writes[index].outcome.fail(result.failure());
    }
  }
  writes.clear();
  slot = {};
  turn = {};
  if (spreader) co_await spreader->finish();
}

bool Intake::is_purged_since(Clearance cleared, TableId table) const {
  const TableInfo* info = view_.layout().table(table);
  return (info != nullptr ? info->last_purge.epoch : view_.layout().last_purge()) > cleared.viewed;
}

// A purge may come while writes wait or are packed. After a refusal, each is tried again.
Task<> Intake::require_no_repeat(const std::vector<Queued>& writes, Time deadline) {
  std::vector<Task<std::optional<Epoch>>> questions;
  for (const Queued& write : writes) {
    if (!is_purged_since(write.cleared, write.batch.table)) continue;
    if (write.info.advance) throw overtaken_by_purge_error();
    questions.push_back(client_.recall(write.info.id, deadline));
  }
  if (questions.empty()) co_return;
  for (const std::optional<Epoch>& committed : co_await when_all(std::move(questions))) {
    if (committed) throw overtaken_by_purge_error();
  }
}

Task<StoreChunk> Intake::pack(ChunkBatches batches) {
  ChunkInfo info{.id = ChunkId{env_.random().nonzero()}};
  const uint64_t bytes = byte_size_of(batches);
  info.touched = co_await find_touched(env_, view_.layout(), batches);
  co_return co_await offload_if_large(
      env_, bytes, [info, batches = std::move(batches)] { return pack_chunk(info, batches); });
}

Task<CommandResult> Intake::commit(StoredChunk chunk, const std::vector<Queued>& writes,
                                   Time deadline) {
  CommitChunk command{std::move(chunk.info), std::move(chunk.witnesses), {}, settings_.max_writers};
  for (const Queued& write : writes) {
    command.batches.push_back(write.info);
    command.is_unvouched |= !write.is_vouched;
  }
  const bool is_patient =
      env_.now() < std::ranges::min(writes | std::views::transform(&Queued::patient_until));
  Command sent = is_patient ? Command(UnlessHeld{std::move(command)}) : std::move(command);
  auto result = co_await attempt(client_.submit(std::move(sent), deadline));
  log_in_doubt_ = !result;
  if (result) note_epoch(result->epoch);
  co_return result.take();
}

}  // namespace chunkwise
