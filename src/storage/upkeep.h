// A store's background work: encoding recent writes, flushing them, and compacting files. The heavy
// part of each runs on another thread, and its result is put in place only if the replica still
// exists. For the node's thread only.
#pragma once

#include "storage/replica_store.h"

namespace chunkwise {

class Upkeep {
 public:
  explicit Upkeep(ReplicaStore& store)
      : store_(store), merge_memory_(store.env_.memory().limit() / 4) {}

  void start();

  void notice_writes(Replica& replica);
  void notice_files();

  // Puts in files all that the replica holds now. Returns early if it is retired or damaged.
  Task<> flush(ReplicaPtr replica);
  // See ReplicaStore.
  Task<View> read(ReplicaPtr replica, KeyInterval keys, Epoch snapshot, ColumnsRead columns);
  Task<> seal(ReplicaPtr replica);
  // Returns a layer of recent writes, which counts toward the readers' share of memory until its
  // last view has gone. A job may hold it long after the writes have been flushed.
  Layer count(Layer layer);

  uint64_t flushed_bytes() const { return flushed_bytes_; }
  uint64_t compacted_bytes() const { return compacted_bytes_; }

 private:
  static bool is_active(const Replica& replica) { return !replica.retired() && !replica.damaged(); }

  Task<> repeat(Signal& wanted, Task<> (Upkeep::*pass)());
  Task<> tend_memory();
  Task<> tend_files();
  Task<> tend_mappings();
  std::optional<LayerRange> plan(Replica& replica);
  Task<> look_again();
  static std::optional<LayerRange> plan_expiry(Replica& replica);
  Task<> tidy(ReplicaPtr replica);
  bool encodes_aside(const Replica& replica) const;
  bool has_room_to_encode(const Replica& replica) const;
  Task<> flush_for_reader(Replica& replica, Epoch snapshot);
  Task<> encode_recent(Replica& replica, Epoch through);
  Task<> take_step(Replica& replica, RecentWrites::Step step);
  // Merges the layers, or with none the recent writes, into a file. Gives the bytes written.
  Task<uint64_t> write_file(Replica& replica, LayerRange range);

  ReplicaStore& store_;
  Signal memory_wanted_;
  Signal compaction_wanted_;
  Signal unmapping_wanted_;
  Semaphore flush_slots_{4};
  Semaphore merge_memory_;  // In bytes.
  // Of layers that are made, or being made, for readers. Other threads may be the last to hold one.
  std::shared_ptr<std::atomic<uint64_t>> readers_bytes_ = std::make_shared<std::atomic<uint64_t>>();
  WaitList flush_ended_;
  bool flush_failed_ = false;
  uint64_t flushed_bytes_ = 0;
  uint64_t compacted_bytes_ = 0;
  uint64_t unsaved_bytes_ = 0;

  bool deferred_ = false;
  TaskGroup tasks_;
};

}  // namespace chunkwise
