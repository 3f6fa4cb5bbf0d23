#include "ingest/bulk_loader.h"

#include <fmt/ranges.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "cluster/spread.h"
#include "ingest/offload.h"
#include "ingest/part_check.h"
#include "io/backoff.h"

namespace chunkwise {
namespace {

constexpr size_t kPartsInFlight = 8;
constexpr Duration kLeastTimeToAsk = 500ms;
constexpr Duration kPauseForRoom = 250ms;
// The parts of a page that the log refuses stay for a while, so a larger one asks first.
constexpr uint64_t kFewDescribedBytes = 32 << 10;
// A load is one epoch, and an epoch travels in one message.
constexpr uint64_t kMaxDescribedBytes = kMaxMessageBytes / 2;

}  // namespace

Task<> BulkLoader::stage(LoadId load, TableId table_id, uint64_t page, RecordBatch records,
                         Time deadline, WriteKind kind, std::string user, std::string token,
                         DiskShares& shares, LoadOrigin origin) {
  const ClientChange permit{
      .user = user, .table = table_id, .right = Right::kWrite, .token = std::move(token)};
  const TableInfo table = co_await client_.find_table(table_id, deadline);
  const uint64_t bytes = records.byte_size();
  std::optional<Semaphore::Permit> admitted = co_await intake_.admit(bytes, deadline);
  const std::vector<Page> sorted = co_await offload_if_large(
      env_, bytes,
      [schema = table.schema, records = std::move(records), kind]() mutable {
        std::vector<Page> batches;
        const auto add = [&](RecordBatch& piece) {
          batches.push_back(std::make_shared<const WriteBatch>(WriteBatch::make_page(
              schema, std::move(piece), batches.empty() ? kind : WriteKind::kUpdate)));
        };
        if (kind == WriteKind::kRestore) {
          std::ranges::for_each(split_large_record(schema, std::move(records)), add);
        } else {
          add(records);
        }
        return batches;
      },
      Haste::kJob);
  for (std::optional<Error> refusal; true;) {
    Result<> room = co_await attempt(require_room(
        {load, table.id, page, user, env_.memory().limit()}, table, sorted, shares, refusal));
    if (!room && room.error().code() == ErrorCode::kOverloaded) {
      if (env_.now() + 2 * kPauseForRoom >= deadline) {
        throw Error(ErrorCode::kUnavailable, "{}", room.error().what());
      }
      admitted.reset();  // Others' writes go on meanwhile.
      co_await env_.sleep(kPauseForRoom);
      continue;
    }
    room.take();
    if (!admitted) admitted = co_await intake_.admit(bytes, deadline);
    StagePage command{.load = load,
                      .table = table.id,
                      .page = page,
                      .user = user,
                      .origin = origin,
                      .may_delete = kind == WriteKind::kDelete};
    auto stored = co_await attempt(store_page(load, table, sorted, deadline));
    if (!stored && stored.error().code() == ErrorCode::kStale) {
      if (env_.now() >= deadline) throw Error(ErrorCode::kUnavailable, "{}", stored.error().what());
      co_await client_.refresh(deadline);  // So that the next try knows of the purge.
      continue;
    }
    for (StoredChunk& part : stored.take()) {
      command.parts.push_back(std::move(part.info));
      command.witnesses.push_back(std::move(part.witnesses));
    }
    auto staged = co_await attempt(
        client_.submit(if_allowed(permit, client_.within_room(std::move(command))), deadline));
    if (staged) co_return;
    const ErrorCode code = staged.error().code();
    if (code == ErrorCode::kOutcomeUnknown) {
      throw Error(ErrorCode::kUnavailable,
                  "the commit log did not take page {} in time. The load has written nothing so "
                  "far, and the page may be sent again",
                  page);
    }
    if (code == ErrorCode::kStale && env_.now() >= deadline) {
      throw Error(ErrorCode::kUnavailable, "{}", staged.error().what());
    }
    if (code == ErrorCode::kLimitExceeded && env_.now() < deadline) {
      refusal = staged.error();
      continue;
    }
    if (code != ErrorCode::kStale) staged.take();
    co_await client_.refresh(deadline);
  }
}

Task<> BulkLoader::require_room(AskRoomForPage ask, const TableInfo& table,
                                std::span<const Page> batches, DiskShares& shares,
                                std::optional<Error> refusal) {
  ask.size = {.pages = 1};
  for (Cut& cut : cut_at_ranges(table, batches)) {
    ask.size.add({.bounds = {{table.id, std::move(cut.bounds)}}});
  }
  if (refusal || ask.size.described_bytes > kFewDescribedBytes) {
    Result<Empty> answer =
        co_await attempt(members_.call(ask, refusal ? 10 * kLeastTimeToAsk : kLeastTimeToAsk));
    if (answer || !is_silence(answer.error())) {
      answer.take();
    } else if (refusal) {
      throw Error(ErrorCode::kOverloaded, "{}", refusal->what());
    }
  }
  for (const Page& batch : batches) {
    co_await shares.require(table.id, *batch, ask.user, /*is_page=*/true);
  }
}

std::vector<BulkLoader::Cut> BulkLoader::cut_at_ranges(const TableInfo& table,
                                                       std::span<const Page> batches) const {
  if (view_.layout().table(table.id) == nullptr) throw table_dropped_error();
  std::vector<Cut> cuts;
  // A part has the columns that its page leaves out.
  const size_t most = most_records(table.schema);
  for (const Page& page : batches) {
    for (size_t row = 0; row < page->size();) {
      const Key first{Bytes(page->key(row))};
      const Range& range = view_.layout().range_at(table.id, first);
      KeyInterval keys{first};
      if (row + most < page->size()) keys.end = Key{Bytes(page->key(row + most))};
      keys = keys.intersect(range.keys);
      row = keys.end ? page->lower_bound(*keys.end) : page->size();
      cuts.push_back(
          {page, &range, std::move(keys), {first, Key{Bytes(page->key(row - 1))}.successor()}});
    }
  }
  return cuts;
}

// A page whose load has ended would put erased records back on the disks.
Task<> BulkLoader::require_open(LoadId load, TableId table, Time deadline) {
  const LogReply reply =
      co_await log_.query(encode(Question(AskLoadProgress{load, table})), deadline);
  const auto progress = decode<AskLoadProgress::Answer>(reply.bytes);
  if (progress.closed) throw closed_load_error(progress.committed);
}

Task<std::vector<StoredChunk>> BulkLoader::store_page(LoadId load, TableInfo table,
                                                      std::vector<Page> batches, Time deadline) {
  const Intake::Clearance cleared = intake_.clearance();
  if (const TableInfo* now = view_.layout().table(table.id);
      now != nullptr && now->last_purge.epoch) {
    co_await require_open(load, table.id, deadline);
  }
  Semaphore slots(kPartsInFlight);
  std::vector<Task<StoredChunk>> parts;
  for (Cut& cut : cut_at_ranges(table, batches)) {
    parts.push_back(store_part(load, cleared, table, cut.page, *cut.range, std::move(cut.keys),
                               slots, deadline));
  }
  co_return co_await when_all(std::move(parts));
}

Task<StoredChunk> BulkLoader::store_part(LoadId load, Intake::Clearance cleared, TableInfo table,
                                         Page page, Range range, KeyInterval keys, Semaphore& slots,
                                         Time deadline) {
  const Semaphore::Permit slot = co_await slots.acquire();
  co_await view_.require_available(table.id, range.keys, deadline);
  const SegmentOptions options{.block_records = settings_.block_records};
  StoreChunk part = co_await offload_if_large(
      env_, page->byte_size(),
      [table, page, keys, options] {
        const TableBatch slice = *TableBatch{table.id, page}.slice(TableKeys({{table.id, {keys}}}));
        StoreChunk encoded{{.kind = ChunkKind::kLoadPart},
                           encode_bulk_segment(table.id, table.schema, *slice.batch, options)};
        encoded.info.checksum = checksum(encoded.bytes);
        encoded.info.bytes = encoded.bytes.size();
        encoded.info.bounds[table.id] = bounds_of(*slice.batch);
        return encoded;
      },
      Haste::kJob);
  part.info.id = ChunkId{env_.random().nonzero()};
  part.info.expiry = intake_.expiry(cleared);
  part.cleared = view_.epoch();
  if (intake_.is_purged_since(cleared, table.id)) co_await require_open(load, table.id, deadline);

  // A spare node's copy would only have to be fetched again, so spares are only for a range
  // that lacks a sound holder, a domain or a machine.
  std::vector<NodeId> candidates = range.nodes();
  const Spread spread = spread_of(view_.layout(), candidates);
  const auto is_any = [](const NodeInfo&) { return true; };
  if (spread.domains < view_.layout().copies() ||
      (spread.machines < kCopies && spread < widest_spread(view_.layout(), is_any)) ||
      std::ranges::any_of(candidates, [&](NodeId node) { return !view_.can_store(node); })) {
    std::ranges::copy_if(nearby_nodes(view_), std::back_inserter(candidates),
                         [&](NodeId node) { return range.holder(node) == nullptr; });
  }
  ChunkSpreader spreader(env_, view_, health_, std::move(candidates), std::move(part), {});
  StoredChunk stored = co_await spreader.reach_majority(deadline);
  co_await spreader.finish();
  co_return stored;
}

Task<Epoch> BulkLoader::commit(LoadId load, uint64_t pages, Time deadline, ClientChange change,
                               LoadFence fence, std::optional<PublishDraft> publish,
                               std::optional<CheckedEpochs> checked, std::vector<TableId> sources) {
  Time patient_until = env_.now() + (deadline - env_.now()) / 2;
  for (Backoff backoff(10ms, 200ms); true;) {
    const FinishLoad finish{{load, pages},
                            publish ? TableId{} : change.table,
                            fence,
                            co_await secure(load, deadline),
                            publish};
    Command command = finish;
    if (checked) {
      command = FinishCheckedLoad{finish, *checked};
    } else if (env_.now() < patient_until) {
      command = UnlessHeld{finish};
    }
    // A MakeChange checks one right, so each source wraps the commit in another of the same
    // attempt.
    for (const TableId source : sources) {
      command = MakeChange{{change.attempt, change.user, source, Right::kRead, change.note},
                           encode_command(command)};
    }
    Result<ChangeOutcome> made =
        co_await attempt(client_.make_change(change, std::move(command), deadline));
    if (!made && made.error().code() == ErrorCode::kStale && !checked) {
      patient_until = std::min(patient_until, env_.now() + kPatienceForHolds);
      co_await env_.sleep_until(std::min(patient_until, env_.now() + backoff.next(env_.random())));
      continue;
    }
    const ChangeOutcome outcome = made.take();
    CW_PROBE("ingest.load_committed");
    co_return outcome.epoch;
  }
}

Task<> BulkLoader::require_replicas(TableId table, KeySet keys, Time deadline) {
  const auto next_key = [&](const Key& from) -> std::optional<Key> {
    const auto next = std::ranges::partition_point(
        keys.intervals(), [&](const KeyInterval& each) { return each.end && *each.end <= from; });
    if (next == keys.intervals().end()) return std::nullopt;
    return std::max(from, next->begin);
  };
  const auto is_loaded = [&](const KeyInterval& other) { return keys.overlaps(other); };
  const auto is_touched = [&](const Range* range) {
    return range->table == table && is_loaded(range->keys);
  };
  while (std::ranges::any_of(view_.lost_ranges(), is_touched)) {
    const Range* lost = *std::ranges::find_if(view_.lost_ranges(), is_touched);
    co_await view_.require_available(table, lost->keys, deadline);
  }
  const Time end = std::max(deadline, env_.now() + kLeastTimeToAsk);
  while (const std::optional<Error> error = co_await replicas_.objection(table, next_key, end)) {
    if (env_.now() >= deadline) throw view_.obstacle(table, is_loaded).value_or(*error);
    co_await env_.sleep_until(std::min(deadline, env_.now() + 50ms));
  }
}

// The leader's ChunkKeeper makes the copies that this waits for.
Task<Witnesses> BulkLoader::secure(LoadId load, Time deadline) {
  for (Backoff backoff(50ms, 1s); true;) {
    const Bytes question = encode(Question(AskLoadParts{load}));
    const LogReply reply = co_await log_.query(question, deadline);
    auto [described_bytes, parts, table, keys] = decode<AskLoadParts::Answer>(reply.bytes);
    if (parts.empty()) co_return Witnesses{};
    if (described_bytes > kMaxDescribedBytes) {
      throw Error(ErrorCode::kLimitExceeded,
                  "the load's pages fall into too many parts to commit at once, and it has written "
                  "nothing; sort its records by key, or split it into several loads");
    }
    co_await client_.reach(reply.stamp.epoch, deadline);
    co_await require_replicas(table, std::move(keys), deadline);
    PartCheck check = co_await check_parts(env_, view_, parts, deadline);
    if (check.verdict == PartCheck::Verdict::kSafe) co_return std::move(check.witnesses);
    // Holders also drop parts that have committed, or may have passed them on.
    if (check.verdict == PartCheck::Verdict::kLost &&
        (co_await log_.query(question, deadline)).bytes == reply.bytes) {
      CW_PROBE("ingest.load_lost");
      co_await attempt(client_.submit(AbandonLoad{load}, deadline));
      throw Error(ErrorCode::kUnavailable,
                  "every copy of a staged page was lost with its disks, so the load wrote nothing; "
                  "start it again");
    }
    CW_PROBE("ingest.load_short_of_copies");
    co_await env_.sleep_until(std::min(deadline, env_.now() + backoff.next(env_.random())));
    if (env_.now() < deadline) continue;
    std::vector<Address> lacking;
    for (const NodeId id : check.lacking) {
      if (const NodeInfo* node = view_.layout().node(id)) lacking.push_back(node->address);
    }
    throw Error(ErrorCode::kUnavailable,
                "a staged page is on too few disks for the load to commit{}{}. It has written "
                "nothing so far; commit again when `chunkwise status` counts no range short of "
                "copies",
                lacking.empty() ? "" : ", with no copy in reach on ", fmt::join(lacking, " or "));
  }
}

}  // namespace chunkwise
