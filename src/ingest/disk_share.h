// Keeps a user who is no administrator from filling disks with tables of their own, and anybody
// from doing so with a draft, which nobody sees. Each node judges its own disk, and the one that
// takes a write also asks those that hold its keys. For the node's thread only.
#pragma once

#include "cluster/members/peer_health.h"
#include "ingest/chunk_holder.h"

namespace chunkwise {

class DiskShares {
 public:
  DiskShares(Env& env, const ClusterView& view, LogClient& log, const PeerHealth& health,
             const ReplicaStore& store, const ChunkHolder& holder);

  // Throws kLimitExceeded if such a user made `table`, and their tables take more of one of those
  // disks than is free or leave no room for merges. If that is under a third of what is used, only
  // this node's disk counts, with kUnavailable. An administrator may always write, and deletes go
  // on for longer, though they too take room at first.
  // For a load's page, their parts must also leave room in those nodes' memory. It gets kOverloaded
  // if a trim, or the end of another load, would make some. Anybody's page for a draft gets
  // kLimitExceeded if most of its holders are nearly full.
  Task<> require(TableId table, const WriteBatch& batch, std::string writer, bool is_page = false);

 private:
  struct CheckShare;
  // What a holder may still be sent of one user's tables before it is asked again.
  struct Allowance {
    uint64_t bytes = 0;
    Time until;
  };

  std::map<NodeId, uint64_t> bytes_by_holder(TableId table, const WriteBatch& batch) const;
  Task<> require_room_beside_drafts(std::map<NodeId, uint64_t> holders);
  Task<> check_own_disk(CheckShare check);
  Task<> check_own_memory(std::string creator);
  bool has_made(const std::string& creator, TableId table) const;
  Task<> check_holder(NodeId node, uint64_t bytes, CheckShare check);

  Env& env_;
  const ClusterView& view_;
  LogClient& log_;
  const PeerHealth& health_;
  const ReplicaStore& store_;
  const ChunkHolder& holder_;
  std::map<std::tuple<NodeId, std::string, bool, bool>, Allowance> allowances_;
  Time tidied_;
  Service service_;
};

}  // namespace chunkwise
