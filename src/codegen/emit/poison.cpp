#include "codegen/emit/poison.h"

#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>

namespace chunkwise::codegen {
namespace {

bool is_poison(const llvm::Value* value) {
  const auto* constant = llvm::dyn_cast_or_null<llvm::Constant>(value);
  return constant != nullptr &&
         (llvm::isa<llvm::UndefValue>(constant) || constant->containsUndefOrPoisonElement());
}

bool takes_a_blank(const llvm::Instruction& step, unsigned operand) {
  if (llvm::isa<llvm::InsertElementInst, llvm::InsertValueInst>(step)) return operand == 0;
  if (llvm::isa<llvm::ShuffleVectorInst>(step)) return operand == 1;
  const auto* call = llvm::dyn_cast<llvm::IntrinsicInst>(&step);
  // It fills the lanes that are masked out.
  return call != nullptr && call->getIntrinsicID() == llvm::Intrinsic::masked_gather &&
         operand == 3;
}

}  // namespace

bool holds_poison(const llvm::Module& module) {
  for (const llvm::Function& function : module) {
    for (const llvm::Instruction& step : llvm::instructions(function)) {
      for (const llvm::Use& use : step.operands()) {
        if (is_poison(use.get()) && !takes_a_blank(step, use.getOperandNo())) return true;
      }
    }
  }
  return false;
}

llvm::Value* PoisonlessFolder::defined(Value* folded) {
  return is_poison(folded) ? nullptr : folded;
}

}  // namespace chunkwise::codegen
