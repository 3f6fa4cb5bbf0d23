#include "storage/upkeep.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr size_t kManyReplicas = 64;
constexpr double kEarliestShare = 0.6;  // Of compaction_percent.
constexpr Duration kCatchingUp = 30s;
constexpr size_t kPlansInOneTurn = 1024;
constexpr Duration kPauseAfterFailure = 1s;
constexpr uint64_t kLeastMergeBytes = uint64_t{32} << 20;

std::optional<LayerRange> plan_overgrown(std::span<const HeldLayer> layers) {
  for (size_t index = 0; index < layers.size() && !layers[index].is_unflushed(); ++index) {
    if (layers[index].layer.segment->is_overgrown()) return LayerRange{index, index + 1};
  }
  return std::nullopt;
}

// A view may hold the layers, and would keep them mapped.
std::vector<Layer> with_own_mappings(std::vector<Layer> layers) {
  for (Layer& layer : layers) {
    if (ImagePtr image = layer.segment->image()->stand_in())
      layer.segment = open_segment(std::move(image));
  }
  return layers;
}

// Its input as records, its output by column, and that joined.
constexpr uint64_t kCopiesInMerge = 3;
// Past their share of memory, readers wait for a flush and read its file. They do not for a few
// writes, or while the disk fails or hangs.
constexpr uint64_t kMemoryPerReadersByte = 24;
constexpr uint64_t kMemoryPerUnflushableByte = 12;  // Their share for updates in that case.
constexpr uint64_t kFewWrittenBytes = 64 << 10;
constexpr uint64_t kFewReadBytes = 8 << 10;
constexpr Duration kReadersPatience = 5s;
constexpr Duration kReadersRecheck = 500ms;
// A repair gives up on a seal that waits. That one goes on, and leaves little for the next attempt.
constexpr uint64_t kMemoryPerSealedByte = 32;

// Only a copy that the cluster has gone on without can be so.
Error too_old_to_update_error() {
  return {ErrorCode::kStale, "this copy has updates from before the expiries that are still known"};
}

bool is_far_behind(std::span<const HeldLayer> layers, uint32_t percent) {
  constexpr size_t kManyLayers = 12;
  const size_t bottom = count_bottom_layers(layers);
  const uint64_t scattered = scattered_extent(layers).bytes;
  return layers.size() > bottom + kManyLayers ||
         scattered * 100 > (total_extent(layers).bytes - scattered) * 2 * percent;
}

// An update makes a record newer, and so may spare it from a later expiry.
bool is_affected(const ColumnsRead& read, const PendingUpdates& updates) {
  return !(read.recurring || read.only_scans) || updates.hide_writes ||
         (read.columns & updates.columns).any() ||
         (!read.expiries.empty() && read.expiries.back().epoch > updates.first);
}

uint64_t memory_to_merge(std::span<const HeldLayer> layers, uint64_t piece_bytes) {
  uint64_t all = 0;
  uint64_t open = 0;
  uint64_t largest = 0;
  for (const HeldLayer& held : layers) {
    const uint64_t block = held.layer.segment->most_block_bytes();
    all += held.extent.bytes;
    open += block;
    largest = std::max(largest, block);
  }
  return open + kCopiesInMerge * std::min(all, piece_bytes + largest);
}

}  // namespace

void Upkeep::start() {
  tasks_.spawn(repeat(memory_wanted_, &Upkeep::tend_memory));
  for (uint32_t i = 0; i < store_.settings_.compaction_threads; ++i) {
    tasks_.spawn(repeat(compaction_wanted_, &Upkeep::tend_files));
  }
  tasks_.spawn(repeat(unmapping_wanted_, &Upkeep::tend_mappings));
  notice_files();
}

void Upkeep::notice_files() {
  compaction_wanted_.notify();
  if (store_.files_.has_many()) unmapping_wanted_.notify();
}

void Upkeep::notice_writes(Replica& replica) {
  if (replica.memory_bytes() > 0) {
    store_.unflushed_.insert(&replica);
    memory_wanted_.notify();
  }
  if (!replica.layers_.empty() && replica.layers_.back().layer.bulk) notice_files();
  notice_updates(replica);
}

// Until a layer of updates is resolved, each reader does that for itself.
void Upkeep::notice_updates(Replica& replica) {
  if (std::ranges::any_of(replica.layers_, &HeldLayer::is_update)) want_flush(replica);
}

Task<> Upkeep::repeat(Signal& wanted, Task<> (Upkeep::*pass)()) {
  while (true) {
    co_await wanted.wait();
    const Result<> result = co_await attempt((this->*pass)());
    if (result) continue;
    CW_PROBE("storage.upkeep_failed");
    spdlog::warn("writing segments failed, and will be tried again: {}", result.error().what());
    co_await store_.env_.sleep(kPauseAfterFailure);
    wanted.notify();
  }
}

Task<> Upkeep::tend_memory() {
  if (store_.memory_bytes() >= store_.settings_.memory_bytes) co_await store_.sync();
  const auto is_full = [&](const Replica* replica) {
    // Jobs can do without one holder of a busy range, but not while all three flush it.
    const bool takes_turns = !replica->deltas_.empty() && replica->rewrite_share_ > 0;
    const double share = takes_turns ? replica->rewrite_share_ : 1;
    return replica->flush_wanted_ || static_cast<double>(replica->memory_bytes()) >=
                                         share * static_cast<double>(store_.settings_.flush_bytes);
  };
  if (std::ranges::none_of(store_.unflushed_, is_full)) co_return;
  std::vector<Task<>> work;
  for (const ReplicaPtr& replica : store_.replicas_) {
    if (is_full(replica.get())) work.push_back(flush(replica));
  }
  const uint64_t flushed_before = flushed_bytes_;
  co_await when_all(std::move(work));
  if (flushed_bytes_ != flushed_before) co_await store_.save();
}

Task<> Upkeep::tend_files() {
  std::vector<ReplicaPtr> replicas;
  std::ranges::copy_if(store_.replicas_, std::back_inserter(replicas),
                       [&](const ReplicaPtr& replica) { return may_need_compaction(*replica); });
  store_.env_.random().shuffle(replicas);  // The budget may not reach them all.
  for (size_t seen = 0; const ReplicaPtr& replica : replicas) {
    if (++seen % kPlansInOneTurn == 0) co_await store_.env_.yield();
    if (!is_active(*replica) || replica->compacting_) continue;
    const std::optional<LayerRange> range = plan(*replica);
    if (!range) continue;
    notice_files();  // Another thread may take the next replica, and this one may need more.
    replica->compacting_ = true;
    const absl::Cleanup done = [&] { replica->compacting_ = false; };
    const uint64_t bytes = co_await write_file(*replica, *range);
    compacted_bytes_ += bytes;
    CW_PROBE("storage.compacted");
    notice_files();
    unsaved_bytes_ += bytes;
    // The inputs' files stay until a save.
    if (unsaved_bytes_ >= store_.settings_.flush_bytes) {
      unsaved_bytes_ = 0;
      co_await store_.save();
    }
  }
}

Task<> Upkeep::tend_mappings() {
  for (Duration pause{}; store_.files_.has_many(); co_await store_.env_.sleep(pause)) {
    pause = 100ms;
    if (!store_.files_.has_many_mapped()) continue;
    absl::flat_hash_map<FileId, int> resting;
    for (const auto& [id, segment] : store_.staged_) {
      ++resting[id];
    }
    for (const ReplicaPtr& replica : store_.replicas_) {
      for (const HeldLayer& held : replica->layers_) {
        ++resting[held.file];
      }
    }
    if (store_.files_.unmap_idle(resting)) pause = 1ms;
  }
}

bool Upkeep::may_need_compaction(const Replica& replica) const {
  return !replica.layers_.empty() &&
         (store_.retention_epoch(replica.label_.table) >= replica.tidy_below_ ||
          !store_.retention_of(replica.label_.table).expiries.empty());
}

// Fewer layers make faster scans, but under heavy writes they would cost more than all else.
std::optional<LayerRange> Upkeep::plan(Replica& replica) {
  const StorageSettings& settings = store_.settings_;
  const Time now = store_.env_.now();
  const TableRetention& table = store_.retention_of(replica.label_.table);
  const Epoch horizon = replica.horizon();
  const VersionSweep& sweep = replica.sweep_;
  const DeadVersions dead{horizon, sweep.keeps_only(table) ? sweep.horizon : Epoch()};
  // Ranges grow alike, so with one threshold all would be rewritten at the same time.
  if (replica.rewrite_share_ == 0) {
    replica.rewrite_share_ = std::lerp(kEarliestShare, 1, store_.env_.random().fraction());
  }
  auto range =
      plan_compaction(replica.layers_, settings.compaction_percent * replica.rewrite_share_, dead);
  if (range) range = spare_updated(replica, *range);
  if (!range && replica.is_purged(table))
    replica.tidy_below_ = next_horizon_that_matters(replica.layers_, horizon);
  if (range && now < store_.budget().paid_at()) {
    CW_PROBE("storage.compaction_deferred");
    range = plan_least_compaction(replica.layers_, dead);
    if (!std::exchange(deferred_, true)) tasks_.spawn(look_again());
  }
  if (!range) range = plan_expiry(replica);
  if (const auto purged = plan_purge(replica)) range = purged;
  if (const auto overgrown = plan_overgrown(replica.layers_)) range = overgrown;
  if (!range || range->size() == 0) return std::nullopt;
  range = fit_in_memory(replica.layers_, *range, most_open_bytes());
  for (size_t index = range->begin; index < range->end; ++index) {
    store_.budget().charge(replica.layers_[index].extent.bytes);
  }
  return range;
}

uint64_t Upkeep::most_open_bytes() const {
  return std::max(kLeastMergeBytes, store_.settings_.memory_bytes / 2);
}

// Until the versions beneath such a file may go, a merge would only interleave them with its own,
// which slows scans. So it stands in for the bottom.
std::optional<LayerRange> Upkeep::spare_updated(const Replica& replica, LayerRange range) {
  constexpr size_t kMostSparedLayers = 6;
  std::erase_if(updated_, [&](const auto& file) {
    return file.second <= std::min(store_.retention_, store_.oldest_leased_);
  });
  if (updated_.empty()) return range;
  const std::span layers(replica.layers_);
  const size_t bottom = count_bottom_layers(layers);
  for (size_t index = range.end; index-- > std::max(bottom, range.begin);) {
    const auto updated = updated_.find(layers[index].file);
    if (updated == updated_.end() ||
        updated->second <= store_.retention_epoch(replica.label_.table))
      continue;
    if (index > bottom + kMostSparedLayers) break;
    const auto above =
        plan_compaction(layers.subspan(index), store_.settings_.compaction_percent, {});
    if (above && above->begin == 0) break;
    CW_PROBE("storage.updated_layer_spared");
    if (!above) return std::nullopt;
    return LayerRange{index + above->begin, index + above->end};
  }
  return range;
}

// Flushes, and so writes, must not wait for the memory of a merge that gives way to jobs.
Haste Upkeep::haste_of_compaction(const Replica& replica) const {
  const StorageSettings& settings = store_.settings_;
  const bool is_pressing = store_.env_.now() < behind_until_ ||
                           !replica.is_purged(store_.retention_of(replica.label_.table)) ||
                           is_far_behind(replica.layers_, settings.compaction_percent) ||
                           merge_memory_.waiting() > 0 ||
                           merge_memory_.available() < kCopiesInMerge * settings.memory_bytes / 2;
  return is_pressing ? Haste::kUpkeep : Haste::kSpare;
}

Task<> Upkeep::look_again() {
  co_await store_.env_.sleep_until(store_.budget().paid_at());
  deferred_ = false;
  notice_files();
}

std::optional<LayerRange> Upkeep::plan_purge(const Replica& replica) const {
  const TableRetention& table = store_.retention_of(replica.label_.table);
  if (replica.is_purged(table) || replica.flushed() < table.purged) return std::nullopt;
  const auto& layers = replica.layers_;
  const auto unflushed = std::ranges::find_if(layers, &HeldLayer::is_unflushed);
  const auto is_old = [&](const HeldLayer& held) { return held.layer.after < table.purged; };
  if (std::any_of(unflushed, layers.end(), is_old)) return std::nullopt;
  CW_PROBE("storage.rewritten_for_purge");
  return LayerRange{0, static_cast<size_t>(unflushed - layers.begin())};
}

std::optional<LayerRange> Upkeep::plan_expiry(Replica& replica) {
  if (replica.store_->retention_of(replica.label_.table).expiries.empty()) return std::nullopt;
  const MergeRules rules = replica.merge_rules(0);
  Expiries settled = without_outdone(rules.expiries, rules.horizon, rules.tags);
  std::erase_if(settled, [&](const Expiry& expiry) { return expiry.epoch > rules.horizon; });
  if (settled.empty() || settled.back().epoch == replica.weighed_expiry_) return std::nullopt;
  const std::span files(replica.layers_.begin(),
                        std::ranges::find_if(replica.layers_, &HeldLayer::is_unflushed));
  auto worthwhile = capture([&] { return has_much_expired(files, settled, rules.tags); });
  if (shows_damage(worthwhile)) replica.mark_damaged(worthwhile.error());
  if (worthwhile.ok() && *worthwhile) return LayerRange{0, files.size()};
  replica.weighed_expiry_ = settled.back().epoch;
  return std::nullopt;
}

Task<std::vector<Layer>> Upkeep::read(ReplicaPtr replica, KeyInterval keys, Epoch snapshot,
                                      ColumnsRead columns) {
  const auto is_part = [](const HeldLayer& held) { return held.layer.bulk; };
  if (replica->layers_.size() > SegmentFiles::kManyFiles &&
      std::cmp_greater(std::ranges::count_if(replica->layers_, is_part),
                       SegmentFiles::kManyFiles)) {
    throw Error(ErrorCode::kOverloaded, "range {} is still merging the parts of a load",
                replica->label_.range);
  }
  if (!columns.recurring) check_blocks_fit(*replica, keys);
  const RecentWrites& recent = replica->recent_;
  // A delta's layers stay mapped.
  const bool takes_delta =
      (columns.recurring || columns.only_scans) && !columns.is_sampled && !store_.files_.has_many();
  // The delta that is being made may lack the columns, but the next will not.
  constexpr int kMostMakings = 2;
  for (int makings = 0;;) {
    replica->check_readable(keys, snapshot, &store_);
    if (const auto delta =
            takes_delta ? store_.deltas_.find(*replica, snapshot, columns) : nullptr) {
      if (delta->lags(snapshot)) {
        co_await store_.deltas_.progress();
        continue;
      }
      co_return delta->layers;
    }
    if (const PendingUpdates updates = replica->updates_in(keys, snapshot)) {
      if (columns.recurring) want_flush(*replica);  // No delta is made until then.
      if (is_affected(columns, updates)) {
        auto layers = co_await read_updated(*replica, keys, snapshot, columns);
        if (layers) co_return std::move(*layers);
        continue;
      }
    }
    if (!recent.has_any_through(snapshot)) co_return replica->layers_at(keys, snapshot);
    // A layer of recent writes for each waiting job would cost far more than the delta.
    if (const auto coming = DeltaKeeper::being_made(*replica);
        coming && columns.recurring && !columns.is_sampled && makings++ < kMostMakings) {
      while (coming->is_being_made) {
        co_await store_.deltas_.progress();
      }
      continue;
    }
    const uint64_t bytes = recent.bytes_in(
        keys, SegmentOptions{.columns = columns.columns}.stored_columns(*replica->label_.schema));
    if (has_room_to_encode(*replica, bytes)) {
      // So that the next reader need not do the same.
      if (bytes > RecentWrites::kMuchBytes) want_flush(*replica);
      std::vector<Layer> layers = replica->layers_at(keys, snapshot);
      auto encode = replica->plan_own_layer(keys, snapshot, columns.columns);
      if (encode) layers.push_back(co_await encode_own_layer(std::move(encode), bytes));
      co_return layers;
    }
    if (can_flush()) {
      co_await within(kReadersRecheck, flush_for_reader(*replica, snapshot));
    } else {
      co_await seal_for_reader(replica, snapshot);
    }
  }
}

// Otherwise the reader would be told that it needs a larger node, and would not ask again.
void Upkeep::check_blocks_fit(const Replica& replica, const KeyInterval& keys) const {
  for (const HeldLayer& held : replica.layers_) {
    if (!held.layer.segment->is_overgrown()) continue;
    View{.keys = keys, .layers = {held.layer}}.for_each_block(
        [&](const Segment& /*segment*/, const Block& block, const Key& /*begin*/) {
          if (kCopiesInMerge * block.plain_bytes <= store_.env_.memory().limit()) return;
          throw Error(ErrorCode::kOverloaded,
                      "range {} is still rewriting the old versions of a large record",
                      replica.label_.range);
        });
  }
}

Task<std::optional<std::vector<Layer>>> Upkeep::read_updated(Replica& replica, KeyInterval keys,
                                                             Epoch snapshot,
                                                             const ColumnsRead& columns) {
  const PendingUpdates updates = replica.updates_in(keys, snapshot);
  if (store_.tables_epoch_.get() < updates.last) {
    co_await store_.tables_epoch_.reach(updates.last);
    co_return std::nullopt;
  }
  const uint64_t bytes =
      replica.bytes_of(updates.records + updates.records_above, keys.begin, columns.columns) +
      replica.recent_.bytes_in(keys, columns.columns);
  // Each page of a scan would do it again.
  const bool is_much =
      !has_room_for_reader(bytes) || (!columns.recurring && bytes > RecentWrites::kMuchBytes);
  if (!is_much) {
    // Some records may be far larger than the guess.
    const uint64_t most = std::max(2 * bytes, RecentWrites::kMuchBytes);
    auto layers =
        co_await resolve_for_reader(replica, keys, snapshot, columns.columns, bytes, most);
    if (layers) co_return layers;
  }
  while (replica.updates_in(keys, snapshot)) {
    replica.check_readable(keys, snapshot, &store_);
    if (replica.retired())
      throw Error(ErrorCode::kStale, "range {} is no longer held here", replica.label_.range);
    want_flush(replica);
    if (!can_flush()) co_return co_await read_unflushable(replica, keys, snapshot, columns.columns);
    CW_PROBE("storage.updates_flushed_for_reader");
    co_await within(kReadersRecheck, [this]() -> Task<> { co_await flush_ended_.wait(); });
  }
  co_return std::nullopt;
}

// Its size is not known, so it takes all that is left of the readers' share until it is made.
Task<std::vector<Layer>> Upkeep::read_unflushable(Replica& replica, KeyInterval keys,
                                                  Epoch snapshot, ColumnSet columns) {
  const uint64_t share = store_.env_.memory().limit() / kMemoryPerUnflushableByte;
  if (const uint64_t taken = readers_bytes_.total(); taken < share) {
    const uint64_t left = share - taken;
    auto layers = co_await resolve_for_reader(replica, keys, snapshot, columns, left, left);
    if (layers) co_return std::move(*layers);
  }
  throw Error(ErrorCode::kOverloaded,
              "range {} has more updates than fit in memory, and the disk of {} takes no writes",
              replica.label_.range, store_.env_.address());
}

Task<std::optional<std::vector<Layer>>> Upkeep::resolve_for_reader(Replica& replica,
                                                                   KeyInterval keys, Epoch snapshot,
                                                                   ColumnSet columns,
                                                                   uint64_t bytes,
                                                                   uint64_t most_bytes) {
  const TableRetention& table = store_.retention_of(replica.label_.table);
  if (replica.updates_in(keys, snapshot).first < table.expiries_since)
    throw too_old_to_update_error();
  std::vector<Layer> layers;
  auto encode = replica.plan_resolved_layer(keys, snapshot, columns, table, most_bytes, layers);
  Result<Layer> resolved =
      co_await attempt(encode_own_layer(std::move(encode), bytes, /*reads_files=*/true));
  if (!resolved && resolved.error().code() == ErrorCode::kCorrupt)
    replica.mark_damaged(resolved.error());
  if (!layers.emplace_back(resolved.take()).segment) co_return std::nullopt;
  co_return layers;
}

void Upkeep::want_flush(Replica& replica) {
  if (!is_active(replica)) return;
  replica.flush_wanted_ = true;
  store_.unflushed_.insert(&replica);
  memory_wanted_.notify();
}

bool Upkeep::has_room_for_reader(uint64_t bytes) const {
  return bytes <= kFewReadBytes ||
         readers_bytes_.total() + bytes <= store_.env_.memory().limit() / kMemoryPerReadersByte;
}

bool Upkeep::has_room_to_encode(const Replica& replica, uint64_t bytes) const {
  return replica.recent_.extent().bytes <= kFewWrittenBytes || !is_active(replica) ||
         has_room_for_reader(bytes);
}

bool Upkeep::can_flush() const {
  return !flush_failed_ && store_.env_.disk().longest_running() <= kReadersPatience;
}

// A job may hold the layer long after the writes have been flushed.
Task<Layer> Upkeep::encode_own_layer(std::function<Layer()> encode, uint64_t bytes,
                                     bool reads_files) {
  const auto charge = readers_bytes_.charge(bytes);
  // On a large node one thread could not keep up even with small ones.
  const bool is_aside =
      reads_files || bytes > kFewWrittenBytes || store_.replicas_.size() > kManyReplicas;
  // It ends the way of a write, and must not wait behind a job's sorting.
  Layer layer = is_aside ? co_await store_.env_.offload(std::move(encode),
                                                        reads_files ? Haste::kJob : Haste::kWrite)
                         : encode();
  if (!layer.segment) co_return layer;
  charge->set(layer.segment->image()->size());
  layer.segment = holding(std::move(layer.segment), charge);
  co_return layer;
}

// Deliveries stop while nothing can be flushed, and so do new layers.
Task<> Upkeep::seal_for_reader(ReplicaPtr replica, Epoch snapshot) {
  CW_PROBE("storage.sealed_for_reader");
  const auto turn = co_await replica->seal_turn_.acquire();
  if (!replica->recent_.has_any_through(snapshot)) co_return;
  // A flush that hangs keeps the merges' memory.
  std::optional<Semaphore::Permit> room;
  if (const uint64_t bytes = replica->recent_.extent().bytes;
      bytes > store_.env_.memory().limit() / kMemoryPerReadersByte) {
    room = co_await within(kReadersPatience, merge_memory_.acquire(kCopiesInMerge * bytes));
  }
  co_await encode_as_layer(std::move(replica));
}

Task<> Upkeep::flush_for_reader(Replica& replica, Epoch snapshot) {
  CW_PROBE("storage.flushed_for_reader");
  while (is_active(replica) && replica.recent_.has_any_through(snapshot)) {
    want_flush(replica);
    const uint64_t seals = replica.seals_;
    while (is_active(replica) && replica.seals_ == seals) {
      co_await flush_ended_.wait();
      if (flush_failed_) co_return;
    }
  }
}

Task<> Upkeep::flush(ReplicaPtr replica) {
  const Epoch epoch = replica->complete();
  replica->flush_wanted_ = false;
  const absl::Cleanup wake = [&] { flush_ended_.wake_all(); };
  const auto turn = co_await replica->flush_turn_.acquire();
  const auto slot = co_await flush_slots_.acquire();
  while (is_active(*replica) && replica->flushed() < epoch) {
    // Whether an update applies depends on the expiries before it.
    const PendingUpdates updates = replica->updates_in(replica->keys(), replica->complete());
    if (store_.tables_epoch_.get() < updates.last) {
      co_await store_.tables_epoch_.reach(updates.last);
      continue;
    }
    if (updates.first < store_.retention_of(replica->label_.table).expiries_since) {
      co_return replica->mark_damaged(too_old_to_update_error());
    }
    Result<uint64_t> bytes =
        co_await attempt(write_file(*replica, plan_flush(replica->layers_, most_open_bytes())));
    flush_failed_ = !bytes.ok();
    flushed_bytes_ += bytes.take();
    if (is_far_behind(replica->layers_, store_.settings_.compaction_percent)) {
      behind_until_ = store_.env_.now() + kCatchingUp;
    }
    notice_files();
  }
}

Task<> Upkeep::seal(ReplicaPtr replica) {
  std::optional<Semaphore::Permit> room;
  if (const uint64_t bytes = kCopiesInMerge * replica->recent_.extent().bytes;
      bytes > store_.env_.memory().limit() / kMemoryPerSealedByte) {
    room = co_await merge_memory_.acquire(bytes);
  }
  co_await encode_as_layer(std::move(replica));
}

Task<Semaphore::Permit> Upkeep::room_to_export(const Replica& replica) {
  constexpr uint64_t kPieceBytes = 1 << 20;
  return merge_memory_.acquire(memory_to_merge(replica.layers_, kPieceBytes));
}

Task<> Upkeep::encode_as_layer(ReplicaPtr replica) {
  if (!is_active(*replica) || replica->recent_.empty()) co_return;
  const uint64_t seals = replica->seals_;
  const MergeRules rules = replica->merge_rules(replica->layers_.size());
  const auto sealed = co_await store_.env_.offload(
      [rules, batches = replica->recent_.batches()] { return seal_batches(rules, batches); });
  if (replica->seals_ == seals) replica->replace(sealed, rules.horizon);
  notice_updates(*replica);
}

Task<uint64_t> Upkeep::write_file(Replica& replica, LayerRange range) {
  const std::vector<Layer> inputs = replica.layers_in(range);
  std::vector<Change> batches;
  if (inputs.empty()) batches = replica.recent_.batches();
  const size_t count = batches.size();
  const bool is_flush = inputs.empty() || replica.layers_[range.begin].is_unflushed();
  const auto is_overtaken = [&, seals = replica.seals_] {
    return !is_active(replica) || (count > 0 && replica.seals_ != seals);
  };
  MergeRules rules = replica.merge_rules(range.begin);
  rules.options.compress = true;
  // A merge of only some parts of a load stays clear of the others.
  const bool takes_all =
      range.end == replica.layers_.size() || replica.layers_[range.end].is_unflushed();
  rules.spans_keys =
      rules.bottom && !is_flush && (takes_all || store_.retention_of(rules.table).purged);
  const uint64_t piece_bytes = store_.settings_.memory_bytes / 2 + 1;
  const auto writing = store_.note_writing(rules.table, rules.horizon);
  std::vector<Layer> beneath;
  uint64_t resolving_room = 0;
  bool updates_most = false;
  if (has_updates(inputs, batches)) {
    beneath = replica.layers_in({0, range.begin});
    const uint64_t records = replica.updates_in(replica.keys(), replica.complete()).records;
    updates_most = 3 * records > replica.records();  // Those count the update too.
    // Any block beneath may be opened, and any record there may be written again.
    resolving_room = memory_to_merge(std::span(replica.layers_).first(range.begin), piece_bytes);
  }
  const uint64_t input_room =
      inputs.empty()
          ? kCopiesInMerge * replica.recent_.extent().bytes
          : memory_to_merge(std::span(replica.layers_).subspan(range.begin, range.size()),
                            piece_bytes);
  const auto room = co_await merge_memory_.acquire(input_room + resolving_room);
  auto merge = std::make_shared<std::optional<Merge>>();
  uint64_t bytes = 0;
  const auto next_piece = [&]() -> Task<Bytes> {
    if (*merge && (*merge)->done()) co_return Bytes();
    Result<Bytes> piece = co_await attempt(store_.env_.offload(
        [merge, rules, inputs, beneath, batches = std::exchange(batches, {}),
         piece_bytes]() mutable {
          if (!*merge)
            merge->emplace(rules, with_own_mappings(inputs), std::move(batches),
                           with_own_mappings(beneath));
          return (*merge)->next_piece(piece_bytes);
        },
        is_flush ? Haste::kUpkeep : haste_of_compaction(replica)));
    if (!piece && piece.error().code() == ErrorCode::kCorrupt) replica.mark_damaged(piece.error());
    if (is_overtaken()) throw Error(ErrorCode::kStale, "the merge is no longer wanted");
    bytes += piece->size();
    co_return piece.take();
  };
  const FileId file = store_.env_.random().nonzero();
  Result<SegmentPtr> written = co_await attempt([&]() -> Task<SegmentPtr> {
    Bytes first = co_await next_piece();
    if ((*merge)->done()) co_return co_await store_.files_.write(file, std::move(first));
    CW_PROBE("storage.merged_in_pieces");
    co_return co_await store_.files_.write_in_pieces(file, [&]() -> Task<Bytes> {
      co_return first.empty() ? co_await next_piece() : std::exchange(first, {});
    });
  });
  if (is_overtaken()) {
    CW_PROBE("storage.merge_overtaken");
    co_return 0;
  }
  SegmentPtr segment = written.take();
  Layer layer = (*merge)->layer();
  layer.segment = std::move(segment);
  const size_t above = replica.layers_.size() - inputs.size();
  replica.replace(inputs, count, layer, file, rules.horizon);
  if (updates_most) updated_[file] = layer.through;
  if (rules.spans_keys) replica.note_sweep(rules, above);
  co_return bytes;
}

}  // namespace chunkwise
