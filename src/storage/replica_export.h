// A replica as it was when a peer began to copy it. One that its table's purge has not reached yet
// is merged on its way, so that the peer's disk never gets an erased record. That takes no write
// here, since the last copy may be on a disk that takes none. For the node's thread only.
#pragma once

#include "io/env.h"
#include "storage/replica.h"

namespace chunkwise {

class ReplicaExport {
 public:
  // Gives the layers as they are.
  ReplicaExport(Env& env, ReplicaState state) : env_(env), state_(std::move(state)) {}

  // Gives one layer in their place. `room` is for the merge's memory. Throws kCorrupt.
  Task<> merge(MergeRules rules, Semaphore::Permit room);

  // For the peer's ReplicaStore::install.
  const ReplicaState& state() const { return state_; }
  // As ReplicaStore::Fetch. A merged layer must be read in order. Throws kStale and kCorrupt.
  Task<Bytes> read(size_t layer, uint64_t offset, uint64_t size);

 private:
  Env& env_;
  ReplicaState state_;
  std::shared_ptr<Merge> merge_;
  Semaphore::Permit room_;
  Semaphore turn_{1};
  bool is_broken_ = false;  // A piece has been lost.
  Bytes made_;              // The merge's output from `made_from_` on. A read may be repeated.
  uint64_t made_from_ = 0;
};

}  // namespace chunkwise
