#include "codegen/emit/paths.h"

#include <llvm/ADT/PostOrderIterator.h>
#include <llvm/IR/CFG.h>

#include <algorithm>

#include "codegen/emit/lanes.h"

namespace chunkwise::codegen {

using llvm::BasicBlock;

Paths::Paths(Flow& f, const RowLoop& loop)
    : f_(f), head_(loop.head), start_(loop.start), in_loop_({loop.head}) {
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
  Reach reach{&block == start_ ? lanes.all() : lanes.none()};
  for (BasicBlock* from : predecessors(&block)) {
    const Reach edge = edges_[{from, &block}];
    if (edge.rows != nullptr) reach = {f_.either(reach.rows, edge.rows), reach.exact && edge.exact};
  }
  return blocks_[&block] = reach;
}

Wire Paths::leave(Lanes& lanes, BasicBlock& block, llvm::function_ref<bool(BasicBlock*)> followed) {
  const Reach reach = of(&block);
  auto* branch = llvm::dyn_cast<llvm::BranchInst>(block.getTerminator());
  if (reach.rows == lanes.none() || branch == nullptr) return reach.rows;
  Wire taken = branch->isConditional() ? lanes.widen(branch->getCondition()) : lanes.all();
  // In a row that never gets here the condition may be poison.
  if (taken != nullptr && !llvm::isa<llvm::Constant>(taken)) taken = f_.CreateFreeze(taken);
  Wire leaving = lanes.none();
  for (unsigned i = 0; i < branch->getNumSuccessors(); ++i) {
    const Wire rows =
        taken == nullptr ? reach.rows : f_.both(reach.rows, i == 0 ? taken : f_.CreateNot(taken));
    if (!followed(branch->getSuccessor(i))) {
      leaving = f_.either(leaving, rows);
    } else if (rows != lanes.none()) {
      edges_[{&block, branch->getSuccessor(i)}] = {rows, reach.exact && taken != nullptr};
    }
  }
  return leaving;
}

}  // namespace chunkwise::codegen
