// The newest stamp that this node knows to be committed, and the newest voters. Every node keeps
// one on disk, member or not and at most a second old, so that after a restart it still knows a log
// that has gone back from the real one. For the node's thread only.
#pragma once

#include "io/env.h"
#include "io/sync.h"
#include "io/task_group.h"
#include "log/state_machine.h"

namespace chunkwise::raft {

class Landmark {
 public:
  explicit Landmark(Env& env);

  // The rest means nothing before this has finished.
  Task<> loaded() { return loaded_.reach(true); }
  // The default if the node knows of none.
  Stamp stamp() const { return stamp_; }
  const std::vector<Address>& voters() const { return voters_; }

  // `stamp` is committed, in the same history as the landmark. `voters` are those at it, or none.
  void note(Stamp stamp, std::vector<Address> voters = {});
  // Writes its file again.
  void rewrite() {
    if (stamp_.epoch) changed_.notify();
  }
  // An operator has accepted that it may be lost.
  void forget();

 private:
  Task<> load_and_keep();

  Env& env_;
  Stamp stamp_;
  std::vector<Address> voters_;
  Epoch voters_known_at_;
  Watch<bool> loaded_;
  Signal changed_;
  Signal urgent_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::raft
