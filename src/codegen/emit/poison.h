// Keeps poison constants out of the emitted code.
//
// LLVM folds a step such as `fptosi 1e20` to poison, and then all that is computed from it. The
// body never gets past the guard before such a step, but the vector loops do, and they trust a
// constant. Left as an instruction, it is frozen like any other that may be poison.
#pragma once

#include <llvm/IR/ConstantFolder.h>
#include <llvm/IR/Module.h>

namespace chunkwise::codegen {

// Whether a step has an operand that is poison or undefined, other than the blank that a vector or
// a struct is built from.
bool holds_poison(const llvm::Module& module);

// Folds as LLVM does, unless the result would be such an operand.
class PoisonlessFolder final : public llvm::IRBuilderFolder {
  using Value = llvm::Value;
  using Opcode = llvm::Instruction::BinaryOps;

 public:
  Value* FoldBinOp(Opcode opcode, Value* left, Value* right) const override {
    return defined(plain_.FoldBinOp(opcode, left, right));
  }
  Value* FoldExactBinOp(Opcode opcode, Value* left, Value* right, bool is_exact) const override {
    return defined(plain_.FoldExactBinOp(opcode, left, right, is_exact));
  }
  Value* FoldNoWrapBinOp(Opcode opcode, Value* left, Value* right, bool nuw,
                         bool nsw) const override {
    return defined(plain_.FoldNoWrapBinOp(opcode, left, right, nuw, nsw));
  }
  Value* FoldBinOpFMF(Opcode opcode, Value* left, Value* right,
                      llvm::FastMathFlags flags) const override {
    return defined(plain_.FoldBinOpFMF(opcode, left, right, flags));
  }
  Value* FoldCast(llvm::Instruction::CastOps opcode, Value* value,
                  llvm::Type* type) const override {
    return defined(plain_.FoldCast(opcode, value, type));
  }
  Value* FoldExtractElement(Value* vector, Value* index) const override {
    return defined(plain_.FoldExtractElement(vector, index));
  }
  Value* FoldBinaryIntrinsic(llvm::Intrinsic::ID id, Value* left, Value* right, llvm::Type* type,
                             llvm::Instruction* flags) const override {
    return defined(plain_.FoldBinaryIntrinsic(id, left, right, type, flags));
  }

  // These make no poison of their own.
  Value* FoldUnOpFMF(llvm::Instruction::UnaryOps opcode, Value* value,
                     llvm::FastMathFlags flags) const override {
    return plain_.FoldUnOpFMF(opcode, value, flags);
  }
  Value* FoldCmp(llvm::CmpInst::Predicate predicate, Value* left, Value* right) const override {
    return plain_.FoldCmp(predicate, left, right);
  }
  Value* FoldGEP(llvm::Type* type, Value* base, llvm::ArrayRef<Value*> indexes,
                 llvm::GEPNoWrapFlags flags) const override {
    return plain_.FoldGEP(type, base, indexes, flags);
  }
  Value* FoldSelect(Value* condition, Value* then, Value* otherwise) const override {
    return plain_.FoldSelect(condition, then, otherwise);
  }
  Value* FoldExtractValue(Value* whole, llvm::ArrayRef<unsigned> path) const override {
    return plain_.FoldExtractValue(whole, path);
  }
  Value* FoldInsertValue(Value* whole, Value* part, llvm::ArrayRef<unsigned> path) const override {
    return plain_.FoldInsertValue(whole, part, path);
  }
  Value* FoldInsertElement(Value* vector, Value* element, Value* index) const override {
    return plain_.FoldInsertElement(vector, element, index);
  }
  Value* FoldShuffleVector(Value* first, Value* second, llvm::ArrayRef<int> mask) const override {
    return plain_.FoldShuffleVector(first, second, mask);
  }
  Value* CreatePointerCast(llvm::Constant* value, llvm::Type* type) const override {
    return plain_.CreatePointerCast(value, type);
  }
  Value* CreatePointerBitCastOrAddrSpaceCast(llvm::Constant* value,
                                             llvm::Type* type) const override {
    return plain_.CreatePointerBitCastOrAddrSpaceCast(value, type);
  }

 private:
  // Null in place of poison.
  static Value* defined(Value* folded);

  llvm::ConstantFolder plain_;
};

}  // namespace chunkwise::codegen
