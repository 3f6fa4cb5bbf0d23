// Bulk load. Each page is cut at the ranges and encoded as segments, which go straight to those
// ranges' holders, so the records are written once and pass through no relay. The log records the
// staged parts and commits them in one epoch. A replica that lacks a part by then, because a range
// has moved, fetches it like any other chunk. For the node's thread only.
#pragma once

#include "ingest/disk_share.h"
#include "ingest/intake.h"
#include "storage/replica_store.h"

namespace chunkwise {

class BulkLoader {
 public:
  BulkLoader(Env& env, ClusterView& view, LogClient& log, ClusterClient& client, Intake& intake,
             PeerHealth& health, ReplicaCheck& replicas, const StorageSettings& settings)
      : env_(env),
        view_(view),
        log_(log),
        client_(client),
        intake_(intake),
        health_(health),
        replicas_(replicas),
        settings_(settings) {}

  Task<> stage(LoadId load, TableId table, uint64_t page, RecordBatch records, Time deadline,
               WriteKind kind, std::string user, std::string token, DiskShares& shares,
               LoadOrigin origin);
  Task<Epoch> commit(LoadId load, uint64_t pages, Time deadline, ClientChange change,
                     LoadFence fence, std::optional<PublishDraft> publish,
                     std::optional<CheckedEpochs> checked, std::vector<TableId> sources);

 private:
  using Page = std::shared_ptr<const WriteBatch>;

  // Waits until every staged part is as safe as a plain write, and gives the holders that say so.
  // Throws kUnavailable.
  Task<Witnesses> secure(LoadId load, Time deadline);
  // Waits until the keys have a replica. Throws kUnavailable.
  Task<> require_replicas(TableId table, KeySet keys, Time deadline);
  // A page is one batch, or those of a large record. Its parts are in their order.
  Task<std::vector<StoredChunk>> store_page(TableInfo table, std::vector<Page> batches,
                                            Time deadline);
  Task<StoredChunk> store_part(TableInfo table, Page page, Range range, KeyInterval keys,
                               Semaphore& slots, Time deadline);

  Env& env_;
  ClusterView& view_;
  LogClient& log_;
  ClusterClient& client_;
  Intake& intake_;
  PeerHealth& health_;
  ReplicaCheck& replicas_;
  const StorageSettings& settings_;
};

}  // namespace chunkwise
