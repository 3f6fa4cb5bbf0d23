// A store's background work: encoding recent writes, flushing them, and compacting files. The heavy
// part of each runs on another thread, and its result is put in place only if the replica still
// exists. For the node's thread only.
#pragma once

#include "storage/replica_store.h"

namespace chunkwise {

class Upkeep {
 public:
  explicit Upkeep(ReplicaStore& store) : store_(store) {}

  void start();

  void notice_writes(const Replica& replica);
  void notice_files() { compaction_wanted_.notify(); }

  // Puts in files all that the replica holds now. Returns early if it is retired or damaged.
  Task<> flush(ReplicaPtr replica);

  uint64_t flushed_bytes() const { return flushed_bytes_; }
  uint64_t compacted_bytes() const { return compacted_bytes_; }

 private:
  enum class Target : uint8_t { kMemory, kFile };

  static bool is_active(const Replica& replica) { return !replica.retired() && !replica.damaged(); }

  Task<> repeat(Signal& wanted, Task<> (Upkeep::*pass)());
  Task<> tend_memory();
  Task<> tend_files();
  static std::optional<LayerRange> plan_expiry(Replica& replica);
  Task<> tidy(ReplicaPtr replica);

  Task<> seal(Replica& replica);
  // Gives the bytes written.
  Task<uint64_t> rewrite(Replica& replica, LayerRange range, Target target);

  ReplicaStore& store_;
  Signal memory_wanted_;
  Signal compaction_wanted_;
  Semaphore flush_slots_{4};
  uint64_t flushed_bytes_ = 0;
  uint64_t compacted_bytes_ = 0;
  uint64_t unsaved_bytes_ = 0;
  TaskGroup tasks_;
};

}  // namespace chunkwise
