#include "codegen/emit/paths.h"

#include <llvm/ADT/PostOrderIterator.h>
#include <llvm/IR/CFG.h>

#include <algorithm>

#include "codegen/emit/lanes.h"

namespace chunkwise::codegen {

using llvm::BasicBlock;

Paths::Paths(Flow& f, const RowLoop& loop)
    : f_(f), failing_(f.getFalse()), head_(loop.head), start_(loop.start), in_loop_({loop.head}) {
  std::set<BasicBlock*> later = {loop.head};
  for (BasicBlock* block : llvm::post_order_ext(loop.start, in_loop_)) {
    order_.push_back(block);
    for (BasicBlock* next : successors(block)) {
      if (!later.contains(next)) inner_heads_.insert(next);
    }
    later.insert(block);
  }
  std::ranges::reverse(order_);
}

Reach Paths::enter(Lanes& lanes, BasicBlock& block) {
  std::vector<Reach> arriving;
  for (BasicBlock* from : predecessors(&block)) {
    Reach edge = edges_[{from, &block}];
    // Two sides of one branch make up what came to it.
    while (edge.fork != nullptr &&
           std::erase_if(arriving, [&](Reach other) { return other.fork == edge.fork; }) > 0) {
      edge = of(edge.fork);
    }
    if (edge.rows != nullptr) arriving.push_back(edge);
  }
  if (arriving.size() == 1) return blocks_[&block] = arriving[0];
  Reach reach{&block == start_ ? lanes.all() : lanes.none()};
  for (const Reach edge : arriving)
    reach = {f_.either(reach.rows, edge.rows), reach.exact && edge.exact};
  return blocks_[&block] = reach;
}

Wire Paths::leave(Lanes& lanes, BasicBlock& block, llvm::function_ref<bool(BasicBlock*)> followed) {
  const Reach reach = of(&block);
  auto* branch = llvm::dyn_cast<llvm::BranchInst>(block.getTerminator());
  if (reach.rows == lanes.none() || branch == nullptr ||
      llvm::none_of(successors(&block), followed)) {
    return reach.rows;
  }
  const bool guards = branch->isConditional() && branch->hasMetadata(llvm::LLVMContext::MD_prof) &&
                      succ_empty(branch->getSuccessor(1));
  // One who follows a guard's failure asks what rows leave behind, and no row comes after that one.
  if (branch->isUnconditional() || (guards && followed(branch->getSuccessor(1)))) {
    edges_[{&block, branch->getSuccessor(0)}] = reach;
    return lanes.none();
  }
  if (llvm::all_of(successors(&block), followed)) {
    Wire taken = lanes.widen_at_any_cost(branch->getCondition());
    // In a row that never gets here the condition may be poison.
    if (taken != nullptr && !llvm::isa<llvm::Constant>(taken)) taken = f_.CreateFreeze(taken);
    for (const unsigned side : {0, 1}) {
      const Wire rows = taken == nullptr
                            ? reach.rows
                            : f_.both(reach.rows, side == 0 ? taken : f_.CreateNot(taken));
      if (rows == lanes.none()) continue;
      edges_[{&block, branch->getSuccessor(side)}] = {rows, reach.exact && taken != nullptr,
                                                      &block};
    }
    return lanes.none();
  }
  const unsigned way_out = followed(branch->getSuccessor(0)) ? 1 : 0;
  const bool passes_guard = guards && way_out == 1;
  const Wire condition =
      passes_guard ? Code::usual_part(branch->getCondition()) : branch->getCondition();
  if (const Wire holds = passes_guard ? lanes.invariant(condition) : nullptr) {
    failing_ = lanes.before_loop([&] { return f_.either(failing_, f_.CreateNot(holds)); });
    edges_[{&block, branch->getSuccessor(0)}] = reach;
    return lanes.none();
  }
  const Wire stays = lanes.surely(condition, way_out == 1);
  if (stays == lanes.none()) return reach.rows;
  edges_[{&block, branch->getSuccessor(1 - way_out)}] = reach;
  return f_.both(reach.rows, f_.CreateNot(stays));
}

}  // namespace chunkwise::codegen
