#include "ingest/chunk_holder.h"

#include <absl/cleanup/cleanup.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "cluster/state/state.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

constexpr uint64_t kPieceBytes = 256 << 10;
constexpr size_t kPartsInOneTurn = 4096;
constexpr size_t kMostDisownedAtOnce = 4096;
// During a bulk load every node has one for the leader, who then looks through all live chunks.
constexpr size_t kQuestionsEachSecond = 32;

Task<Bytes> copy_of(Env& env, std::shared_ptr<const Bytes> bytes) {
  return offload_if_large(env, bytes->size(), [bytes] { return *bytes; });
}

}  // namespace

ChunkHolder::ChunkHolder(Env& env, ClusterView& view, LogClient& log, ChunkFiles& files,
                         ReplicaStore& store, Offers& offers, DiskWatch& disk, Signal& damage_found,
                         const IngestSettings& settings)
    : env_(env),
      view_(view),
      log_(log),
      files_(files),
      store_(store),
      disk_(disk),
      settings_(settings),
      service_(env.rpc()) {
  note_found_parts();
  service_.serve<StoreChunk>([this, &offers](StoreChunk request) -> Task<Incarnation> {
    require_cleared(request);
    offers.make(request.info, request.bytes);
    co_await this->store(std::move(request.info), std::move(request.bytes));
    co_return view_.incarnation();
  });
  service_.serve<KeepChunks>([this](KeepChunks request) { return keep(std::move(request)); });
  service_.serve<FindParts>([this](FindParts request) { return find_parts(std::move(request)); });
  service_.serve<ReadChunk>([this](ReadChunk request) { return read(request.id, request.offset); });
  service_.serve<ReadSlices>(
      [this](ReadSlices request) { return read_slices(std::move(request)); });
  tasks_.spawn(clean_up_forever());
  tasks_.spawn(check_parts_forever(damage_found));
}

// It was stored before this node joined, which bounds its expiry.
ChunkHolder::Part ChunkHolder::found_part(bool is_committed) const {
  return {Epoch{joined_.value + settings_.chunk_expiry_epochs}, env_.now(), is_committed,
          /*is_found=*/true};
}

void ChunkHolder::note_found_parts() {
  for (const auto& [id, is_committed] : store_.take_found_parts()) {
    parts_.try_emplace(ChunkId{id}, found_part(is_committed));
  }
  for (const ChunkId id : files_.take_found_parked()) {
    parts_.try_emplace(id, found_part(/*is_committed=*/false));
  }
}

void ChunkHolder::note_commit(const ChunkRef& chunk) {
  files_.note_commit(chunk);
  if (auto part = parts_.find(chunk.id); part != parts_.end()) part->second.seen_in_log = true;
}

void ChunkHolder::note_epochs(Epoch after, Epoch through, std::span<const ChunkRef> chunks) {
  if (after != heard_.through) {
    heard_.after = after;
    unchecked_.clear();
  }
  heard_.through = through;
  std::ranges::copy_if(chunks, std::back_inserter(unchecked_),
                       [&](const ChunkRef& chunk) { return chunk.epoch > after; });
}

Vouched ChunkHolder::vouched() {
  if (std::exchange(heard_.losses, losses()) != losses()) {
    heard_.after = heard_.through;
    unchecked_.clear();
  }
  for (; !unchecked_.empty(); unchecked_.pop_front()) {
    const auto& [id, epoch] = unchecked_.front();
    if (epoch > view_.trim() && !files_.has_checked(id) && !sound_parts_.contains(id)) {
      return {heard_.after, epoch.previous(), heard_.losses};
    }
  }
  return heard_;
}

SegmentPtr ChunkHolder::load_part(ChunkId id) const {
  auto found = store_.staged().find(id.value);
  return found == store_.staged().end() ? nullptr : found->second;
}

Epoch ChunkHolder::sent_at(Epoch expiry, const IngestSettings& settings) {
  return {expiry.value - std::min(expiry.value, settings.chunk_expiry_epochs)};
}

// It may have lain in a socket, or with a paused sender, while its records were erased.
void ChunkHolder::require_cleared(const StoreChunk& chunk) const {
  if (chunk.cleared >= view_.trim()) return;  // No purge returns before the trim has passed it.
  const Layout& layout = view_.layout();
  for (const TableId id : chunk.info.bounds | std::views::keys) {
    const TableInfo* table = layout.table(id);
    if ((table != nullptr ? table->last_purge.epoch : layout.last_purge()) > chunk.cleared)
      throw Error(ErrorCode::kStale, "a purge overtook the write");
  }
}

void ChunkHolder::note_if_late(Epoch expiry) {
  const Epoch sent = sent_at(expiry);
  if (!is_late(sent)) return;
  CW_PROBE("ingest.chunk_from_before_purge");
  oldest_late_ = std::min(oldest_late_, sent);
  store_.undo_purge(sent);
}

Task<> ChunkHolder::store(ChunkInfo info, Bytes received) {
  const absl::Cleanup stored = [this, expiry = info.expiry,
                                noted = storing_.insert(sent_at(info.expiry))] {
    storing_.erase(noted);
    note_if_late(expiry);
  };
  const uint64_t size = received.size();
  // The copy is for the cache.
  auto [bytes, copy] =
      co_await offload_if_large(env_, size, [info, sent = std::move(received)]() mutable {
        if (checksum(sent) != info.checksum) {
          throw Error(ErrorCode::kCorrupt, "intake chunk {} arrived damaged", info.id);
        }
        Bytes kept = info.kind == ChunkKind::kLoadPart ? Bytes() : sent;
        return std::pair(std::move(sent), std::move(kept));
      });
  if (load_part(info.id) != nullptr) damaged_parts_.erase(info.id);  // It has been revived.
  if (damaged_parts_.contains(info.id)) co_await store_.remove_damaged_part(info.id.value);
  std::erase_if(damaged_parts_, [](const auto& entry) { return entry.second.expired(); });
  if (damaged_parts_.contains(info.id)) {
    throw Error(ErrorCode::kDiskFailure, "{} still has a damaged copy of chunk {}", env_.address(),
                info.id);
  }
  if (info.kind == ChunkKind::kLoadPart) {
    Result<SegmentPtr> staged = co_await attempt(store_.stage(info.id.value, std::move(bytes)));
    if (!staged && staged.error().code() == ErrorCode::kDiskFailure) disk_.note_failed_write(size);
    // Even a failure may leave it staged.
    parts_.try_emplace(info.id, Part{info.expiry, env_.now()});
    if (staged.take() == load_part(info.id)) sound_parts_.insert(info.id);
  } else {
    Task<> synced = files_.append(info, std::move(bytes));
    cache(info.id, {info.bytes, std::make_shared<const Bytes>(std::move(copy))});
    co_await synced;
    if (info.kind == ChunkKind::kParked) parts_.try_emplace(info.id, Part{info.expiry, env_.now()});
  }
}

Task<Bytes> ChunkHolder::read(ChunkId id, uint64_t offset) {
  if (const SegmentPtr part = load_part(id)) {
    const Image& image = *part->image();
    Bytes piece(image.read(std::min<uint64_t>(offset, image.size()), kPieceBytes));
    co_await store_.budget().pace_copy(piece.size());
    co_return piece;
  }
  std::optional<Bytes> bytes = co_await files_.read(id);
  if (!bytes) throw Error(ErrorCode::kStale, "{} has no copy of chunk {}", env_.address(), id);
  co_return std::move(*bytes);
}

Task<ReadSlices::Reply> ChunkHolder::read_slices(ReadSlices request) {
  auto keys = std::make_shared<const TableKeys>(std::move(request.keys));
  std::vector<Task<std::optional<ReadSlices::Part>>> cuts;
  for (ReadSlices::Chunk& chunk : request.chunks) {
    cuts.push_back(slice(std::move(chunk), keys, request.whole));
  }
  co_return co_await when_all(std::move(cuts));
}

Task<std::optional<ReadSlices::Part>> ChunkHolder::slice(ReadSlices::Chunk chunk,
                                                         std::shared_ptr<const TableKeys> keys,
                                                         bool whole) {
  Cached found = co_await find(chunk.id);
  if (!found.bytes) co_return std::nullopt;
  if (whole || found.size > kLargeChunkBytes) co_return co_await copy_of(env_, found.bytes);
  const bool was_decoded = found.batches != nullptr;
  auto cut = co_await attempt(offload_if_large(env_, found.size, [found, chunk, keys] {
    const auto all = found.batches
                         ? found.batches
                         : std::make_shared<const ChunkBatches>(unpack_chunk(*found.bytes));
    return std::pair(all, cut_slices(*all, chunk.skipped, *keys));
  }));
  if (!cut) co_return std::nullopt;
  auto [batches, slices] = cut.take();
  uint64_t sliced = 0;
  for (const TableBatch& each : slices) {
    sliced += each.batch->byte_size();
  }
  // Cutting writes dictionaries out.
  if (sliced > 2 * found.size) co_return co_await copy_of(env_, found.bytes);
  found.batches = std::move(batches);
  if (!was_decoded && !takes_whole_chunks(view_.layout())) cache(chunk.id, std::move(found));
  co_return std::move(slices);
}

Task<ChunkHolder::Cached> ChunkHolder::find(ChunkId id) {
  Cached found;
  if (auto cached = cache_.find(id); cached != cache_.end()) {
    found = cached->second;
  } else if (auto bytes = co_await attempt(files_.read(id)); bytes && *bytes) {
    CW_PROBE("ingest.chunk_read_from_disk");
    found.size = unpacked_size(**bytes);
    found.bytes = std::make_shared<const Bytes>(std::move(**bytes));
  }
  co_return found;
}

void ChunkHolder::cache(ChunkId id, Cached cached) {
  const uint64_t size = cached.size;
  if (!cache_.insert_or_assign(id, std::move(cached)).second) return;
  cache_order_.push_back(id);
  cached_bytes_ += size;
  while (cached_bytes_ > settings_.chunk_cache_bytes) {
    cached_bytes_ -= cache_.extract(cache_order_.front()).mapped().size;
    cache_order_.pop_front();
  }
}

Task<HeldChunks> ChunkHolder::keep(KeepChunks request) {
  HeldChunks held{view_.incarnation(), losses()};
  for (CommittedChunk& chunk : request.chunks) {
    if (chunk.info.kind == ChunkKind::kBatches && chunk.epoch <= view_.trim()) continue;
    const ChunkId id = chunk.info.id;
    if (!co_await attempt(obtain(std::move(chunk)))) held.missing.insert(id);
  }
  co_return held;
}

Task<HeldChunks> ChunkHolder::find_parts(FindParts request) {
  HeldChunks held{view_.incarnation(), losses()};
  for (const ChunkId id : request.parts) {
    if (!sound_parts_.contains(id) && !co_await has_part(id) && !co_await files_.has(id)) {
      held.missing.insert(id);
    }
  }
  co_return held;
}

// One from before the last start may be damaged.
Task<bool> ChunkHolder::has_part(ChunkId id) {
  const SegmentPtr part = load_part(id);
  if (part == nullptr || sound_parts_.contains(id)) co_return part != nullptr;
  if (!co_await verify(id, part) || load_part(id) != part) co_return false;
  sound_parts_.insert(id);
  co_return true;
}

Task<> ChunkHolder::obtain(CommittedChunk chunk) {
  const ChunkInfo& info = chunk.info;
  // On a slow link, it is asked again while the first copy is on its way.
  while (!obtaining_.insert(info.id).second) {
    co_await obtained_.wait();
  }
  const absl::Cleanup done = [&] {
    obtaining_.erase(info.id);
    obtained_.wake_all();
  };
  std::vector<NodeId> sources = info.holders;
  std::erase(sources, view_.self());
  std::ranges::partition(sources, [&](NodeId node) { return view_.is_suspect(node); });
  size_t lacking = 1;
  while (!co_await has_part(info.id) && !co_await files_.has(info.id)) {
    if (sources.empty()) {
      throw Error(ErrorCode::kUnavailable, "no holder could supply chunk {} of epoch {}", info.id,
                  chunk.epoch);
    }
    const Result<> copied = co_await attempt([&]() -> Task<> {
      co_await store(info, co_await copy_from(view_.address_of(sources.back()), info));
      CW_PROBE("ingest.chunk_copied");
    });
    const bool is_down =
        view_.is_suspect(sources.back()) || view_.layout().node(sources.back()) == nullptr;
    sources.pop_back();
    if (copied || (copied.error().code() != ErrorCode::kStale && !is_down)) continue;
    if (++lacking != info.holders.size() || !info.held_by(view_.self())) continue;
    // No holder that is up has it, but their folders may have been started at other addresses.
    for (const NodeId node : view_.layout().nodes() | std::views::keys) {
      if (!info.held_by(node) && !view_.is_suspect(node)) sources.push_back(node);
    }
  }
  // Its file may have been unreadable at the start.
  if (info.kind != ChunkKind::kBatches) parts_.try_emplace(info.id, Part{info.expiry, env_.now()});
  note_commit(chunk.ref());
}

Task<Bytes> ChunkHolder::copy_from(Address peer, const ChunkInfo& chunk) {
  if (chunk.kind != ChunkKind::kLoadPart) {
    co_return co_await env_.rpc().call(peer, ReadChunk{chunk.id},
                                       2s + 4 * transfer_allowance(chunk.bytes));
  }
  Bytes bytes;
  bytes.reserve(chunk.bytes);
  for (uint64_t size = kPieceBytes; size == kPieceBytes;) {
    const Bytes piece = co_await env_.rpc().call(peer, ReadChunk{chunk.id, bytes.size()}, 2s);
    size = piece.size();
    bytes += piece;
    co_await store_.budget().pace_copy(size);
  }
  co_return bytes;
}

Task<> ChunkHolder::clean_up_forever() {
  for (uint64_t second = 0; true; ++second) {
    co_await env_.sleep(1s);
    note_found_parts();
    const uint64_t period = view_.layout().nodes().size() / kQuestionsEachSecond + 1;
    const bool may_ask = (second + view_.self().value) % period == 0;
    if (may_ask || view_.horizon().parked_bytes == 0) co_await attempt(drop_trimmed());
    if (!may_ask) continue;
    if (!parts_.empty()) co_await attempt(drop_parts());
    co_await attempt(drop_orphans());
  }
}

// A chunk that could not be repacked, because none of its holders answered, is parked as it is.
Task<> ChunkHolder::drop_trimmed() {
  const Horizon horizon = view_.horizon();
  const std::set<ChunkId> trimmed = files_.past_use(horizon.trim);
  if (horizon.parked_bytes > 0 && !trimmed.empty()) {
    const LogReply reply = co_await ask_which_are_needed(trimmed);
    for (const ChunkId id : decode<AskNeededParts::Answer>(reply.bytes)) {
      CW_PROBE("ingest.trimmed_chunk_kept");
      files_.park(id);
      parts_[id] = {{}, env_.now(), /*seen_in_log=*/true};
    }
  }
  if (horizon.parked_bytes == 0 && has_trimmed_found_files(horizon)) files_.release_found_files();
  co_await files_.drop(trimmed, horizon.trim);
}

// A copy from before the start counts only for the epochs until then.
bool ChunkHolder::has_trimmed_found_files(const Horizon& horizon) const {
  return horizon.trim >= joined_ || horizon.untrimmed_bytes == 0;
}

Task<> ChunkHolder::move_parked(uint64_t last_file) {
  if (view_.horizon().parked_bytes == 0) co_return;
  if (has_trimmed_found_files(view_.horizon())) co_await files_.release_whole_files();
  const auto is_being_purged = [&](TableId id) {
    const TableInfo* table = view_.layout().table(id);
    return table == nullptr || table->last_purge.epoch > store_.last_purge(id);
  };
  for (const ChunkId id : files_.parked_through(last_file)) {
    const Cached found = co_await find(id);
    if (!found.bytes) continue;
    const auto [tables, sum] = co_await offload_if_large(env_, found.size, [bytes = found.bytes] {
      std::set<TableId> ids;
      for (const TableBatch& each : unpack_chunk(*bytes)) {
        ids.insert(each.table);
      }
      return std::pair(ids, checksum(*bytes));
    });
    // One that was parked as it is has batches of tables that do not need it.
    if (tables.size() > 1 && std::ranges::any_of(tables, is_being_purged)) continue;
    CW_PROBE("ingest.parked_chunk_moved");
    co_await files_.append({id, ChunkKind::kParked, sum}, *found.bytes);
    // It may have been dropped meanwhile.
    parts_.try_emplace(id, Part{{}, env_.now(), /*seen_in_log=*/true});
  }
}

// A replica that is rebuilt from a damaged part would be damaged again.
Task<> ChunkHolder::check_parts_forever(Signal& damage_found) {
  while (true) {
    co_await damage_found.wait();
    // One at a time, since a part stays mapped while it is held.
    for (auto next = store_.staged().begin(); next != store_.staged().end();) {
      const FileId id = next->first;
      co_await verify(ChunkId{id}, next->second);
      next = store_.staged().upper_bound(id);
    }
  }
}

Task<bool> ChunkHolder::verify(ChunkId id, SegmentPtr part) {
  Result<> verified = co_await attempt(env_.offload([part] { part->verify(); }));
  while (!verified && !shows_damage(verified)) {
    co_await env_.sleep(1s);
    verified = co_await attempt(env_.offload([part] { part->verify(); }));
  }
  if (verified) co_return true;
  if (load_part(id) != part) co_return false;
  CW_PROBE("ingest.corrupt_load_part");
  store_.doubt(id.value);
  sound_parts_.erase(id);
  damaged_parts_[id] = part;
  ++lost_parts_;
  co_return false;
}

// A part may wait long for its load to commit, and a parked chunk for its range to come back, so
// the log is asked about them.
Task<> ChunkHolder::drop_parts() {
  const Time asked = env_.now();
  const std::vector<std::pair<ChunkId, Part>> before(parts_.begin(), parts_.end());
  const auto ids = std::views::keys(before);
  const LogReply reply = co_await ask_which_are_needed({ids.begin(), ids.end()});
  const auto needed = decode<AskNeededParts::Answer>(reply.bytes);
  for (size_t seen = 0; const auto& [id, part] : before) {
    if (++seen % kPartsInOneTurn == 0) co_await env_.yield();
    if (needed.contains(id)) {
      parts_.at(id).seen_in_log = true;
    } else if (part.seen_in_log || part.expiry < reply.stamp.epoch) {
      CW_PROBE("ingest.load_part_dropped");
      drop(id);
    }
  }
  parts_checked_ = asked;
}

void ChunkHolder::give_up_waiting_for(Time time) {
  orphans_before_ = time;
  for (Part& part : parts_ | std::views::values) {
    if (part.is_found) part.stored = std::min(part.stored, time - Duration(1));
  }
}

bool ChunkHolder::has_doubtful_parts(Time time) const {
  return std::ranges::any_of(parts_ | std::views::values, [&](const Part& part) {
    return (part.stored < time || part.is_found) && (!part.seen_in_log || parts_checked_ < time);
  });
}

// An idle log never reaches a chunk's expiry, so it is asked to refuse the chunk from now on.
Task<> ChunkHolder::drop_orphans() {
  const Time old = std::max(env_.now() - settings_.orphan_after, orphans_before_);
  std::map<ChunkId, Epoch> doubtful = files_.unclaimed(old);
  // Its sender knew of the table. A draft that did not fit must give its room back at once.
  const auto is_of_dropped_table = [&](ChunkId id, const Part& part) {
    const SegmentPtr segment = load_part(id);
    return segment != nullptr && !part.is_found && sent_at(part.expiry) <= view_.epoch() &&
           view_.layout().table(segment->label().table) == nullptr;
  };
  for (const auto& [id, part] : parts_) {
    if (!part.seen_in_log && (part.stored < old || is_of_dropped_table(id, part)))
      doubtful.emplace(id, part.expiry);
  }
  std::erase_if(disowned_, [&](ChunkId id) { return !doubtful.contains(id); });
  if (doubtful.empty()) co_return;
  DisownChunks disown;
  for (const auto& [id, expiry] : doubtful) {
    if (disowned_.contains(id) || disown.chunks.size() == kMostDisownedAtOnce) continue;
    disown.chunks.insert(id);
    disown.expiry = std::max(disown.expiry, expiry);
  }
  if (!disown.chunks.empty()) co_await log_.propose(encode_command(disown), env_.now() + 5s);
  disowned_.merge(disown.chunks);
  const LogReply reply = co_await ask_which_are_needed(disowned_);
  const auto needed = decode<AskNeededParts::Answer>(reply.bytes);
  for (const ChunkId id : disowned_) {
    if (needed.contains(id)) continue;
    CW_PROBE("ingest.orphan_dropped");
    drop(id);
  }
}

Task<LogReply> ChunkHolder::ask_which_are_needed(std::set<ChunkId> chunks) {
  return log_.query(encode(Question(AskNeededParts{std::move(chunks)})), env_.now() + 5s);
}

void ChunkHolder::drop(ChunkId id) {
  store_.unstage(id.value);
  files_.release(id);
  parts_.erase(id);
  sound_parts_.erase(id);
}

}  // namespace chunkwise
