// On the log's leader: sees to it that every live chunk, and every staged part of a load, has all
// its copies. A commit vouches for only two, and a restarted holder for none, so each holder is
// asked to make sure of those that its heartbeats do not vouch for. The chunks of a silent or
// draining holder get a new one. For the node's thread only.
#pragma once

#include "cluster/census.h"
#include "cluster/cluster_client.h"
#include "cluster/settings.h"
#include "cluster/state.h"
#include "log/member.h"

namespace chunkwise {

class ChunkKeeper {
 public:
  ChunkKeeper(Env& env, const LogMember& member, const ClusterState& state, const Census& census,
              ClusterClient& client, const ClusterSettings& settings);

  // Whether every chunk through `epoch` is known to be on all its holders.
  bool whole_through(Epoch epoch) const;

 private:
  struct Confirmed {
    Incarnation incarnation;
    Epoch through;
  };
  // The epochs whose chunks a holder is known to have.
  struct Trust {
    Epoch confirmed;
    Vouched vouched;
  };
  using Chunks = std::vector<CommittedChunk>;

  Task<> keep_forever();
  std::map<NodeId, Chunks> doubtful_chunks(Epoch through) const;
  Task<> tend(NodeId holder, Chunks chunks);
  Task<> confirm(NodeInfo holder, Chunks chunks);
  Task<> rehome(NodeId holder, Chunks chunks);
  Task<> send(const NodeInfo& node, Chunks chunks);
  const NodeInfo* new_holder(const ChunkInfo& chunk, NodeId old) const;
  Trust trust_in(NodeId holder) const;
  bool is_leaving(NodeId node) const;

  Env& env_;
  const LogMember& member_;
  const ClusterState& state_;
  const Census& census_;
  ClusterClient& client_;
  const ClusterSettings& settings_;

  std::map<NodeId, Confirmed> confirmed_;
  std::set<NodeId> busy_;
  NodeId last_tended_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
