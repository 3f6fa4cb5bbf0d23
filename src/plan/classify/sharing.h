// Values cross between processes as copies, so only state that is a tree can be carried or logged.
#pragma once

#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

class Sharing {
 public:
  Sharing(const Loop& loop, const Inference& inference);

  // The mutable objects that may be reached along two paths from these values, taken together.
  IndexSet shared_among(const std::vector<Abstract>& values) const;

  // Whether the register holds only new objects that nothing else refers to up to this statement.
  bool is_private_at(Register holder, const Instruction& statement,
                     const Instruction* parent = nullptr) const;

 private:
  const Function& body_;
  const Inference& inference_;
  const Heap& heap_;
  IndexSet placed_twice_;  // Objects that may be put in one container more than once.
};

// Whether no other variable reaches a mutable object that this one does.
bool keeps_to_itself(const Inference& inference, VariableIndex variable);

}  // namespace chunkwise::analysis
