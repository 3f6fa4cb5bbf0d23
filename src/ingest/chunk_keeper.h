// On the log's leader: sees to it that every live chunk, and every staged part of a load, has all
// its copies, on as many machines and domains as are up. A commit vouches for only two, and a
// restarted holder for none, so each holder is asked to make sure of those that its heartbeats do
// not vouch for. The chunks of a silent, failing or draining holder get a new one. For the node's
// thread only.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "cluster/cluster_client.h"
#include "cluster/members/census.h"
#include "cluster/settings.h"
#include "cluster/spread.h"
#include "cluster/state/state.h"
#include "log/member.h"

namespace chunkwise {

inline Duration longest_roll_call(const ClusterSettings& settings) {
  return 3 * settings.heartbeat_interval;
}

class ChunkKeeper {
 public:
  // The nodes that have been heard from, with working disks, since the log reached `epoch`.
  struct Roll {
    Epoch epoch;
    std::set<NodeId> present;
  };
  using Visitor = std::function<void(const CommittedChunk&, std::span<const NodeId> synced_on)>;

  ChunkKeeper(Env& env, const LogMember& member, const ClusterState& state, const Census& census,
              ClusterClient& client, const ClusterSettings& settings);

  // Waits a few heartbeats at most for every node's word on all its chunks. So a node that has just
  // died is absent, and a copy that was merely on its way is known of.
  Task<Roll> call_roll();
  // Each chunk and part through `epoch`, with the holders that are known to have synced it.
  void visit(Epoch epoch, const Visitor& visitor) const;
  // Whether every chunk through `epoch` is known to be on all its holders.
  bool whole_through(Epoch epoch) const { return unconfirmed(epoch).empty(); }
  // How widely copies could be spread now.
  Spread spread_up() const;

 private:
  // What a holder has said when it was asked.
  struct Confirmed {
    Incarnation incarnation;
    uint64_t losses = 0;
    Time last;
    absl::flat_hash_set<uint64_t> chunks;
  };
  // The chunks that a holder is known to have.
  struct Trust {
    const Confirmed* confirmed = nullptr;
    Vouched vouched;
  };
  using Chunks = std::vector<CommittedChunk>;
  using ByHolder = std::map<NodeId, std::vector<const CommittedChunk*>>;
  // Holders that are being seen to, in turns.
  struct Rota {
    std::set<NodeId> busy;
    NodeId last;
  };
  using Treatment = Task<> (ChunkKeeper::*)(NodeId, Chunks);

  Task<> keep_forever();
  void forget_trimmed();
  ByHolder unconfirmed(Epoch through) const;
  // By the holder that they should leave, which is none for those that have too few.
  ByHolder misplaced(Epoch through) const;
  void take_turns(Rota& rota, Treatment treatment, ByHolder work);
  void begin(Rota& rota, Treatment treatment, NodeId holder,
             std::span<const CommittedChunk* const> chunks);
  Task<> confirm(NodeId holder, Chunks chunks);
  Task<> rehome(NodeId holder, Chunks chunks);
  Task<std::set<ChunkId>> send(NodeInfo node, Chunks chunks);
  const NodeInfo* new_holder(const ChunkInfo& chunk, NodeId old) const;
  Trust trust_in(NodeId holder) const;
  bool can_store(const NodeInfo& node) const;
  bool is_leaving(NodeId node) const;

  Env& env_;
  const LogMember& member_;
  const ClusterState& state_;
  const Census& census_;
  ClusterClient& client_;
  const ClusterSettings& settings_;

  std::map<NodeId, Confirmed> confirmed_;
  Rota confirming_;
  Rota rehoming_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
