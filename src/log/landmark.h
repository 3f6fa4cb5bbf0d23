// The newest stamp that this node knows to be committed, and the newest voters. Every node keeps
// one on disk, member or not and at most a second old, so that after a restart it still knows a log
// that has gone back from the real one. For the node's thread only.
#pragma once

#include "io/env.h"
#include "io/sync.h"
#include "io/task_group.h"
#include "log/durable.h"

namespace chunkwise::raft {

class Landmark {
 public:
  explicit Landmark(Env& env);

  // The rest means nothing before this has finished.
  Task<> loaded() { return loaded_.reach(true); }
  // The default if the node knows of none.
  Stamp stamp() const { return stored_.stamp; }
  const std::vector<Address>& voters() const { return stored_.voters; }
  // See StoredLandmark.
  bool seeded() const { return stored_.seeded; }
  bool trusted() const { return stored_.trusted; }
  void set_seeded(bool seeded);

  // `stamp` is committed, in the same history as the landmark. `voters` are those at it, or none.
  void note(Stamp stamp, std::vector<Address> voters = {});
  // Writes its file again.
  void rewrite() {
    if (stamp().epoch) changed_.notify();
  }
  // An operator has accepted that it may be lost.
  void forget();
  // That was said of the disk as it was then, and this may be an old image of it.
  void end_trust();

 private:
  Task<> load_and_keep();
  void write_at_once();

  Env& env_;
  StoredLandmark stored_;
  Epoch voters_known_at_;
  Watch<bool> loaded_;
  Signal changed_;
  Signal urgent_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::raft
