// Computes the body's scalar values for several rows at once, as vectors, for the filter.
//
// A vector need only be right in rows that get to its instruction and are not in *doubt*. Rows in
// doubt always pass the filter, so a shortcut that holds for usual values is enough.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "codegen/emit/paths.h"
#include "codegen/emit/texts.h"

namespace chunkwise::codegen {

struct VectorLoop {
  llvm::BasicBlock* preheader = nullptr;
  Wire first_row = nullptr;  // Of the current turn.
};

inline llvm::VectorType* lanes_of(llvm::Type* type) {
  return llvm::FixedVectorType::get(type, kFilterLanes);
}

class Lanes {
 public:
  // What it may read, beyond columns and tables of dictionary entries.
  struct Sources {
    bool texts = false;       // The atoms of text fields.
    bool thresholds = false;  // They may have risen by the time that the body gets to a row.
    bool calls = false;       // Of pure helpers, where nothing cheaper will do.
  };

  Lanes(Flow& f, VectorLoop loop, Paths& paths, Sources sources);

  void assume(Wire value, Wire lanes) { widened_[value] = lanes; }

  Wire all() const { return all_; }
  Wire none() const { return none_; }
  Wire in_doubt() const { return doubt_; }

  // Null if the value depends on the carry or the heap, or is too dear to compute for every row.
  Wire widen(Wire value);
  // The same, but if the sources allow, nothing is too dear. In lane_calls.cpp.
  Wire widen_at_any_cost(Wire value);
  // The codes of a text field, whose entries are given atoms unless they are many.
  Wire widen_codes(const TextRead& read);

  // Rows in which the condition is sure to have this outcome; perhaps none. It may be much cheaper
  // than widening, which must also be sure of the other outcome. In sure_outcomes.cpp.
  Wire surely(Wire condition, bool outcome, int depth = 0);

  // The value as it is before the loop, or null if it differs between rows.
  Wire invariant(Wire value, int depth = 0);
  template <class Emit>
  auto before_loop(Emit emit) {
    const llvm::IRBuilderBase::InsertPointGuard restore(f_);
    f_.SetInsertPoint(loop_.preheader->getTerminator());
    return emit();
  }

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
  Wire gather(llvm::Type* type, Wire array, Wire indexes, bool is_small);
  llvm::LoadInst* load_rows(llvm::Type* type, Wire array);
  Wire widen_load(llvm::LoadInst& load);
  Wire widen_call(llvm::CallInst& call, llvm::ArrayRef<Wire> operands);
  void find_needed_calls();
  Wire call_in_each_lane(llvm::CallInst& call, llvm::ArrayRef<Wire> operands);
  Wire widen_division(llvm::Instruction& division, Wire dividend, Wire divisor);
  Wire intern_entries(const TextRead& read);
  Wire widen_atoms(llvm::Instruction& user, const TextRead& read);
  Wire widen_text_equality(llvm::CmpInst& compare);
  // `lanes_for` gives an incoming value's vector, or null.
  Wire merge(llvm::PHINode& phi, llvm::function_ref<Wire(Wire)> lanes_for);

  Wire surely_between(Wire value, Wire low, Wire high, bool or_at_low = false);
  Wire surely_compares(llvm::FCmpInst& compare, bool outcome);

  Wire compare_by_bounds(llvm::FCmpInst& compare);
  Bounds bounds(Wire value);
  Bounds finite_bounds(llvm::Instruction& user, unsigned operand);
  Bounds bound_instruction(llvm::Instruction& instruction);
  Bounds bound_product(llvm::Instruction& instruction);
  Bounds bound_call(llvm::CallInst& call);
  Bounds bound_logarithm(llvm::CallInst& call, Bounds x, double scale);
  Bounds bound_exponential(llvm::CallInst& call, Bounds x, double scale);
  Bounds bound_wave(llvm::CallInst& call, Bounds x, double phase);
  Bounds bound_power(llvm::CallInst& call, Bounds x);
  Bounds bound_loosely(llvm::CallInst& call, llvm::StringRef name, Bounds x);
  void doubt_outside(llvm::CallInst& call, Bounds x, double first, double last);

  static constexpr int kMaxDepth = 100;

  Flow& f_;
  const VectorLoop loop_;
  const Sources sources_;
  Paths& paths_;
  Wire all_;
  Wire none_;
  Wire doubt_;
  std::map<Wire, Wire> widened_;
  std::map<Wire, Wire> invariants_;
  std::map<Wire, Bounds> bounded_;
  std::set<Wire> known_finite_;
  std::set<Wire> needed_;  // For the words of sinks' calls, so that bounds would not spare them.
  int depth_ = 0;
  bool may_call_ = false;
};

}  // namespace chunkwise::codegen
