// Bulk load. Each page is cut at the ranges and encoded as segments, which go straight to those
// ranges' holders, so the records are written once and pass through no relay. The log records the
// staged parts and commits them in one epoch. A replica that lacks a part by then, because a range
// has moved, fetches it like any other chunk. For the node's thread only.
#pragma once

#include "cluster/members/member_link.h"
#include "cluster/state/load_room.h"
#include "ingest/disk_share.h"
#include "ingest/intake.h"
#include "storage/replica_store.h"

namespace chunkwise {

class BulkLoader {
 public:
  BulkLoader(Env& env, ClusterView& view, LogClient& log, MemberLink& members,
             ClusterClient& client, Intake& intake, PeerHealth& health, ReplicaCheck& replicas,
             const StorageSettings& settings)
      : env_(env),
        view_(view),
        log_(log),
        members_(members),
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

  struct Cut {
    Page page;
    const Range* range;  // Until the layout changes.
    KeyInterval keys;
    KeyInterval bounds;  // Of its records.
  };

  std::vector<Cut> cut_at_ranges(const TableInfo& table, std::span<const Page> batches) const;
  // Asks the holders, and the log's leader if the page has many parts or got a `refusal`. Throws
  // kLimitExceeded, or kOverloaded if the page should wait.
  Task<> require_room(AskRoomForPage ask, const TableInfo& table, std::span<const Page> batches,
                      DiskShares& shares, std::optional<Error> refusal);
  // Waits until every staged part is as safe as a plain write, and gives the holders that say so.
  // Throws kUnavailable.
  Task<Witnesses> secure(LoadId load, Time deadline);
  // Waits until the keys have a replica. Throws kUnavailable.
  Task<> require_replicas(TableId table, KeySet keys, Time deadline);
  // A page is one batch, or those of a large record. Its parts are in their order.
  Task<> require_open(LoadId load, TableId table, Time deadline);
  Task<std::vector<StoredChunk>> store_page(LoadId load, TableInfo table, std::vector<Page> batches,
                                            Time deadline);
  Task<StoredChunk> store_part(LoadId load, Intake::Clearance cleared, TableInfo table, Page page,
                               Range range, KeyInterval keys, Semaphore& slots, Time deadline);

  Env& env_;
  ClusterView& view_;
  LogClient& log_;
  MemberLink& members_;
  ClusterClient& client_;
  Intake& intake_;
  PeerHealth& health_;
  ReplicaCheck& replicas_;
  const StorageSettings& settings_;
};

}  // namespace chunkwise
