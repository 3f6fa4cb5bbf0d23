// All that a lowered loop may read, keep and change, whichever plan it gets.
#pragma once

#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

struct Survey {
  enum Extent : uint8_t {
    kAll,
    kPieces,  // For a loop that is ready to be planned: leaves out what only the driver can do.
  };

  explicit Survey(const LoweredLoop& lowered, Extent extent = kAll);
  Survey(const Survey&) = delete;
  Survey& operator=(const Survey&) = delete;
  ~Survey() = default;

  bool changes_object_in(VariableIndex variable) const;
  bool may_hold_heap(VariableIndex variable) const;
  // Whether each set in the variable has members that can all be compared.
  bool has_sortable_sets(VariableIndex variable) const;
  // All that each of the function's registers may hold.
  std::vector<Abstract> registers_of(FunctionIndex function) const;

  const Loop loop;  // With the lowered loop's registers, labels and variables.
  const Inference inference;
};

}  // namespace chunkwise::analysis
