// The part of a loop's body that depends on some of its variables, through data or control. It
// holds the instructions' addresses, so the body must not change while it is in use.
#pragma once

#include <unordered_set>

#include "analysis/infer/inference.h"
#include "analysis/liveness.h"

namespace chunkwise::analysis {

class Taint {
 public:
  // With `liveness`, a branch or loop whose tainted values outlive it is tainted as a whole.
  Taint(const Loop& loop, const Inference& inference, IndexSet variables,
        const Liveness* liveness = nullptr);

  // All that is inside a tainted statement is tainted too.
  bool has(const Instruction& statement) const { return tainted_.contains(&statement); }
  bool is_within(const Instruction& statement) const;

  const IndexSet& registers() const { return registers_; }
  // The variables that tainted code changes, or reads where a copy would not do.
  const IndexSet& variables_reached() const { return reached_; }
  // Whether tainted code may end the loop.
  bool stops() const { return stops_; }

  // Each taints more, and all that follows from it.
  void absorb(const Instruction& statement);
  bool pin(const IndexSet& objects);  // False if they are all pinned already.

 private:
  using Exits = std::vector<const Instruction*>;

  void propagate();
  Exits visit(const Block& block);
  Exits visit_inside(const Instruction& statement);
  bool depends(const Instruction& instruction) const;
  void mark(const Instruction& instruction);

  const Loop& loop_;
  const Inference& inference_;
  const Liveness* liveness_;
  std::vector<const Instruction*> definitions_;
  IndexSet variables_;
  std::unordered_set<const Instruction*> tainted_;
  IndexSet registers_;
  IndexSet objects_;  // Every instruction that handles one of these is tainted.
  IndexSet reached_;
  bool stops_ = false;
  bool grew_ = false;
};

// For whoever runs the rest of the body without the tainted code. That code may change an object
// that other code made and still has, so this taints the other code too.
Taint taint_with_aliases(const Loop& loop, const Inference& inference, const IndexSet& variables);

}  // namespace chunkwise::analysis
