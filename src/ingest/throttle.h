// Holds this node's writes back while delivery to some cell is late, and then lets them in by
// degrees, since all that waited would together make it late again. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"

namespace chunkwise {

class Throttle {
 public:
  Throttle(Env& env, const ClusterView& view) : env_(env), view_(view) {}

  // Returns at once unless a cell is late or recently was. Throws kUnavailable at the deadline.
  Task<> pass(uint64_t bytes, Time deadline);

 private:
  struct Hold {
    CellId cell;
    Time last_late;
    double first_rate = 0;  // Bytes a second.
    double passed = 0;      // Bytes since last_late.
  };

  bool is_open();
  double recent_rate() const;

  Env& env_;
  const ClusterView& view_;
  std::optional<Hold> hold_;
  double rate_ = 0;  // A moving mean of bytes a second, as of last_passed_.
  Time last_passed_;
};

}  // namespace chunkwise
