// What the balancer asks of a node's replica host.
#pragma once

#include <string_view>

#include "cluster/commands.h"

namespace chunkwise {

// Copies a range from one of its holders and catches up, ahead of a MoveRange. This takes as long
// as the copy; asking again joins the copy under way. The node holds back the trim epoch for a few
// seconds afterwards, and drops the copy if no move follows. Throws kStale if the range has
// changed, and kUnavailable if no holder could supply it.
struct PrepareReplica {
  static constexpr std::string_view kMethod = "cluster.prepare_replica";
  using Reply = ReplicaTicket;

  RangeId range;
  Epoch version;

  CW_FIELDS(range, version)
};

// Keys that cut a holder's range into about equal parts; fewer, or none, if it has few records.
struct SuggestCuts {
  static constexpr std::string_view kMethod = "cluster.suggest_cuts";
  using Reply = std::vector<Key>;

  RangeId range;
  uint32_t parts = 2;

  CW_FIELDS(range, parts)
};

}  // namespace chunkwise
