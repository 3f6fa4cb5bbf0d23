// Spares the log's leader a message for each intake chunk. In a large cluster, intake nodes
// hand their commits to one of the log's dedicated followers, which proposes many at a time. Any
// node can be the pool, and if it fails the commit goes to the leader. For the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/peer_health.h"
#include "io/pacer.h"

namespace chunkwise {

// None in a cluster that is too small to have dedicated members.
NodeId choose_pool(const ClusterView& view, const Address& leader, const PeerHealth& health);

class CommitPool {
 public:
  CommitPool(Env& env, const ClusterView& view, LogClient& log, ClusterClient& client,
             PeerHealth& health);

  // As ClusterClient::submit.
  Task<CommandResult> submit(CommitChunk commit, Time deadline);

 private:
  struct PoolCommand;
  struct Waiting {
    Bytes command;
    Promise<LogReply> reply;
  };

  Task<std::optional<LogReply>> take(PoolCommand request);
  Task<> propose_forever();
  Task<> propose(std::vector<Waiting> group, Semaphore::Permit slot);

  Env& env_;
  const ClusterView& view_;
  LogClient& log_;
  ClusterClient& client_;
  PeerHealth& health_;

  std::vector<Waiting> waiting_;
  uint64_t waiting_bytes_ = 0;
  Signal arrived_;
  Semaphore slots_{4};
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
