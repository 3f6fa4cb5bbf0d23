// Which records matter to a loop at all.
#pragma once

#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

// A Condition whose function is not in a program yet.
struct Bound {
  ColumnIndex column = 0;
  std::string relation;
  Function value;
};

// The comparisons of a column with an invariant without which a record can neither change
// anything, nor raise, nor end the loop.
std::vector<Bound> find_bounds(const Loop& loop, const Inference& inference);

}  // namespace chunkwise::analysis
