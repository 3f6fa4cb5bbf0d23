// Carries out the log's purges on this node: it sees that no file here holds what only the expired
// snapshots of those tables had. The ordinary clean-up does the removing, by its usual rules, so no
// last copy goes. This hurries it, checks the disk, and notes in the manifest that it is done. So a
// node that was away, or has an old disk, does the same when it returns. For the node's thread
// only.
#pragma once

#include "cluster/replicas/replica_host.h"
#include "cluster/state/state.h"
#include "ingest/chunk_holder.h"
#include "log/member.h"

namespace chunkwise {

class Purger {
 public:
  struct Neighbours {
    ClusterView& view;
    LogClient& log;
    LogMember& member;
    const ClusterState& state;
    ReplicaStore& store;
    ReplicaHost& host;
    ChunkFiles& files;
    ChunkHolder& holder;
  };

  Purger(Env& env, Neighbours neighbours);

  // What the table's purges through `epoch` wait for, or without a table all; empty once done.
  std::string awaited(Epoch epoch, TableId table) const;
  bool awaits_trim() const { return awaits_trim_; }

 private:
  // Tables whose purges cannot go on, with what they wait for. The others do not wait for them.
  using Obstacles = std::map<TableId, std::string>;

  Task<> purge_forever();
  Task<> purge(Epoch epoch);
  Task<> find_obstacles();
  Task<> clear_intake(Time trimmed);
  Task<> outlast_mixed_chunks();
  bool has_old_parts(Time trimmed);
  Task<> tidy_store();
  // Asks again and again.
  Task<> wait_for(std::string_view what, std::function<Task<bool>()> is_done);

  Env& env_;
  Neighbours node_;
  std::string_view awaited_ = "its turn";
  bool awaits_trim_ = false;
  Obstacles obstacles_;
  std::map<TableId, Epoch> put_off_;  // The same tables. Their purges through the epoch can go on.
  Epoch compacted_;                   // The log's entries through it have left its file once.
  TaskGroup tasks_;
};

}  // namespace chunkwise
