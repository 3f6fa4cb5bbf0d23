// All the replicas on one node, and their files. It flushes and compacts them in the background.
// For the node's thread only; it must outlive the tasks that call it.
//
// One manifest lists every replica, so a crash leaves the node as it was at some `save`: a split or
// merge is there whole or not at all. Changes to the set of replicas take effect at once in memory,
// and are durable after the next `save` or `sync`.
//
// No file goes while a range lacks what it holds. Only a save removes files, and only those that no
// replica, view, remnant or part of a load uses. A start removes none: what it cannot place is a
// remnant until `keep_remnants_of`, and what may be a part counts as one until `unstage`.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "io/env.h"
#include "io/settings.h"
#include "storage/delta_keeper.h"
#include "storage/manifest_file.h"
#include "storage/remains.h"
#include "storage/remnants.h"
#include "storage/segment_files.h"
#include "storage/upkeep_budget.h"

namespace chunkwise {

struct StorageSettings {
  uint32_t block_records = 4096;
  uint64_t flush_bytes = uint64_t{16} << 20;
  uint64_t memory_bytes = uint64_t{256} << 20;
  uint32_t compaction_percent = 12;
  uint64_t compaction_bytes_per_second = uint64_t{64} << 20;
  uint32_t compaction_threads = 2;

  void declare(Settings& settings);
};

class ReplicaExport;
class Upkeep;

class ReplicaStore {
 public:
  // Gives `size` bytes at `offset` of the image of a peer's layer, or fewer at its end.
  using Fetch = std::function<Task<Bytes>(size_t layer, uint64_t offset, uint64_t size)>;

  ReplicaStore(Env& env, StorageSettings settings);
  ~ReplicaStore();

  // Call this first. It recovers the saved replicas, complete through their synced epochs. One
  // with a missing or unreadable file is left out, as are all if both manifests are damaged. Their
  // files stay as remnants.
  Task<> open();

  // The saved replicas are of no use with a log that lacks one of these.
  const std::vector<Stamp>& histories() const { return histories_; }
  // Once those are checked. `newest` must cover all that any replica is given from now on.
  void take_history_from(std::function<Stamp()> newest) { newest_stamp_ = std::move(newest); }
  // For a manifest that is read after the start. `check` throws unless the log has that history.
  void check_history_with(std::function<Task<>(Stamp)> check) { check_history_ = std::move(check); }

  bool has_remnants() const { return !remnants_.empty() || !manifest_.aside().empty(); }
  std::map<TableId, std::vector<KeyInterval>> keys_of_remnants() const { return remnants_.keys(); }
  // There are sound copies of all keys but these.
  void keep_remnants_of(const std::map<TableId, KeySet>& lacking);

  // In the order in which they were made. The store does not mind if they overlap.
  const std::vector<ReplicaPtr>& replicas() const { return replicas_; }

  // The layers of a view, with a delta if one serves. Any heavy encoding runs on another thread.
  // Throws kStale if `keys` reach outside the replica, `snapshot` is above its `complete()` or it
  // was retired with much to resolve; kSnapshotExpired below its `oldest_snapshot()` unless a tag
  // keeps that; kCorrupt if it is damaged; and kOverloaded if it cannot be read until after a
  // merge.
  Task<std::vector<Layer>> read(ReplicaPtr replica, KeyInterval keys, Epoch snapshot,
                                ColumnsRead columns);
  // Encodes its recent writes on another thread, ahead of export_state or choose_cut.
  Task<> seal(ReplicaPtr replica);
  // Returns the batch, which counts toward memory_bytes until its last replica lets go of it.
  std::shared_ptr<const WriteBatch> count(std::shared_ptr<const WriteBatch> batch);

  UpkeepBudget& budget() { return budget_; }

  // A replica of keys that have no records through `complete`.
  ReplicaPtr create(ReplicaLabel label, Epoch complete);
  // These three retire the replicas given, and copy no data. The parts of a merge must be
  // neighbours; see Replica::can_merge_with.
  std::pair<ReplicaPtr, ReplicaPtr> split(ReplicaPtr whole, const Key& cut, RangeId left,
                                          RangeId right);
  ReplicaPtr merge(ReplicaPtr left, ReplicaPtr right, RangeId range);
  void drop(const ReplicaPtr& replica);
  void drop_if(const std::function<bool(const Replica&)>& is_unwanted);

  // Copies a peer's Replica::export_state, checks every byte and saves it. To copy only part of
  // the peer's keys, narrow `state.label.keys` first. Throws what `fetch` throws, and kCorrupt.
  Task<ReplicaPtr> install(ReplicaState state, Fetch fetch);
  // The other side of that. It heeds the purges through `known`, once it has been told of them.
  // Throws kStale and kCorrupt.
  Task<std::shared_ptr<ReplicaExport>> export_replica(ReplicaPtr replica, Epoch known);

  // Keeps a segment of a bulk load (encode_bulk_segment) durably, across restarts, until `unstage`.
  // Any number of replicas can then take it as a Change, and use the same file for as long as they
  // need it. Staging an id again does nothing. Throws kCorrupt.
  Task<SegmentPtr> stage(FileId id, Bytes segment);
  void unstage(FileId id);
  // For one that fails its check. It is not staged, but is kept until `unstage` or `revive`.
  void doubt(FileId id);
  // Makes way for a sound copy of a doubted one, by removing its file unless a replica uses that.
  Task<> remove_damaged_part(FileId id);
  bool has_doubted_part(const Replica& replica) const;
  const std::map<FileId, SegmentPtr>& staged() const { return staged_; }

  struct FoundPart {
    FileId id = 0;
    bool is_committed = false;  // A replica has taken it.
  };
  // What `open` and `revive` have found, and staged or doubted. Only the log knows which of them
  // are still needed.
  std::vector<FoundPart> take_found_parts() { return std::exchange(found_parts_, {}); }

  // Compaction may drop what only snapshots below `epoch` would see.
  // Give it all that the log says of the tables through that epoch first.
  void set_retention(Epoch epoch);
  // Those of which there is nothing to say may be left out.
  void set_tables(std::map<TableId, TableRetention> tables);
  // What it has been told of the tables holds through this epoch. Later updates wait.
  void set_tables_epoch(Epoch epoch) { tables_epoch_.advance(epoch); }

  // As in the Manifest, but none once a file has come back. It is durable after the next `save`.
  Epoch last_purge() const { return may_have_old_files() ? Epoch() : last_purge_; }
  // The same for one table, whose purge need not wait for another's.
  Epoch last_purge(TableId table) const;
  // Call it before looking at the disk for a purge.
  void begin_purge();
  // Whether a segment or an intake file may have come back since then. It may hold anything.
  bool has_arrivals() const { return arrivals_ && count_arrivals() != *arrivals_; }
  // It rises whenever one may have.
  uint64_t returns() const { return returned_files_ + (arrivals_ ? count_arrivals() : 0); }
  // Raises those towards `epoch`, for each table as far as `put_off` and its files allow,
  // other than staged parts, and doubted ones that are in the log. False if a file of unknown
  // contents is in the way. Throws kDiskFailure.
  Task<bool> finish_purge(Epoch epoch, std::map<TableId, Epoch> put_off,
                          std::function<bool(FileId)> is_in_log);
  // A file may have brought back what the purges after `epoch` removed.
  void undo_purge(Epoch epoch = {});
  // They have keys of any table. Those that are of no more use go with the next `save`.
  bool has_earlier_manifests() const { return manifest_.has_earlier(); }
  // A table has been purged, or a purge undone.
  Signal& purge_due() { return purge_due_; }

  // For each tag, the bytes on this disk of the versions that it sees and the newest snapshot does
  // not. Writes count once they are flushed.
  Task<std::map<Epoch, uint64_t>> measure_tags() const;

  // Writes the manifest: one small write for all replicas. A replica with nothing in memory is then
  // synced through the epoch that it was complete through. Throws kDiskFailure.
  Task<> save();
  // Flushes and saves, so that every sound replica is synced through the epoch that it is complete
  // through now. Throws kDiskFailure.
  Task<> sync();

  // Checks every byte of the replica's segments and of their files, and mends a file where it can.
  // False, and the replica is damaged, if that fails. Call it now and then, and when a scan reports
  // kCorrupt. Deltas are simply dropped.
  Task<bool> scrub(ReplicaPtr replica);
  // The same for the staged segments.
  Task<bool> scrub_staged();
  // The quick part of a scrub, for all replicas: it mends the manifest, and files that are gone or
  // have another size. Throws kDiskFailure.
  Task<> check_files();

  // What looked like damage may have been a disk that was away. This checks such files again, and
  // those that have come back. It stages sound parts again, and makes new replicas of remnants and
  // of what the damaged ones had flushed. Do not call keep_remnants_of meanwhile.
  Task<> revive(std::function<void(const Replica&)> on_revived);

  // What the sound layers of damaged replicas say, where no damaged one is newer.
  Task<std::vector<Remains>> read_remains(RemainsWanted wanted);
  // The same of a staged part that committed at `epoch`. None if it is damaged.
  Task<std::vector<Remains>> read_part(RemainsWanted wanted, FileId id, Epoch epoch);

  // Whether a save would remove files.
  bool has_unused_files() const { return files_.any_unused(); }

  // Writes that are in no file yet. Hold deliveries back while this is well above the setting.
  uint64_t memory_bytes() const;
  // Segment bytes written by flushes, and by compactions, since it was opened.
  uint64_t flushed_bytes() const;
  uint64_t compacted_bytes() const;

 private:
  friend class Replica;
  friend class Upkeep;

  // One that has any of `strays` was damaged, and counts so until it is revived.
  void recover(SavedReplica saved, const std::set<FileId>& strays);
  uint64_t count_arrivals() const;
  bool may_have_old_files() const { return !unnamed_.empty() || has_arrivals(); }
  Task<> find_returned_files();
  Task<> revive_parts();
  Task<> revive_manifest(std::string name);
  Task<> revive_remnants(std::function<void(const Replica&)> on_revived);
  // A new replica with the layers that `parents` have in `keys`, but not their recent writes.
  ReplicaPtr succeed(std::span<const ReplicaPtr> parents, RangeId range, KeyInterval keys);
  const TableRetention& retention_of(TableId table) const;
  Epoch retention_epoch(TableId table) const {
    return std::min(retention_, retention_of(table).leased);
  }
  // For a merge or a copy, whose files belong to no replica yet: while the result lives, they may
  // hold versions that only snapshots below `horizon` see.
  std::shared_ptr<void> note_writing(TableId table, Epoch horizon);
  static SavedReplica describe(const Replica& replica);
  // The copy that the table's other replicas have, if it is the same.
  SharedSchema share(TableId table, const Schema& schema);

  Env& env_;
  StorageSettings settings_;
  UpkeepBudget budget_{env_, settings_.compaction_bytes_per_second};
  ManifestFile manifest_{env_};
  std::set<std::string> tried_aside_;  // Manifests that the last `revive` could not use.
  SegmentFiles files_;
  Remnants remnants_;
  DeltaKeeper deltas_{env_};
  std::vector<Stamp> histories_;
  std::function<Stamp()> newest_stamp_;
  std::function<Task<>(Stamp)> check_history_;
  std::vector<ReplicaPtr> replicas_;
  // Those of them that may have writes in memory, or want a flush.
  mutable absl::flat_hash_set<const Replica*> unflushed_;
  std::map<TableId, SharedSchema> schemas_;
  std::map<FileId, SegmentPtr> staged_;
  std::set<FileId> doubted_;
  std::vector<FoundPart> found_parts_;
  ByteCount counted_bytes_;
  Epoch retention_;
  Epoch oldest_leased_ = kNotLeased;  // Of `tables_`.
  std::map<TableId, TableRetention> tables_;
  Watch<Epoch> tables_epoch_;
  std::multiset<std::pair<TableId, Epoch>> writing_;
  Epoch last_purge_;
  Epoch partial_purge_;  // Of all tables but these, which have what they had before.
  std::map<TableId, Epoch> put_off_;
  Signal purge_due_;
  std::optional<uint64_t> arrivals_;  // Only a node that has had a purge watches for them.
  uint64_t returned_files_ = 0;
  // Of the files that the start found beside the manifest's, until it knows of their tables.
  std::set<std::pair<TableId, Epoch>> unnamed_;

  Semaphore save_turn_{1};
  uint64_t saves_asked_ = 0;
  uint64_t saves_done_ = 0;

  std::unique_ptr<Upkeep> upkeep_;
};

}  // namespace chunkwise
