// Which epochs a node is overdue with. It is measured against the usual holder, not the log, so
// that a cluster which is overloaded as a whole has no laggards. Not thread-safe.
#pragma once

#include <deque>

#include "cluster/members/census.h"
#include "cluster/settings.h"

namespace chunkwise {

class SyncPace {
 public:
  explicit SyncPace(const ClusterSettings& settings) : settings_(settings) {}

  // Nodes are `hurried` while they sync without waiting for flush_interval.
  void note(const Layout& layout, const Census& census, bool hurried, Time now);
  // The newest that the usual holder had synced `grace` before every node was due to have.
  Epoch overdue(Duration grace, Time now) const;

 private:
  struct Sample {
    Time time;
    Epoch synced;
  };

  const ClusterSettings& settings_;
  std::deque<Sample> samples_;  // Both rise.
  std::optional<Time> hurried_since_;
};

}  // namespace chunkwise
