#include "codegen/small_gathers.h"

#include <llvm/Analysis/VectorUtils.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicsX86.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

#include "base/error.h"
#include "machine/row_bits.h"

namespace chunkwise::codegen {
namespace {

constexpr unsigned kVectorBits = 512;

llvm::Value* permuted(llvm::IRBuilder<>& out, llvm::Type* element, llvm::Value* array,
                      llvm::Value* indexes) {
  const unsigned count = kVectorBits / element->getScalarSizeInBits();
  auto* const vector =
      llvm::FixedVectorType::get(out.getIntNTy(element->getScalarSizeInBits()), count);
  const auto from_pair = [&](llvm::Intrinsic::ID permute, unsigned first, llvm::Value* places) {
    const auto load = [&](unsigned number) {
      return out.CreateAlignedLoad(vector, out.CreateConstGEP1_32(vector, array, number),
                                   llvm::Align(1));
    };
    return out.CreateIntrinsic(permute, {}, {load(first), places, load(first + 1)});
  };
  if (size_t{2} * count == kSmallTableSize) {
    llvm::Value* const narrow =
        out.CreateTrunc(indexes, indexes->getType()->getWithNewType(element));
    llvm::Value* const places =
        out.CreateShuffleVector(narrow, narrow, llvm::createSequentialMask(0, count, 0));
    return out.CreateShuffleVector(
        from_pair(llvm::Intrinsic::x86_avx512_vpermi2var_d_512, 0, places),
        llvm::createSequentialMask(0, kFilterLanes, 0));
  }
  CW_CHECK(size_t{4} * count == kSmallTableSize);
  return out.CreateSelect(out.CreateIsNull(out.CreateAnd(indexes, kSmallTableSize / 2)),
                          from_pair(llvm::Intrinsic::x86_avx512_vpermi2var_q_512, 0, indexes),
                          from_pair(llvm::Intrinsic::x86_avx512_vpermi2var_q_512, 2, indexes));
}

void add_short_cut(llvm::Instruction& gather, llvm::GetElementPtrInst& addresses) {
  llvm::IRBuilder<> out(&gather);
  llvm::Value* const indexes = out.CreateFreeze(addresses.getOperand(1));
  llvm::Value* const any_beyond = out.CreateOrReduce(
      out.CreateICmpUGE(indexes, llvm::ConstantInt::get(indexes->getType(), kSmallTableSize)));
  llvm::Instruction* large = nullptr;
  llvm::Instruction* small = nullptr;
  llvm::SplitBlockAndInsertIfThenElse(any_beyond, &gather, &large, &small);
  auto* const result = llvm::PHINode::Create(gather.getType(), 2, "", gather.getIterator());
  gather.replaceAllUsesWith(result);
  gather.moveBefore(large);
  result->addIncoming(&gather, large->getParent());
  out.SetInsertPoint(small);
  llvm::Value* const lanes =
      permuted(out, addresses.getSourceElementType(), addresses.getPointerOperand(), indexes);
  result->addIncoming(out.CreateBitCast(lanes, gather.getType()), small->getParent());
}

}  // namespace

void permute_small_gathers(llvm::Function& function) {
  std::vector<llvm::Instruction*> gathers;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (instruction.getType()->isVectorTy() && instruction.hasMetadata(kSmallTableMark))
      gathers.push_back(&instruction);
  }
  for (llvm::Instruction* gather : gathers) {
    auto* const addresses = llvm::dyn_cast<llvm::GetElementPtrInst>(gather->getOperand(0));
    if (addresses != nullptr) add_short_cut(*gather, *addresses);
  }
}

}  // namespace chunkwise::codegen
