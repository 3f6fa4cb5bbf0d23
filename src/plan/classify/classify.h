// Decides which variables pieces must hold themselves. All begin as the driver's. While some code
// is left with no fold, the variables that it reads first are moved to the pieces, if they can be.
#pragma once

#include <map>

#include "plan/carrying.h"
#include "plan/classify/keyed.h"
#include "plan/write/sinks.h"

namespace chunkwise::analysis {

struct Classification {
  Split split;

  std::vector<Cell> cells;
  IndexSet carried;  // The prefix variables too.
  IndexSet prefix;
  IndexSet serial;  // Carried, but a wrong guess of it stays wrong.
  bool is_relayed = false;
  IndexSet rebound;
  std::optional<Loop> totals;  // With the first of the split's variables.

  IndexSet state;  // The variables that the handlers may change, or that are held.
  IndexSet changed;
  std::map<VariableIndex, std::string> refusals;  // Why each could not be moved.
};

struct Preferences {
  Carrying carrying = Carrying::kBounded;
  bool may_prefetch = true;
  IndexSet unfolded;  // These are logged, though they have folds.
};

// The loop cut down to what advances `variables`. Nothing after a stop counts, so stops can go.
// What raises on the driver's `others` starts the loop again, so it need not be caught here.
Loop slice_for(Loop loop, const IndexSet& variables, const IndexSet& others);

// `loop` is normalised.
Classification classify(Loop loop, const Preferences& preferences = {});

}  // namespace chunkwise::analysis
