// A dict with a few large values, as in `seen[t.channel].add(t.account)`. One row for each value
// would be too large, and all the work on it would be in one place. So the log is parted by the
// dict's keys, and each *group* of calls makes its value as if that were the variable itself.
#pragma once

#include "plan/route/logs.h"

namespace chunkwise::analysis {

struct Groups {
  // The loop in which the log's variable is one of those values, and starts empty.
  Basis basis;
  Log log;  // Without the sinks that only make an empty value.
  // By the whole log's sinks: the arguments that lead towards a value, the outermost key first.
  std::map<SinkIndex, std::vector<uint32_t>> paths;
  // Its handlers only find or make the values, and raise where that fails.
  Program makers;
};

// `depth` keys lead to a value. None unless the dict or its values start empty, and each handler
// first makes any missing value, always in one way, and then uses that value alone.
std::optional<Groups> find_groups(const Basis& basis, const Log& log, size_t depth);

}  // namespace chunkwise::analysis
