// Computes the body's scalar values for several rows at once, as vectors, for the filter.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// The rows that may come along an edge. If `exact`, they all do.
struct Reach {
  Wire rows = nullptr;  // Null for an edge that only rows with effects take.
  bool exact = true;
};

struct Truth {
  Wire may_be_true;
  Wire may_be_false;
  bool exact;
};

class Lanes {
 public:
  using Incoming = std::function<Reach(llvm::PHINode*, size_t)>;

  Lanes(Flow& f, Wire first_row, const std::set<llvm::BasicBlock*>& in_loop, Incoming incoming);

  Wire all() const { return all_; }
  Wire none() const { return none_; }

  Truth truth(Wire condition);
  // Null if the value depends on the carry or the heap, or is too dear to compute for every row.
  Wire widen(Wire value);

 private:
  Wire widen_instruction(llvm::Instruction& instruction);
  Wire widen_load(llvm::LoadInst& load);
  Wire widen_phi(llvm::PHINode& phi);
  Wire widen_call(llvm::CallInst& call, llvm::ArrayRef<Wire> operands);

  Flow& f_;
  Wire first_row_;
  const std::set<llvm::BasicBlock*>& in_loop_;
  Incoming incoming_;
  Wire all_;
  Wire none_;
  std::map<Wire, Wire> widened_;
  int depth_ = 0;
};

}  // namespace chunkwise::codegen
