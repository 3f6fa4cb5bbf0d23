// Cuts a node's list of replicas down to what the leader does not know yet, so that what the leader
// is sent follows changes and not ranges. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include "cluster/members/census.h"

namespace chunkwise {

class ReplicaNews {
 public:
  // Leaves every replica that has come, gone or changed much since the leader's version, and the
  // few others that have changed most. A short list is left whole.
  void shorten(NodeReport& report);
  // What Census::record last gave.
  void note_known(uint64_t version) { known_ = version; }

 private:
  struct Told {
    ReplicaReport replica;
    uint64_t version = 0;
    bool gone = false;
  };

  void take_in(const std::vector<ReplicaReport>& replicas);

  absl::btree_map<RangeId, Told> told_;
  uint64_t version_ = 0;
  uint64_t known_ = 0;
  uint64_t forgotten_ = 0;  // Those that had gone by this version are no longer listed.
};

}  // namespace chunkwise
