// Turns a loop into a piece program: the code on the driver's variables becomes sinks.
#pragma once

#include <map>

#include "analysis/infer/inference.h"
#include "analysis/loop.h"

namespace chunkwise::analysis {

struct Split {
  Loop loop;  // Its body touches none of the driver's variables.

  IndexSet logged;  // Variables that code with no fold uses, for every call.
  IndexSet summed;  // Variables with a sum whose addends must be added in order.
  IndexSet gated;   // Variables whose test decides whether such code is run.
  std::map<VariableIndex, IndexSet> logged_together;
  SourceLine logged_line;
  bool logs_stop = false;  // That code may end the loop.
  // The pieces' variables that the driver's code changes too. With any, the split is of no use.
  IndexSet entangled;
};

Split split_off(const Loop& loop, const Inference& inference, const IndexSet& driver_variables,
                const IndexSet& unfolded = {});

// With no folds for the `logged` variables.
Split split_logging(const Loop& loop, const Inference& inference, const IndexSet& driver_variables,
                    const IndexSet& logged);

}  // namespace chunkwise::analysis
