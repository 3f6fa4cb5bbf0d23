// A store's background work: encoding recent writes for readers, flushing them, and compacting
// files. The heavy part of each runs on another thread, and its result is put in place only if the
// replica still exists. For the node's thread only.
#pragma once

#include "storage/replica_store.h"

namespace chunkwise {

class Upkeep {
 public:
  explicit Upkeep(ReplicaStore& store)
      : store_(store), merge_memory_(store.env_.memory().limit() / 4) {}

  void start();

  void notice_writes(Replica& replica);
  void notice_updates(Replica& replica);
  void notice_files();

  // Puts in files all that the replica holds now. Returns early if it is retired or damaged.
  Task<> flush(ReplicaPtr replica);
  // See ReplicaStore.
  Task<std::vector<Layer>> read(ReplicaPtr replica, KeyInterval keys, Epoch snapshot,
                                ColumnsRead columns);
  Task<> seal(ReplicaPtr replica);
  // For a merge of all its layers, a small piece at a time.
  Task<Semaphore::Permit> room_to_export(const Replica& replica);

  uint64_t flushed_bytes() const { return flushed_bytes_; }
  uint64_t compacted_bytes() const { return compacted_bytes_; }

 private:
  static bool is_active(const Replica& replica) { return !replica.retired() && !replica.damaged(); }

  Task<> repeat(Signal& wanted, Task<> (Upkeep::*pass)());
  Task<> tend_memory();
  Task<> tend_files();
  Task<> tend_mappings();
  bool may_need_compaction(const Replica& replica) const;
  std::optional<LayerRange> plan(Replica& replica);
  Task<> look_again();
  static std::optional<LayerRange> plan_expiry(Replica& replica);
  std::optional<LayerRange> spare_updated(const Replica& replica, LayerRange range);
  std::optional<LayerRange> plan_purge(const Replica& replica) const;
  uint64_t most_open_bytes() const;
  Haste haste_of_compaction(const Replica& replica) const;
  bool has_room_to_encode(const Replica& replica, uint64_t bytes) const;
  bool has_room_for_reader(uint64_t bytes) const;
  bool can_flush() const;
  void want_flush(Replica& replica);
  void check_blocks_fit(const Replica& replica, const KeyInterval& keys) const;
  // None if the read must look again.
  Task<std::optional<std::vector<Layer>>> read_updated(Replica& replica, KeyInterval keys,
                                                       Epoch snapshot, const ColumnsRead& columns);
  Task<std::vector<Layer>> read_unflushable(Replica& replica, KeyInterval keys, Epoch snapshot,
                                            ColumnSet columns);
  // It charges `bytes` meanwhile. None if the resolved layer would be over `most_bytes`.
  Task<std::optional<std::vector<Layer>>> resolve_for_reader(Replica& replica, KeyInterval keys,
                                                             Epoch snapshot, ColumnSet columns,
                                                             uint64_t bytes, uint64_t most_bytes);
  Task<> flush_for_reader(Replica& replica, Epoch snapshot);
  Task<> seal_for_reader(ReplicaPtr replica, Epoch snapshot);
  Task<> encode_as_layer(ReplicaPtr replica);
  Task<Layer> encode_own_layer(std::function<Layer()> encode, uint64_t bytes,
                               bool reads_files = false);
  // Merges the layers, or with none the recent writes, into a file. Gives the bytes written.
  Task<uint64_t> write_file(Replica& replica, LayerRange range);

  ReplicaStore& store_;
  Signal memory_wanted_;
  Signal compaction_wanted_;
  Signal unmapping_wanted_;
  Semaphore flush_slots_{4};
  Semaphore merge_memory_;   // In bytes.
  ByteCount readers_bytes_;  // Of layers that are made, or being made, for one reader.
  WaitList flush_ended_;
  bool flush_failed_ = false;
  uint64_t flushed_bytes_ = 0;
  uint64_t compacted_bytes_ = 0;
  uint64_t unsaved_bytes_ = 0;

  // Files that an update of most of a replica made, with the epoch of each.
  std::map<FileId, Epoch> updated_;
  bool deferred_ = false;
  Time behind_until_;  // Until then, compactions do not give way to jobs.
  TaskGroup tasks_;
};

}  // namespace chunkwise
