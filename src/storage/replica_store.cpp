#include "storage/replica_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "storage/upkeep.h"

namespace chunkwise {
namespace {

constexpr size_t kReplicasInOneTurn = 8192;

bool is_part_of_load(const Segment& segment) {
  return !segment.label().through;
}

}  // namespace

void StorageSettings::declare(Settings& settings) {
  settings.add("block_records", block_records, "Records in one block of a segment.", 1);
  settings.add("flush_bytes", flush_bytes, "A replica flushes when it has this much in memory.", 1);
  settings.add("write_buffer_bytes", memory_bytes,
               "A node flushes when its replicas have this much in memory.", 1);
  settings.add("compaction_percent", compaction_percent,
               "A range is rewritten before its newer segments pass this share of its oldest.", 1);
  settings.add("compaction_bytes_per_second", compaction_bytes_per_second,
               "Above this rate, before encoding, a node compacts only as much as it must.", 1);
  settings.add("compaction_threads", compaction_threads, "Compactions at once on a node.", 1);
}

ReplicaStore::ReplicaStore(Env& env, StorageSettings settings)
    : env_(env), settings_(settings), files_(env), upkeep_(std::make_unique<Upkeep>(*this)) {}

ReplicaStore::~ReplicaStore() {
  for (const ReplicaPtr& replica : replicas_) {
    replica->retire();
  }
}

Task<> ReplicaStore::open() {
  auto [manifest, is_whole] = co_await manifest_.load();
  if (manifest.last_purge) arrivals_ = count_arrivals();
  const std::set<FileId> found = co_await files_.find_new();
  // All first, so that none stays mapped if they are many.
  std::ranges::for_each(found, [&](FileId id) { files_.note(id); });
  const std::set<FileId> named = manifest.files();
  std::set<FileId> unnamed_parts;
  for (const FileId id : found) {
    co_await files_.open(id);
    if (named.contains(id)) continue;
    if (!is_whole) manifest.strays.insert(id);
    const SegmentPtr segment = files_.find(id);
    if (segment && is_part_of_load(*segment)) unnamed_parts.insert(id);
  }
  co_await files_.sync_all(unnamed_parts);

  // Nothing below waits or fails. After a failure above, a caller may try again with a new store.
  histories_ = std::move(manifest.histories);
  last_purge_ = manifest.last_purge;
  std::map<FileId, bool> is_bulk_layer;
  for (const SavedReplica& saved : manifest.replicas) {
    for (const HeldLayer& held : saved.layers) {
      is_bulk_layer[held.file] = held.layer.bulk;
    }
  }
  std::set<FileId> all = found;
  all.insert(named.begin(), named.end());
  for (const FileId id : all) {
    const SegmentPtr segment = files_.find(id);
    const auto layer = is_bulk_layer.find(id);
    const bool is_layer = layer != is_bulk_layer.end();
    if (const bool is_stray = manifest.strays.contains(id); is_stray || !is_layer) {
      remnants_.keep(id, {segment ? std::optional(segment->label()) : std::nullopt, is_stray});
    }
    if (!named.contains(id) && !segment) undo_purge();
    if (!named.contains(id) && segment)
      unnamed_.emplace(segment->label().table, segment->label().after);
    // One replica may have a part as a layer while another, here or elsewhere, has yet to take it.
    if (segment ? !is_part_of_load(*segment) : is_layer && !layer->second) continue;
    found_parts_.push_back({id, is_layer});
    if (segment) {
      staged_.emplace(id, segment);
    } else {
      CW_PROBE("storage.unreadable_file_spared");
      doubted_.insert(id);
    }
  }
  for (SavedReplica& saved : manifest.replicas) {
    recover(std::move(saved), manifest.strays);
  }
  upkeep_->start();
}

void ReplicaStore::recover(SavedReplica saved, const std::set<FileId>& strays) {
  if (std::ranges::any_of(saved.layers,
                          [&](const HeldLayer& held) { return !files_.find(held.file); })) {
    CW_PROBE("storage.replica_lost_a_file");
    spdlog::warn("the copy of range {} is lost: a segment is missing or damaged",
                 saved.label.range);
    return remnants_.keep(std::move(saved));
  }
  for (HeldLayer& held : saved.layers) {
    held.layer.segment = files_.find(held.file);
  }
  const ReplicaPtr replica = create(std::move(saved.label), saved.complete);
  replica->synced_ = saved.complete;
  replica->oldest_snapshot_ = saved.oldest_snapshot;
  replica->sweep_ = std::move(saved.sweep);
  replica->layers_ = std::move(saved.layers);
  if (std::ranges::any_of(replica->layers_,
                          [&](const HeldLayer& held) { return strays.contains(held.file); })) {
    replica->mark_damaged({ErrorCode::kCorrupt, "its files have yet to pass their check"});
  }
}

void ReplicaStore::keep_remnants_of(const std::map<TableId, KeySet>& lacking) {
  remnants_.keep_only(lacking);
  if (!lacking.empty()) return;
  for (const std::string& name : tried_aside_) {
    manifest_.release_aside(name);
  }
}

Task<std::vector<Layer>> ReplicaStore::read(ReplicaPtr replica, KeyInterval keys, Epoch snapshot,
                                            ColumnsRead columns) {
  return upkeep_->read(std::move(replica), std::move(keys), snapshot, std::move(columns));
}

Task<> ReplicaStore::seal(ReplicaPtr replica) {
  return upkeep_->seal(std::move(replica));
}

std::shared_ptr<const WriteBatch> ReplicaStore::count(std::shared_ptr<const WriteBatch> batch) {
  auto charge = counted_bytes_.charge(batch->byte_size());
  return holding(std::move(batch), std::move(charge));
}

SharedSchema ReplicaStore::share(TableId table, const Schema& schema) {
  SharedSchema& shared = schemas_[table];
  if (&*shared != &schema && *shared != schema) shared = schema;
  return shared;
}

ReplicaPtr ReplicaStore::create(ReplicaLabel label, Epoch complete) {
  label.schema = share(label.table, *label.schema);
  return replicas_.emplace_back(std::make_shared<Replica>(*this, std::move(label), complete));
}

ReplicaPtr ReplicaStore::succeed(std::span<const ReplicaPtr> parents, RangeId range,
                                 KeyInterval keys) {
  const Replica& first = *parents.front();
  const ReplicaPtr heir =
      create({first.label_.table, range, first.label_.schema, std::move(keys)}, first.complete());
  heir->synced_ = first.synced_;
  heir->sweep_ = first.sweep_;
  size_t depth = 0;
  for (const ReplicaPtr& parent : parents) {
    CW_CHECK(!parent->retired() && parent->label_.table == first.label_.table &&
             parent->complete() == first.complete());
    heir->set_schema(*parent->label_.schema);
    heir->synced_ = std::min(heir->synced_, parent->synced_);
    heir->oldest_snapshot_ = std::max(heir->oldest_snapshot_, parent->oldest_snapshot_);
    if (parent->memory_bytes() > 0) unflushed_.insert(heir.get());
    heir->sweep_.widen_to(parent->sweep_);
    heir->damaged_ |= parent->damaged_;
    depth = std::max(depth, parent->layers_.size());
  }
  // Layers of like age go side by side, and those in files before those in memory where they can.
  std::vector<size_t> taken(parents.size());
  for (const bool files_only : {true, false}) {
    for (size_t step = 0; step < depth * parents.size(); ++step) {
      const std::vector<HeldLayer>& layers = parents[step % parents.size()]->layers_;
      size_t& next = taken[step % parents.size()];
      if (next == layers.size() || (files_only && layers[next].is_unflushed())) continue;
      heir->push_layer(layers[next].layer, layers[next].file);
      ++next;
    }
  }
  if (heir->damaged_) {
    heir->flushed_before_damage_ =
        std::ranges::min(parents | std::views::transform(&Replica::flushed));
  }
  if (!heir->layers_.empty()) upkeep_->notice_files();
  upkeep_->notice_updates(*heir);
  return heir;
}

std::pair<ReplicaPtr, ReplicaPtr> ReplicaStore::split(ReplicaPtr whole, const Key& cut,
                                                      RangeId left, RangeId right) {
  CW_CHECK(whole->keys().contains(cut) && whole->keys().begin < cut);
  const std::pair halves{succeed({&whole, 1}, left, {whole->keys().begin, cut}),
                         succeed({&whole, 1}, right, {cut, whole->keys().end})};
  for (const Change& change : whole->recent_.batches()) {
    halves.first->recent_.push(change, halves.first->keys());
    halves.second->recent_.push(change, halves.second->keys());
  }
  drop(whole);
  return halves;
}

ReplicaPtr ReplicaStore::merge(ReplicaPtr left, ReplicaPtr right, RangeId range) {
  CW_CHECK(left->keys().end == right->keys().begin && left->can_merge_with(*right));
  left->seal();
  right->seal();
  ReplicaPtr whole = succeed(std::array{left, right}, range, left->keys().hull(right->keys()));
  drop(left);
  drop(right);
  return whole;
}

void ReplicaStore::drop(const ReplicaPtr& replica) {
  replica->retire();
  unflushed_.erase(replica.get());
  // From the end, where the rest of one that is being cut into many is.
  const auto found = std::ranges::find(replicas_.rbegin(), replicas_.rend(), replica);
  if (found != replicas_.rend()) replicas_.erase(std::prev(found.base()));
}

void ReplicaStore::drop_if(const std::function<bool(const Replica&)>& is_unwanted) {
  std::erase_if(replicas_, [&](const ReplicaPtr& replica) {
    if (is_unwanted(*replica)) replica->retire();
    if (replica->retired()) unflushed_.erase(replica.get());
    return replica->retired();
  });
  schemas_.clear();  // Their tables may have gone.
}

Task<ReplicaPtr> ReplicaStore::install(ReplicaState state, Fetch fetch) {
  const bool is_purged = state.sweep.covers_purge(retention_of(state.label.table));
  const auto writing = note_writing(state.label.table, is_purged ? state.sweep.horizon : Epoch());
  if (!is_purged) undo_purge();
  std::vector<HeldLayer> copies;
  for (size_t i = 0; i < state.layers.size(); ++i) {
    HeldLayer copy{state.layers[i], env_.random().nonzero()};
    if (!copy.layer.keys.overlaps(state.label.keys)) continue;
    copy.layer.segment = co_await files_.copy(
        copy.file, [&](uint64_t offset, uint64_t size) { return fetch(i, offset, size); });
    if (copy.layer.segment->label().table != state.label.table) {
      throw Error(ErrorCode::kCorrupt, "a peer sent a segment of another table");
    }
    copies.push_back(std::move(copy));
  }
  // It stays even if the save fails, since it may have been put to use meanwhile.
  const ReplicaPtr replica = create(std::move(state.label), state.complete);
  replica->oldest_snapshot_ = state.oldest_snapshot;
  replica->sweep_ = std::move(state.sweep);
  for (HeldLayer& copy : copies) {
    replica->push_layer(std::move(copy.layer), copy.file);
  }
  upkeep_->notice_updates(*replica);
  co_await save();
  upkeep_->notice_files();
  co_return replica;
}

Task<SegmentPtr> ReplicaStore::stage(FileId id, Bytes segment) {
  CW_CHECK(id != 0);
  const SegmentPtr written = co_await files_.write(id, std::move(segment));
  staged_.emplace(id, written);
  doubted_.erase(id);
  if (files_.has_many()) upkeep_->notice_files();
  // A start takes back the parts that no manifest names, but takes having none for damage.
  if (!manifest_.exists()) co_await save();
  co_return written;
}

void ReplicaStore::unstage(FileId id) {
  staged_.erase(id);
  doubted_.erase(id);
}

void ReplicaStore::doubt(FileId id) {
  staged_.erase(id);
  doubted_.insert(id);
}

Task<> ReplicaStore::remove_damaged_part(FileId id) {
  unstage(id);
  remnants_.forget_file(id);
  Result<> saved = co_await attempt(save());
  if (files_.find(id) && !staged_.contains(id)) doubted_.insert(id);
  saved.take();
}

bool ReplicaStore::has_doubted_part(const Replica& replica) const {
  return std::ranges::any_of(replica.layers_,
                             [&](const HeldLayer& held) { return doubted_.contains(held.file); });
}

// Files may hold writes past the flushed epoch. They are cut off, and come again after a crash.
SavedReplica ReplicaStore::describe(const Replica& replica) {
  SavedReplica saved{
      replica.label_, replica.flushed(), replica.oldest_snapshot_, {}, replica.sweep_};
  for (const HeldLayer& held : replica.layers_) {
    if (held.layer.after >= saved.complete) continue;
    CW_CHECK(!held.is_unflushed());
    Layer& layer = saved.layers.emplace_back(held).layer;
    layer.through = std::min(layer.through, saved.complete);
  }
  return saved;
}

Task<> ReplicaStore::save() {
  const uint64_t ticket = ++saves_asked_;
  const auto turn = co_await save_turn_.acquire();
  if (saves_done_ >= ticket) co_return;
  const uint64_t covered = saves_asked_;

  // These have no SegmentPtr to keep them.
  const auto keep_unplaced = [this](std::set<FileId>& files) {
    files.insert(doubted_.begin(), doubted_.end());
    std::ranges::copy(std::views::keys(remnants_.files()), std::inserter(files, files.end()));
  };
  // The set of replicas is that of this moment. Each has an epoch of its own, so it may be
  // described later, even once it is retired.
  Manifest manifest{env_.cluster_id()};
  manifest.last_purge = last_purge();
  const std::vector<ReplicaPtr> replicas = replicas_;
  remnants_.add_to(manifest);
  std::set<FileId> files;
  keep_unplaced(files);
  manifest.replicas.reserve(manifest.replicas.size() + replicas.size());
  std::vector<std::pair<Replica*, Epoch>> described;
  for (size_t seen = 0; const ReplicaPtr& replica : replicas) {
    if (++seen % kReplicasInOneTurn == 0) co_await env_.yield();
    if (replica->revived_) continue;
    if (replica->damaged_) {
      manifest.replicas.push_back(describe(*replica));
      for (const HeldLayer& held : replica->layers_) {
        if (!held.in_memory()) manifest.strays.insert(held.file);
      }
      continue;
    }
    described.emplace_back(replica.get(),
                           manifest.replicas.emplace_back(describe(*replica)).complete);
  }
  for (const auto& [id, segment] : staged_) {
    manifest.staged.insert(manifest.staged.end(), id);
  }
  manifest.staged.insert(doubted_.begin(), doubted_.end());
  manifest.histories = newest_stamp_ ? std::vector{newest_stamp_()} : histories_;
  files.merge(manifest.files());
  files_.keep(files);
  co_await manifest_.save(std::move(manifest));

  for (const auto& [replica, complete] : described) {
    replica->synced_ = std::max(replica->synced_, complete);
  }
  saves_done_ = covered;
  keep_unplaced(files);  // Some may be new.
  co_await files_.keep_only(std::move(files));
}

Task<> ReplicaStore::sync() {
  // A replica that is split or merged meanwhile hands the duty on to its heirs.
  bool overtaken = true;
  while (overtaken) {
    const std::vector<ReplicaPtr> current = replicas_;
    std::vector<Task<>> flushes;
    for (size_t seen = 0; const ReplicaPtr& replica : current) {
      if (++seen % kReplicasInOneTurn == 0) co_await env_.yield();
      if (replica->flushed() < replica->complete()) flushes.push_back(upkeep_->flush(replica));
    }
    Result<> flushed = co_await attempt(when_all(std::move(flushes)));
    // On a full disk, it is this that frees the files of dropped replicas.
    co_await save();
    flushed.take();
    overtaken = std::ranges::any_of(current, [](const ReplicaPtr& replica) {
      return replica->retired() && replica->synced_ < replica->complete();
    });
  }
}

Task<bool> ReplicaStore::scrub(ReplicaPtr replica) {
  replica->deltas_.clear();
  for (const HeldLayer& held : std::vector(replica->layers_)) {
    const SegmentPtr& segment = held.layer.segment;
    const Result<> result = co_await attempt([&]() -> Task<> {
      if (!held.in_memory()) co_return co_await files_.scrub(held.file, segment);
      co_await env_.offload([segment] { segment->verify(); });
    });
    if (shows_damage(result)) replica->mark_damaged(result.error());
  }
  co_return !replica->damaged_;
}

Task<bool> ReplicaStore::scrub_staged() {
  bool sound = true;
  for (auto next = staged_.begin(); next != staged_.end();) {
    const FileId id = next->first;
    sound &= !shows_damage(co_await attempt(files_.scrub(id, next->second)));
    next = staged_.upper_bound(id);
  }
  co_return sound;
}

Task<> ReplicaStore::check_files() {
  for (const auto& [id, segment] : co_await files_.find_vanished()) {
    const Result<> mended = co_await attempt(files_.scrub(id, segment));
    if (!shows_damage(mended)) continue;
    for (const ReplicaPtr& replica : replicas_) {
      if (std::ranges::count(replica->layers_, id, &HeldLayer::file) > 0) {
        replica->mark_damaged(mended.error());
      }
    }
  }
  {
    const auto turn = co_await save_turn_.acquire();
    if (co_await manifest_.is_intact()) co_return;
  }
  CW_PROBE("storage.manifest_mended");
  spdlog::warn("the manifest or its copy is missing or changed, and is written again");
  co_await save();
}

// Until one has been read, it may be a part or a remnant.
Task<> ReplicaStore::find_returned_files() {
  for (const FileId id : co_await files_.find_new()) {
    CW_PROBE("storage.file_returned");
    files_.note(id);
    if (!remnants_.files().contains(id)) remnants_.keep(id, {});
    doubted_.insert(id);
    found_parts_.push_back({id});
    ++returned_files_;
    undo_purge();
  }
}

Task<> ReplicaStore::revive_parts() {
  for (const FileId id : std::set(doubted_)) {
    if (!doubted_.contains(id)) continue;
    Result<SegmentPtr> segment = co_await attempt(files_.reopen(id));
    if (!segment || doubted_.erase(id) == 0) continue;
    remnants_.set_label(id, (*segment)->label());
    if (is_part_of_load(**segment)) staged_.emplace(id, segment.take());
  }
}

Task<> ReplicaStore::revive_manifest(std::string name) {
  std::optional<Manifest> earlier = co_await manifest_.read_aside(name);
  // One of format 1 names no history, and only a start can check it.
  if (!earlier || earlier->histories.empty() || !check_history_) co_return;
  for (const Stamp history : earlier->histories) {
    co_await check_history_(history);
  }
  const auto turn = co_await save_turn_.acquire();
  for (SavedReplica& saved : earlier->replicas) {
    remnants_.keep(std::move(saved));
  }
  manifest_.release_aside(name);
}

Task<> ReplicaStore::revive_remnants(std::function<void(const Replica&)> on_revived) {
  for (size_t index = remnants_.replicas().size(); index-- > 0;) {
    SavedReplica saved = remnants_.replicas()[index];
    const Result<> opened = co_await attempt([&]() -> Task<> {
      // The missing ones first, since they are likely to fail, and to do so quickly.
      for (HeldLayer& held : saved.layers) {
        if (!files_.find(held.file)) held.layer.segment = co_await files_.reopen(held.file);
      }
      for (HeldLayer& held : saved.layers) {
        if (!held.layer.segment) held.layer.segment = co_await files_.reopen(held.file);
      }
    });
    if (!opened) continue;
    CW_PROBE("storage.remnant_revived");
    spdlog::info("the files of range {} can be read again", saved.label.range);
    remnants_.forget_replica(index);
    recover(std::move(saved), {});
    on_revived(*ReplicaPtr(replicas_.back()));
  }
}

Task<> ReplicaStore::revive(std::function<void(const Replica&)> on_revived) {
  tried_aside_ = manifest_.aside();
  for (const std::string& name : std::set(tried_aside_)) {
    co_await attempt(revive_manifest(name));
    if (!manifest_.aside().contains(name)) tried_aside_.erase(name);
  }
  co_await attempt(find_returned_files());
  co_await revive_parts();
  co_await revive_remnants(on_revived);
  std::vector<ReplicaPtr> damaged;
  std::ranges::copy_if(replicas_, std::back_inserter(damaged),
                       [](const ReplicaPtr& each) { return each->damaged_ && !each->revived_; });
  for (const ReplicaPtr& replica : damaged) {
    SavedReplica saved = describe(*replica);
    const Result<> checked = co_await attempt([&]() -> Task<> {
      for (const HeldLayer& held : saved.layers) {
        if (!replica->retired()) co_await files_.scrub(held.file, held.layer.segment);
      }
    });
    if (!checked || replica->retired()) continue;
    CW_PROBE("storage.replica_revived");
    spdlog::info("the files of range {} can be read again", saved.label.range);
    replica->revived_ = true;
    const ReplicaPtr heir = create(std::move(saved.label), saved.complete);
    heir->synced_ = std::min(replica->synced_, saved.complete);
    heir->oldest_snapshot_ = saved.oldest_snapshot;
    heir->sweep_ = std::move(saved.sweep);
    for (HeldLayer& held : saved.layers) {
      heir->push_layer(std::move(held.layer), held.file);
    }
    on_revived(*heir);
  }
}

uint64_t ReplicaStore::memory_bytes() const {
  uint64_t sum = 0;
  absl::erase_if(unflushed_, [&](const Replica* replica) {
    const uint64_t bytes = replica->damaged_ ? 0 : replica->memory_bytes();
    sum += bytes;
    return bytes == 0 && !replica->flush_wanted_;
  });
  return std::max(sum, counted_bytes_.total());
}

uint64_t ReplicaStore::flushed_bytes() const {
  return upkeep_->flushed_bytes();
}

uint64_t ReplicaStore::compacted_bytes() const {
  return upkeep_->compacted_bytes();
}

}  // namespace chunkwise
