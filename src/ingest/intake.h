// Takes clients' batches, packs them into intake chunks, has each stored and then committed.
//
// Invariant I1: a batch is acknowledged only when a majority of its chunk's holders have synced it
// and the log has committed it. kUnavailable is thrown only when no commit of it can ever succeed.
// For the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/settings.h"
#include "ingest/chunk_spreader.h"
#include "ingest/credits.h"
#include "ingest/replica_check.h"
#include "ingest/settings.h"

namespace chunkwise {

class Intake {
 public:
  struct Neighbours {
    ClusterView& view;
    LogClient& log;
    ClusterClient& client;
    MemberLink& members;
    PeerHealth& health;
    ReplicaCheck& replicas;
  };

  Intake(Env& env, Neighbours node, const ClusterSettings& cluster_settings,
         const IngestSettings& settings);

  // A client that `has_more_time` than this attempt's gets kUnavailable where the write would
  // otherwise end a hold early. A stream's batch gets kStale if its table has been purged since
  // `offsets_read_at`, as another reader may have written those records before.
  Task<Epoch> write(BatchInfo info, TableBatch batch, Time deadline, bool has_more_time,
                    Epoch offsets_read_at);

  // Makes a chunk of records that the log has already taken, for a command that is to name it.
  Task<StoredChunk> store_again(ChunkKind kind, ChunkBatches batches);

  // Room for `bytes` more in this node's memory. Throws kUnavailable at the deadline.
  Task<Semaphore::Permit> admit(uint64_t bytes, Time deadline);
  // What this node had heard of before it found that some records are no repeat of erased ones.
  struct Clearance {
    Epoch viewed;
    Epoch known;
  };
  Clearance clearance() const { return {view_.epoch(), known_epoch()}; }
  // If so, the log must be asked again.
  bool is_purged_since(Clearance cleared, TableId table) const;
  // Until when a chunk that is stored now may commit. Its holders also tell from this which purges
  // its sender may have missed.
  Epoch expiry(Clearance cleared) const {
    return {std::max(cleared.known, view_.epoch()).value + settings_.chunk_expiry_epochs};
  }
  Epoch expiry() const { return expiry(clearance()); }
  void note_epoch(Epoch epoch) { newest_epoch_ = std::max(newest_epoch_, epoch); }

 private:
  struct Queued {
    BatchInfo info;
    TableBatch batch;
    uint64_t bytes = 0;  // Its expanded size.
    Time deadline;
    Time patient_until;  // It then no longer waits for holds on its keys.
    Clearance cleared;
    bool is_vouched = false;
    Promise<BatchOutcome> outcome;
  };

  Task<BatchOutcome> write_once(BatchInfo info, TableBatch batch, uint64_t bytes, Time deadline,
                                Time patient_until, Epoch offsets_read_at);
  Task<> wait_for_load(TableId table, Epoch held_in, Time deadline);
  Epoch known_epoch() const { return std::max(newest_epoch_, view_.epoch()); }
  // Whether holders have vouched for its ranges.
  Task<bool> wait_until_writable(const TableBatch& batch, Time deadline);
  std::optional<Error> obstacle(const TableBatch& batch) const;
  Task<> seal_forever();
  Task<> save(std::vector<Queued> writes, Semaphore::Permit slot, Semaphore::Permit turn);
  Task<> require_no_repeat(const std::vector<Queued>& writes, Time deadline);
  Task<StoreChunk> pack(ChunkBatches batches);
  Task<CommandResult> commit(StoredChunk chunk, const std::vector<Queued>& writes, Time deadline);

  Env& env_;
  ClusterView& view_;
  LogClient& log_;
  PeerHealth& health_;
  ClusterClient& client_;
  ReplicaCheck& replicas_;
  const ClusterSettings& cluster_settings_;
  const IngestSettings& settings_;

  Semaphore memory_;
  Semaphore chunk_slots_;
  Semaphore credit_turns_;
  std::deque<Queued> queue_;
  uint64_t queued_bytes_ = 0;
  Signal arrived_;
  Epoch newest_epoch_;
  Duration usual_wait_{};      // For holders to store a chunk.
  bool log_in_doubt_ = false;  // The last commit failed.

  Credits credits_;
  TaskGroup tasks_{Priority::kUrgent};  // Every step of a write waits for its turn here.
};

}  // namespace chunkwise
