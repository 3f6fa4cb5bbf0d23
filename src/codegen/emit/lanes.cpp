#include "codegen/emit/lanes.h"

#include <llvm/IR/IntrinsicInst.h>

namespace chunkwise::codegen {
namespace {

constexpr int kMaxDepth = 100;

llvm::VectorType* lanes_of(llvm::Type* type) {
  return llvm::FixedVectorType::get(type, kFilterLanes);
}

}  // namespace

Lanes::Lanes(Flow& f, Wire first_row, const std::set<llvm::BasicBlock*>& in_loop, Incoming incoming)
    : f_(f),
      first_row_(first_row),
      in_loop_(in_loop),
      incoming_(std::move(incoming)),
      all_(f.CreateVectorSplat(kFilterLanes, f.getTrue())),
      none_(f.CreateVectorSplat(kFilterLanes, f.getFalse())) {}

Truth Lanes::truth(Wire condition) {
  const Wire lanes = widen(condition);
  if (lanes == nullptr) return {all_, all_, false};
  // In a row that never gets here the condition may be poison.
  const Wire frozen = llvm::isa<llvm::Constant>(lanes) ? lanes : f_.CreateFreeze(lanes);
  return {frozen, f_.CreateNot(frozen), true};
}

Wire Lanes::widen(Wire value) {
  if (const auto known = widened_.find(value); known != widened_.end()) return known->second;
  if (value->getType()->isPointerTy() || depth_ >= kMaxDepth) return nullptr;
  auto* instruction = llvm::dyn_cast<llvm::Instruction>(value);
  if (instruction == nullptr || !in_loop_.contains(instruction->getParent())) {
    return widened_[value] =
               value->getType()->isStructTy() ? nullptr : f_.CreateVectorSplat(kFilterLanes, value);
  }
  ++depth_;
  const Wire lanes = widen_instruction(*instruction);
  --depth_;
  return widened_[value] = lanes;
}

Wire Lanes::widen_load(llvm::LoadInst& load) {
  llvm::Type* type = load.getType();
  const RowReads& reads = f_.reads;
  if (const auto column = reads.columns.find(&load); column != reads.columns.end()) {
    return f_.CreateAlignedLoad(lanes_of(type), f_.CreateGEP(type, column->second, first_row_),
                                llvm::Align(1));
  }
  if (const auto gather = reads.gathers.find(&load); gather != reads.gathers.end()) {
    const Wire array =
        llvm::cast<llvm::GetElementPtrInst>(load.getPointerOperand())->getPointerOperand();
    return f_.CreateMaskedGather(lanes_of(type), f_.CreateGEP(type, array, widen(gather->second)),
                                 load.getAlign());
  }
  if (const auto threshold = reads.thresholds.find(&load); threshold != reads.thresholds.end()) {
    return f_.CreateVectorSplat(
        kFilterLanes, f_.hoist([&] { return f_.load_word(f_.frame(), threshold->second); }));
  }
  return nullptr;
}

Wire Lanes::widen_phi(llvm::PHINode& phi) {
  std::vector<std::pair<Reach, Wire>> choices;
  for (size_t i = 0; i < phi.getNumIncomingValues(); ++i) {
    const Reach edge = incoming_(&phi, i);
    if (edge.rows == nullptr) continue;
    const Wire lanes = widen(phi.getIncomingValue(i));
    if (lanes == nullptr) return nullptr;
    choices.emplace_back(edge, lanes);
  }
  if (choices.empty()) return nullptr;
  Wire merged = choices[0].second;
  for (const auto& [edge, lanes] : std::span(choices).subspan(1)) {
    if (!edge.exact) return nullptr;
    merged = f_.CreateSelect(edge.rows, lanes, merged);
  }
  return merged;
}

Wire Lanes::widen_call(llvm::CallInst& call, llvm::ArrayRef<Wire> operands) {
  switch (const llvm::Intrinsic::ID id = call.getIntrinsicID()) {
    case llvm::Intrinsic::fabs:
    case llvm::Intrinsic::sqrt:
      return f_.CreateUnaryIntrinsic(id, operands[0]);
    case llvm::Intrinsic::abs:
      return f_.CreateBinaryIntrinsic(id, operands[0], f_.getFalse());
    case llvm::Intrinsic::sadd_with_overflow:
    case llvm::Intrinsic::ssub_with_overflow:
    case llvm::Intrinsic::smul_with_overflow:
      return f_.CreateBinaryIntrinsic(id, operands[0], operands[1]);
    default:
      return nullptr;
  }
}

Wire Lanes::widen_instruction(llvm::Instruction& instruction) {
  if (auto* load = llvm::dyn_cast<llvm::LoadInst>(&instruction)) return widen_load(*load);
  if (auto* phi = llvm::dyn_cast<llvm::PHINode>(&instruction)) return widen_phi(*phi);
  auto* call = llvm::dyn_cast<llvm::CallInst>(&instruction);
  llvm::SmallVector<Wire> operands;
  for (const Wire operand : call != nullptr ? call->args() : instruction.operands()) {
    operands.push_back(widen(operand));
    if (operands.back() == nullptr) return nullptr;
  }
  if (call != nullptr) return widen_call(*call, operands);
  if (const auto* compare = llvm::dyn_cast<llvm::CmpInst>(&instruction)) {
    return f_.CreateCmp(compare->getPredicate(), operands[0], operands[1]);
  }
  if (const auto* cast = llvm::dyn_cast<llvm::CastInst>(&instruction)) {
    return f_.CreateCast(cast->getOpcode(), operands[0], lanes_of(cast->getType()));
  }
  if (const auto* extract = llvm::dyn_cast<llvm::ExtractValueInst>(&instruction)) {
    return f_.CreateExtractValue(operands[0], extract->getIndices());
  }
  if (llvm::isa<llvm::SelectInst>(instruction))
    return f_.CreateSelect(operands[0], operands[1], operands[2]);
  if (instruction.isIntDivRem()) {
    // Any other divisor could trap in a row that never gets here.
    const auto* divisor = llvm::dyn_cast<llvm::ConstantInt>(instruction.getOperand(1));
    if (divisor == nullptr || divisor->getSExtValue() <= 0) return nullptr;
  }
  if (!instruction.isBinaryOp() && !instruction.isUnaryOp()) return nullptr;
  return f_.CreateNAryOp(instruction.getOpcode(), operands);
}

}  // namespace chunkwise::codegen
