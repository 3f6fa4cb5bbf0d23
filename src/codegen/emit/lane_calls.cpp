// Pure helpers, such as libm's, in the tally loop: one call for each row that gets to them. That is
// no quicker than the body's call, but all around it stays free of branches.
#include <llvm/IR/Module.h>

#include "codegen/emit/lanes.h"
#include "machine/helpers.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kLaneBytes = sizeof(int64_t);

// It takes the rows as bits, and an array for each argument. The results replace the first.
llvm::Function* loop_over_lanes(llvm::Function& helper) {
  llvm::Module& module = *helper.getParent();
  const std::string name = "each." + helper.getName().str();
  if (llvm::Function* known = module.getFunction(name)) return known;
  llvm::IRBuilder<> out(module.getContext());
  auto* const type =
      llvm::FunctionType::get(out.getVoidTy(), {out.getInt64Ty(), out.getPtrTy()}, false);
  auto* const loop = llvm::Function::Create(type, llvm::Function::InternalLinkage, name, module);
  loop->setDoesNotThrow();
  const auto new_block = [&] { return llvm::BasicBlock::Create(module.getContext(), "", loop); };
  llvm::BasicBlock* const start = new_block();
  llvm::BasicBlock* const turn = new_block();
  llvm::BasicBlock* const done = new_block();
  out.SetInsertPoint(start);
  out.CreateCondBr(out.CreateIsNull(loop->getArg(0)), done, turn);
  out.SetInsertPoint(turn);
  llvm::PHINode* const rows = out.CreatePHI(out.getInt64Ty(), 2);
  const Wire lane = out.CreateBinaryIntrinsic(llvm::Intrinsic::cttz, rows, out.getTrue());
  const Wire first = out.CreateGEP(out.getInt64Ty(), loop->getArg(1), lane);
  llvm::SmallVector<Wire> arguments;
  for (const llvm::Argument& argument : helper.args()) {
    const Wire place =
        out.CreateConstGEP1_64(out.getInt64Ty(), first, size_t{kFilterLanes} * argument.getArgNo());
    arguments.push_back(out.CreateLoad(argument.getType(), place));
  }
  out.CreateStore(out.CreateCall(&helper, arguments), first);
  const Wire rest = out.CreateAnd(rows, out.CreateSub(rows, out.getInt64(1)));
  rows->addIncoming(loop->getArg(0), start);
  rows->addIncoming(rest, turn);
  out.CreateCondBr(out.CreateIsNull(rest), done, turn);
  out.SetInsertPoint(done);
  out.CreateRetVoid();
  return loop;
}

}  // namespace

void Lanes::find_needed_calls() {
  std::vector<Wire> pending;
  for (const TallySite& site : f_.tally_sites) {
    llvm::append_range(pending, site.key_words);
    if (site.addend != nullptr) pending.push_back(site.addend);
  }
  while (!pending.empty()) {
    auto* const instruction = llvm::dyn_cast<llvm::Instruction>(pending.back());
    pending.pop_back();
    if (instruction != nullptr && !paths_.is_head(instruction->getParent()) &&
        needed_.insert(instruction).second) {
      llvm::append_range(pending, instruction->operand_values());
    }
  }
}

Wire Lanes::widen_at_any_cost(Wire value) {
  if (const Wire lanes = widen(value); lanes != nullptr || !sources_.calls) return lanes;
  std::erase_if(widened_, [](const auto& entry) { return entry.second == nullptr; });
  may_call_ = true;
  const Wire lanes = widen(value);
  may_call_ = false;
  return lanes;
}

// Only helpers of floats are known to take any words, as those of a row in doubt may be.
Wire Lanes::call_in_each_lane(llvm::CallInst& call, llvm::ArrayRef<Wire> operands) {
  llvm::Function& helper = *call.getCalledFunction();
  if (!(may_call_ || needed_.contains(&call)) || !helper.getName().starts_with(kHelperPrefix) ||
      !helper.doesNotAccessMemory() || !call.getType()->isDoubleTy() ||
      !call.getArgOperand(0)->getType()->isDoubleTy()) {
    return nullptr;
  }
  const Wire arrays = f_.scratch(operands.size() * kFilterLanes);
  for (size_t i = 0; i < operands.size(); ++i) {
    f_.CreateAlignedStore(f_.CreateFreeze(operands[i]),
                          f_.at(arrays, i * kFilterLanes * kLaneBytes), llvm::Align(kLaneBytes));
  }
  const Wire rows = f_.CreateBitCast(paths_.of(call.getParent()).rows, f_.getInt8Ty());
  f_.CreateCall(loop_over_lanes(helper), {f_.CreateZExt(rows, f_.getInt64Ty()), arrays});
  return f_.CreateAlignedLoad(lanes_of(call.getType()), arrays, llvm::Align(kLaneBytes));
}

}  // namespace chunkwise::codegen
