#include "codegen/emit/rough_paths.h"

#include <llvm/IR/Dominators.h>
#include <llvm/IR/PatternMatch.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/SSAUpdater.h>

#include "base/probe.h"
#include "codegen/emit/bounds.h"
#include "codegen/emit/paths.h"
#include "machine/helpers.h"

namespace chunkwise::codegen {
namespace {

using llvm::BasicBlock;
using llvm::Instruction;
using Predicate = llvm::CmpInst::Predicate;

constexpr size_t kLeastCalls = 3;  // Fewer cost little more than their bounds.
constexpr size_t kMostBlocks = 600;
constexpr size_t kMostTries = 4;

bool calls_libm(const Instruction& instruction) {
  const auto* const call = llvm::dyn_cast<llvm::CallInst>(&instruction);
  return call != nullptr &&
         call->getCalledFunction()->getName().starts_with(std::string(kHelperPrefix) + "math.");
}

class RoughPath final : private Bounder {
 public:
  // `exact` begins with a call of libm. `order` has it, and each block that it leads to.
  RoughPath(Flow& f, BasicBlock* exact, const Paths& paths)
      : Bounder(f, f.getDoubleTy(), /*takes_loose=*/true),
        exact_(exact),
        paths_(paths),
        dominators_(f.function()) {}

  // Returns the calls that it has looked at.
  std::vector<Instruction*> emit() {
    BasicBlock* const before = exact_->getSinglePredecessor();
    f_.SetInsertPoint(new_block());
    copy_block(*exact_);
    for (BasicBlock* block : paths_.order()) {
      if (edges_.contains(block)) copy_after_phis(*block);
    }
    if (spares_calls_) {
      CW_PROBE("codegen.rough_path");
      before->getTerminator()->setSuccessor(0, blocks_[0]);
      join_body();
    } else {
      llvm::DeleteDeadBlocks(blocks_);
    }
    return std::move(calls_);
  }

 private:
  // The copy of an edge of the body.
  struct Edge {
    BasicBlock* original;
    BasicBlock* copy;  // Each has a block of its own, which is not yet ended.
  };

  BasicBlock* new_block() { return blocks_.emplace_back(f_.new_block()); }
  bool is_rough(Wire value) const { return rough_.contains(value); }

  Bounds bounds(Wire value) override {
    if (const auto found = rough_.find(value); found != rough_.end()) return found->second;
    const auto copy = copies_.find(value);
    return copy != copies_.end() ? Bounds{copy->second, copy->second} : Bounds{value, value};
  }

  Bounds finite_bounds(Instruction& user, unsigned operand) override {
    const Wire value = user.getOperand(operand);
    if (is_rough(value) && !known_finite_.contains(value))
      doubt_unless(user, are_finite(bounds(value)));
    return bounds(value);
  }

  void doubt_unless(Instruction& /*where*/, Wire holds) override {
    BasicBlock* const next = new_block();
    f_.branch(holds, next, exact_, Odds::kLikely);
    f_.SetInsertPoint(next);
  }

  // Marks each block at whose start it is still to be used.
  void add_rough(Instruction& value, Bounds found) {
    rough_[&value] = found;
    std::vector<BasicBlock*> pending;
    for (const llvm::Use& use : value.uses()) {
      auto* const user = llvm::cast<Instruction>(use.getUser());
      auto* const phi = llvm::dyn_cast<llvm::PHINode>(user);
      pending.push_back(phi != nullptr ? phi->getIncomingBlock(use) : user->getParent());
    }
    std::set<BasicBlock*> seen = {value.getParent()};
    while (!pending.empty()) {
      BasicBlock* const block = pending.back();
      pending.pop_back();
      if (!seen.insert(block).second) continue;
      needs_rough_.insert(block);
      llvm::append_range(pending, predecessors(block));
    }
  }

  Wire compare(llvm::FCmpInst& test) {
    using namespace llvm::PatternMatch;  // NOLINT(google-build-using-namespace)
    if (Wire value = nullptr;
        test.getPredicate() == Predicate::FCMP_OLT && test.getOperand(1) == f_.number(INFINITY) &&
        match(test.getOperand(0), m_FAbs(m_Value(value))) && known_finite_.contains(value)) {
      return f_.getTrue();
    }
    const Bounds a = finite_bounds(test, 0);
    const Bounds b = finite_bounds(test, 1);
    // A predicate's bits say which outcomes satisfy it. Equality goes with a side that is like it.
    const auto accepts = [&](Predicate outcome) { return (test.getPredicate() & outcome) != 0; };
    const auto with_equal = [&](Predicate side) {
      return accepts(side) == accepts(Predicate::FCMP_OEQ)
                 ? static_cast<Predicate>(side | Predicate::FCMP_OEQ)
                 : side;
    };
    const Wire less = f_.CreateFCmp(with_equal(Predicate::FCMP_OLT), a.high, b.low);
    const Wire greater = f_.CreateFCmp(with_equal(Predicate::FCMP_OGT), a.low, b.high);
    doubt_unless(test, f_.either(less, greater));
    if (accepts(Predicate::FCMP_OLT) == accepts(Predicate::FCMP_OGT))
      return f_.getInt1(accepts(Predicate::FCMP_OLT));
    return accepts(Predicate::FCMP_OLT) ? less : greater;
  }

  // The word of a value that may be an int or a float is rough too: it has the bits of each end.
  Bounds bound(Instruction& step) {
    if (llvm::isa<llvm::SelectInst>(step)) {
      const Wire choice = bounds(step.getOperand(0)).low;
      const Bounds then = bounds(step.getOperand(1));
      const Bounds otherwise = bounds(step.getOperand(2));
      return {f_.CreateSelect(choice, then.low, otherwise.low),
              f_.CreateSelect(choice, then.high, otherwise.high)};
    }
    if (llvm::isa<llvm::BitCastInst>(step)) {
      const Bounds x = bounds(step.getOperand(0));
      return {f_.CreateBitCast(x.low, step.getType()), f_.CreateBitCast(x.high, step.getType())};
    }
    if (llvm::isa<llvm::SIToFPInst>(step)) {
      const Bounds x = bounds(step.getOperand(0));
      const Wire known = f_.CreateSelect(f_.CreateICmpEQ(x.low, x.high),
                                         f_.CreateSIToFP(x.low, step.getType()), splat(NAN));
      return {known, known};
    }
    return step.getType()->isDoubleTy() ? bound_instruction(step) : Bounds();
  }

  // False if the rough path cannot go on.
  bool copy(Instruction& step) {
    if (step.mayHaveSideEffects()) return false;
    if (calls_libm(step)) {
      calls_.push_back(&step);
    } else if (llvm::none_of(step.operands(), [&](Wire operand) { return is_rough(operand); })) {
      Instruction* const twin = step.clone();
      for (llvm::Use& operand : twin->operands())
        operand.set(bounds(operand).low);
      add_exact(step, f_.Insert(twin));
      return true;
    }
    if (auto* test = llvm::dyn_cast<llvm::FCmpInst>(&step)) {
      add_exact(step, compare(*test));
      return true;
    }
    const Bounds found = bound(step);
    if (found.low == nullptr || found.high == nullptr) return false;
    add_rough(step, found);
    return true;
  }

  void add_exact(Instruction& original, Wire copy) {
    copies_[&original] = copy;
    definitions_.push_back({&original, f_.GetInsertBlock()});
  }

  void copy_after_phis(BasicBlock& block) {
    BasicBlock* const meeting = new_block();
    const std::vector<Edge>& edges = edges_[&block];
    for (const Edge& edge : edges)
      llvm::BranchInst::Create(meeting, edge.copy);
    f_.SetInsertPoint(meeting);
    for (llvm::PHINode& phi : block.phis()) {
      const auto brought = [&](const Edge& edge) {
        return phi.getIncomingValueForBlock(edge.original);
      };
      const auto merge = [&](Wire Bounds::* end) {
        llvm::PHINode* const merged = f_.CreatePHI(phi.getType(), edges.size());
        for (const Edge& edge : edges)
          merged->addIncoming(bounds(brought(edge)).*end, edge.copy);
        return merged;
      };
      if (llvm::none_of(edges, [&](const Edge& edge) { return is_rough(brought(edge)); })) {
        add_exact(phi, merge(&Bounds::low));
        continue;
      }
      add_rough(phi, {merge(&Bounds::low), merge(&Bounds::high)});
      if (llvm::all_of(edges,
                       [&](const Edge& edge) { return known_finite_.contains(brought(edge)); }))
        known_finite_.insert(&phi);
    }
    copy_block(block);
  }

  void copy_block(BasicBlock& block) {
    auto* const branch = llvm::dyn_cast<llvm::BranchInst>(block.getTerminator());
    const auto steps =
        llvm::make_range(block.getFirstNonPHIIt(), block.getTerminator()->getIterator());
    if (branch == nullptr || !llvm::all_of(steps, [&](Instruction& step) { return copy(step); })) {
      f_.CreateBr(exact_);
      return;
    }
    const Wire condition =
        branch->isConditional() ? bounds(branch->getCondition()).low : f_.getTrue();
    if (llvm::isa<llvm::ConstantInt>(condition)) {
      f_.CreateBr(follow(block, branch->getSuccessor(condition == f_.getTrue() ? 0 : 1)));
      return;
    }
    BasicBlock* const then = follow(block, branch->getSuccessor(0));
    f_.CreateCondBr(condition, then, follow(block, branch->getSuccessor(1)),
                    branch->getMetadata(llvm::LLVMContext::MD_prof));
  }

  // Where the copy of that edge leads.
  BasicBlock* follow(BasicBlock& from, BasicBlock* to) {
    if (succ_empty(to)) return exact_;
    const auto brings_rough = [&](llvm::PHINode& phi) {
      return is_rough(phi.getIncomingValueForBlock(&from));
    };
    if (!needs_rough_.contains(to) && llvm::none_of(to->phis(), brings_rough)) {
      spares_calls_ |= calls_.size() >= kLeastCalls;
      return exits_.emplace_back(to, Edge{&from, new_block()}).second.copy;
    }
    if (!dominators_.properlyDominates(exact_, to) || paths_.starts_inner_loop(to)) return exact_;
    return edges_[to].emplace_back(&from, new_block()).copy;
  }

  void join_body() {
    for (const auto& [to, edge] : exits_) {
      llvm::BranchInst::Create(to, edge.copy);
      for (llvm::PHINode& phi : to->phis())
        phi.addIncoming(bounds(phi.getIncomingValueForBlock(edge.original)).low, edge.copy);
    }
    for (const auto& [original, copy_block] : definitions_) {
      llvm::SSAUpdater updater;
      updater.Initialize(original->getType(), "");
      updater.AddAvailableValue(original->getParent(), original);
      updater.AddAvailableValue(copy_block, copies_[original]);
      for (llvm::Use& use : llvm::make_early_inc_range(original->uses()))
        updater.RewriteUseAfterInsertions(use);
    }
  }

  BasicBlock* const exact_;
  const Paths& paths_;
  const llvm::DominatorTree dominators_;
  std::vector<BasicBlock*> blocks_;
  std::map<Wire, Bounds> rough_;
  std::map<Wire, Wire> copies_;                                    // Of the values that are exact.
  std::vector<std::pair<Instruction*, BasicBlock*>> definitions_;  // Those, and where each copy is.
  std::set<BasicBlock*> needs_rough_;
  std::map<BasicBlock*, std::vector<Edge>> edges_;  // By the block that is still to be copied.
  std::vector<std::pair<BasicBlock*, Edge>> exits_;
  std::vector<Instruction*> calls_;
  bool spares_calls_ = false;
};

std::vector<Instruction*> find_in(const Paths& paths, bool (*is_wanted)(const Instruction&)) {
  std::vector<Instruction*> found;
  for (BasicBlock* block : paths.order()) {
    for (Instruction& step : *block) {
      if (is_wanted(step)) found.push_back(&step);
    }
  }
  return found;
}

}  // namespace

void emit_rough_paths(Flow& f, const RowLoop& loop) {
  const Paths paths(f, loop);
  std::vector<Instruction*> calls = find_in(paths, calls_libm);
  if (calls.size() < kLeastCalls || paths.order().size() > kMostBlocks) return;
  // So that a path can join the body as soon as it has compared.
  const auto compares = [](const Instruction& step) { return llvm::isa<llvm::FCmpInst>(step); };
  for (Instruction* test : find_in(paths, compares))
    test->getParent()->splitBasicBlock(test->getNextNode());
  for (size_t tries = 0; tries < kMostTries && calls.size() >= kLeastCalls; ++tries) {
    BasicBlock* const exact = calls[0]->getParent()->splitBasicBlock(calls[0]);
    const Paths current(f, loop);
    for (Instruction* call : RoughPath(f, exact, current).emit())
      std::erase(calls, call);
  }
}

}  // namespace chunkwise::codegen
