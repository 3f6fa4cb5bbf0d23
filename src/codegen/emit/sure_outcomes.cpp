// The rows in which a condition is sure to have one outcome. For "is this score below the
// threshold?" one end of the score's bounds will do.
#include <llvm/Analysis/ValueTracking.h>

#include <cmath>

#include "codegen/emit/lanes.h"

namespace chunkwise::codegen {

using llvm::Instruction;
using Predicate = llvm::CmpInst::Predicate;

Wire Lanes::invariant(Wire value, int depth) {
  auto* instruction = llvm::dyn_cast<Instruction>(value);
  if (instruction == nullptr || !paths_.in_loop(instruction->getParent())) return value;
  if (const auto threshold = f_.reads.thresholds.find(value);
      sources_.thresholds && threshold != f_.reads.thresholds.end()) {
    return f_.hoist([&] { return f_.load_word(f_.frame(), threshold->second); });
  }
  if (instruction->mayReadOrWriteMemory() || llvm::isa<llvm::PHINode>(instruction) ||
      !llvm::isSafeToSpeculativelyExecute(instruction) || depth > kMaxDepth) {
    return nullptr;
  }
  const auto [known, is_new] = invariants_.try_emplace(value, nullptr);
  if (!is_new) return known->second;
  llvm::SmallVector<Wire> operands;
  for (const Wire operand : instruction->operands()) {
    if (operands.emplace_back(invariant(operand, depth + 1)) == nullptr) return nullptr;
  }
  Instruction* const copy = instruction->clone();
  copy->dropUnknownNonDebugMetadata();
  for (unsigned i = 0; i < operands.size(); ++i)
    copy->setOperand(i, operands[i]);
  copy->insertBefore(loop_.preheader->getTerminator());
  // The body may never get to it.
  return known->second = llvm::canCreatePoison(llvm::cast<llvm::Operator>(copy))
                             ? before_loop([&] { return f_.CreateFreeze(copy); })
                             : copy;
}

// Strictly below `high`, so that with infinite ends the value is finite.
Wire Lanes::surely_between(Wire value, Wire low, Wire high, bool or_at_low) {
  const Bounds found = bounds(value);
  if (found.low == nullptr) return nullptr;
  const auto spread = [&](Wire end) { return f_.CreateVectorSplat(kFilterLanes, end); };
  const Predicate above = or_at_low ? Predicate::FCMP_OGE : Predicate::FCMP_OGT;
  return f_.both(f_.CreateFCmp(above, found.low, spread(low)),
                 f_.CreateFCmpOLT(found.high, spread(high)));
}

// Null unless one side is the same in all rows.
Wire Lanes::surely_compares(llvm::FCmpInst& compare, bool outcome) {
  for (const unsigned side : {0, 1}) {
    const Wire limit = invariant(compare.getOperand(1 - side));
    if (limit == nullptr) continue;
    Wire value = compare.getOperand(side);
    Predicate predicate = side == 0 ? compare.getPredicate() : compare.getSwappedPredicate();
    if (!outcome) predicate = llvm::CmpInst::getInversePredicate(predicate);
    // A predicate's bits say which outcomes satisfy it.
    const bool below = (predicate & Predicate::FCMP_OLT) != 0;
    const bool above = (predicate & Predicate::FCMP_OGT) != 0;
    const auto* call = llvm::dyn_cast<llvm::CallInst>(value);
    if (call != nullptr && call->getIntrinsicID() == llvm::Intrinsic::fabs && below && !above &&
        limit == f_.number(INFINITY)) {
      return surely_between(call->getArgOperand(0), f_.number(-INFINITY), limit);
    }
    const Wire less = below ? surely_between(value, f_.number(-INFINITY), limit) : none_;
    // As in a square root's test of a sum of squares.
    const bool or_zero = (predicate & Predicate::FCMP_OEQ) != 0 && limit == f_.number(0);
    const Wire greater = above ? surely_between(value, limit, f_.number(INFINITY), or_zero) : none_;
    return less == nullptr || greater == nullptr ? nullptr : f_.either(less, greater);
  }
  return nullptr;
}

Wire Lanes::surely(Wire condition, bool outcome, int depth) {
  auto* instruction = llvm::dyn_cast<Instruction>(condition);
  if (instruction != nullptr && paths_.in_loop(instruction->getParent()) && depth < 6 &&
      !widened_.contains(condition)) {
    const unsigned opcode = instruction->getOpcode();
    if (opcode == Instruction::Xor && instruction->getOperand(1) == f_.getTrue())
      return surely(instruction->getOperand(0), !outcome, depth + 1);
    if (opcode == Instruction::And || opcode == Instruction::Or) {
      const Wire left = surely(instruction->getOperand(0), outcome, depth + 1);
      const Wire right = surely(instruction->getOperand(1), outcome, depth + 1);
      return (opcode == Instruction::And) == outcome ? f_.both(left, right)
                                                     : f_.either(left, right);
    }
    auto* compare = llvm::dyn_cast<llvm::FCmpInst>(instruction);
    if (compare != nullptr && !(widen(compare->getOperand(0)) && widen(compare->getOperand(1)))) {
      if (const Wire rows = surely_compares(*compare, outcome)) return f_.CreateFreeze(rows);
    }
  }
  Wire holds = widen_at_any_cost(condition);
  if (holds == nullptr) return none_;
  // In a row that never gets here the condition may be poison.
  if (!llvm::isa<llvm::Constant>(holds)) holds = f_.CreateFreeze(holds);
  return outcome ? holds : f_.CreateNot(holds);
}

}  // namespace chunkwise::codegen
