// The newest voters that this node knows to be committed, with a stamp that proves it. Every node
// keeps one on disk, member or not, so that after a restart it still knows a log that has gone back
// to earlier voters from the real one. For the node's thread only.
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

  // These were the voters at `stamp`, which is committed.
  void note(Stamp stamp, std::vector<Address> voters);
  // An operator has accepted that it may be lost.
  void forget();

 private:
  Task<> load_and_keep();

  Env& env_;
  Stamp stamp_;
  std::vector<Address> voters_;
  Watch<bool> loaded_;
  Signal changed_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::raft
