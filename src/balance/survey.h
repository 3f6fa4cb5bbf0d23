// What the balancer believes about nodes and ranges at one moment. With the layout, it is all that
// a decision depends on. It is only a hint: a wrong one costs a copy, never data. Plain values.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "io/clock.h"

namespace chunkwise::balance {

enum class Health : uint8_t {
  kUp,
  kSilent,  // It may only be restarting, so nothing is done about it yet.
  kLost,
  kLongLost,
  kForgotten,
};

struct NodeCondition {
  Health health = Health::kUp;
  bool disk_failing = false;
  bool shunned = false;  // It has enough trouble with what it has, or a copy to it has just failed.
  bool spared = false;   // It has enough to do without a repair.
  bool in_use = false;   // It has not said that it may leave.
  bool lagging = false;  // The trim has left it behind, and it does not gain.
  bool awaited = false;  // It is lost with most of a large zone, which is likely to come back.
  Time mended;           // When it last made a lacking copy whole.
  // How many copies it may be given at once, beyond copies_per_node. They wait for their turn.
  uint32_t backlog = 0;
};

struct RangeCondition {
  std::optional<uint64_t> bytes;
  double growth = 0;          // Bytes a second, lately.
  double read_load = 0;       // Cores that jobs have kept busy on it, lately.
  std::vector<NodeId> whole;  // Holders that are up and have all of it.
  std::vector<NodeId>
      broken;               // Holders that are up and have long failed to mend or sync their copy.
  bool settled = false;     // Unchanged for long enough to merge.
  bool uncuttable = false;  // A holder has lately found nowhere to cut it.
  bool resting = false;     // An action on it has just failed.
};

// It has an entry for each node and range of the layout.
struct Survey {
  std::map<NodeId, NodeCondition> nodes;
  std::map<RangeId, RangeCondition> ranges;
};

}  // namespace chunkwise::balance
