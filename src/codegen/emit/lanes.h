// Computes the body's scalar values for several rows at once, as vectors, for the filter.
//
// A vector need only be right in rows that get to its instruction and are not in *doubt*. Rows in
// doubt always pass the filter, so a shortcut that holds for usual values is enough.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// The rows that may come along an edge or to a block. If `exact`, they all do.
struct Reach {
  Wire rows = nullptr;  // Null for an edge that only rows with effects take.
  bool exact = true;
};

// What the filter has worked out so far.
struct Paths {
  std::set<llvm::BasicBlock*> in_loop;
  std::map<llvm::BasicBlock*, Reach> blocks;
  std::map<std::pair<llvm::BasicBlock*, llvm::BasicBlock*>, Reach> edges;

  Reach into(const llvm::PHINode& phi, unsigned incoming) {
    return edges[{phi.getIncomingBlock(incoming), const_cast<llvm::BasicBlock*>(phi.getParent())}];
  }
};

class Lanes {
 public:
  Lanes(Flow& f, Wire first_row, Paths& paths);

  Wire all() const { return all_; }
  Wire none() const { return none_; }
  Wire in_doubt() const { return doubt_; }

  // Null if the value depends on the carry or the heap, or is too dear to compute for every row.
  Wire widen(Wire value);

 private:
  // If both ends are finite, the float lies between them. In bounds.cpp.
  struct Bounds {
    Wire low = nullptr;
    Wire high = nullptr;

    bool is_point() const { return low == high; }
  };

  Wire splat(double value) { return f_.CreateVectorSplat(kFilterLanes, f_.number(value)); }
  Wire splat_word(int64_t value) { return f_.CreateVectorSplat(kFilterLanes, f_.word(value)); }
  void doubt_unless(llvm::Instruction& where, Wire holds);

  Wire widen_instruction(llvm::Instruction& instruction);
  Wire widen_load(llvm::LoadInst& load);
  Wire widen_call(llvm::CallInst& call, llvm::ArrayRef<Wire> operands);
  Wire widen_division(llvm::Instruction& division, Wire dividend, Wire divisor);
  Wire widen_text_equality(llvm::CmpInst& compare);
  // `lanes_for` gives an incoming value's vector, or null.
  Wire merge(llvm::PHINode& phi, llvm::function_ref<Wire(Wire)> lanes_for);

  Wire compare_by_bounds(llvm::FCmpInst& compare);
  Bounds bounds(Wire value);
  Bounds finite_bounds(llvm::Instruction& user, unsigned operand);
  Bounds bound_instruction(llvm::Instruction& instruction);
  Bounds bound_product(llvm::Instruction& instruction);
  Bounds bound_call(llvm::CallInst& call);
  Bounds bound_logarithm(llvm::CallInst& call, Bounds x, double scale);
  Bounds bound_exponential(llvm::CallInst& call, Bounds x, double scale);

  static constexpr int kMaxDepth = 100;

  Flow& f_;
  Wire first_row_;
  Paths& paths_;
  Wire all_;
  Wire none_;
  Wire doubt_;
  std::map<Wire, Wire> widened_;
  std::map<Wire, Bounds> bounded_;
  std::set<Wire> known_finite_;
  int depth_ = 0;
};

}  // namespace chunkwise::codegen
