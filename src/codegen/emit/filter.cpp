#include "codegen/emit/filter.h"

#include <llvm/ADT/PostOrderIterator.h>
#include <llvm/IR/CFG.h>

#include <algorithm>

#include "codegen/emit/emitters.h"
#include "codegen/emit/lanes.h"

namespace chunkwise::codegen {
namespace {

using llvm::BasicBlock;

// More than this would cost more time to compile than it is likely to save.
constexpr size_t kMaxBlocks = 120;

class FilterEmitter {
 public:
  FilterEmitter(Flow& f, const RowLoop& loop) : f_(f), loop_(loop) { find_quiet_blocks(); }

  bool could_drop() const { return quiet_.contains(loop_.start); }

  // A mask of the rows from `row` on that may have an effect.
  Wire emit(Wire row) {
    Lanes lanes(f_, row, paths_);
    Wire passes = lanes.none();
    for (BasicBlock* block : order_) {
      if (!quiet_.contains(block)) continue;
      Reach& reach = paths_.blocks[block] = {block == loop_.start ? lanes.all() : lanes.none()};
      for (BasicBlock* from : predecessors(block)) {
        const Reach edge = paths_.edges[{from, block}];
        if (edge.rows != nullptr)
          reach = {f_.either(reach.rows, edge.rows), reach.exact && edge.exact};
      }
      if (block != loop_.latch) passes = f_.either(passes, follow(lanes, *block));
    }
    const Wire changes = carry_may_change(lanes);
    if (changes == lanes.all()) return changes;
    return f_.either(f_.either(passes, lanes.in_doubt()),
                     f_.both(paths_.blocks[loop_.latch].rows, changes));
  }

 private:
  // Sends a block's rows along its edges, and returns those that go on to an effect.
  Wire follow(Lanes& lanes, BasicBlock& block) {
    const Reach reach = paths_.blocks[&block];
    auto* branch = llvm::cast<llvm::BranchInst>(block.getTerminator());
    if (reach.rows == lanes.none()) return reach.rows;
    Wire taken = branch->isConditional() ? lanes.widen(branch->getCondition()) : lanes.all();
    // In a row that never gets here the condition may be poison.
    if (taken != nullptr && !llvm::isa<llvm::Constant>(taken)) taken = f_.CreateFreeze(taken);
    Wire leaving = lanes.none();
    for (unsigned i = 0; i < branch->getNumSuccessors(); ++i) {
      const Wire rows =
          taken == nullptr ? reach.rows : f_.both(reach.rows, i == 0 ? taken : f_.CreateNot(taken));
      if (!quiet_.contains(branch->getSuccessor(i))) {
        leaving = f_.either(leaving, rows);
      } else if (rows != lanes.none()) {
        paths_.edges[{&block, branch->getSuccessor(i)}] = {rows, reach.exact && taken != nullptr};
      }
    }
    return leaving;
  }

  // A block is quiet if it has no effect, and the latch can be reached through such blocks alone.
  void find_quiet_blocks() {
    llvm::SmallPtrSet<BasicBlock*, 32> seen = {loop_.head};
    for (BasicBlock* block : llvm::post_order_ext(loop_.start, seen))
      order_.push_back(block);
    std::set<BasicBlock*> later;
    std::set<BasicBlock*> inner_heads;
    for (BasicBlock* block : order_) {
      later.insert(block);
      for (BasicBlock* next : successors(block)) {
        if (!later.contains(next) || next == block) inner_heads.insert(next);
      }
    }
    for (BasicBlock* block : order_) {
      const bool leads_on =
          block == loop_.latch ||
          llvm::any_of(successors(block), [&](BasicBlock* next) { return quiet_.contains(next); });
      const bool acts =
          llvm::any_of(*block, [](const llvm::Instruction& i) { return i.mayHaveSideEffects(); });
      if (leads_on && !acts && !inner_heads.contains(block)) quiet_.insert(block);
    }
    std::ranges::reverse(order_);
    paths_.in_loop.insert(seen.begin(), seen.end());
    if (quiet_.size() > kMaxBlocks) quiet_.clear();
  }

  Wire carry_may_change(Lanes& lanes) {
    Wire changes = lanes.none();
    for (llvm::PHINode& before : loop_.head->phis()) {
      const Wire after = before.getIncomingValueForBlock(loop_.latch);
      differences_.clear();
      if (after != loop_.next_position)
        changes = f_.either(changes, may_differ(lanes, after, &before));
    }
    return changes;
  }

  Wire may_differ(Lanes& lanes, Wire after, Wire before) {
    if (after == before) return lanes.none();
    auto* phi = llvm::dyn_cast<llvm::PHINode>(after);
    if (phi == nullptr || !quiet_.contains(phi->getParent())) return lanes.all();
    if (const auto known = differences_.find(phi); known != differences_.end())
      return known->second;
    Wire rows = lanes.none();
    bool always = true;
    for (unsigned i = 0; i < phi->getNumIncomingValues(); ++i) {
      const Reach edge = paths_.into(*phi, i);
      if (edge.rows == nullptr) continue;
      const Wire differs = may_differ(lanes, phi->getIncomingValue(i), before);
      always &= differs == lanes.all();
      rows = f_.either(rows, f_.both(edge.rows, differs));
    }
    return differences_[phi] = always ? lanes.all() : rows;
  }

  Flow& f_;
  const RowLoop& loop_;
  std::vector<BasicBlock*> order_;  // Every block before those that it leads to.
  std::set<BasicBlock*> quiet_;
  Paths paths_;
  std::map<Wire, Wire> differences_;
};

}  // namespace

bool emit_filter(Flow& f, const RowLoop& loop) {
  FilterEmitter filter(f, loop);
  if (!filter.could_drop()) return false;
  BasicBlock* rest = f.prologue()->getSingleSuccessor();
  BasicBlock* test = f.new_block();
  BasicBlock* scan = f.new_block();
  BasicBlock* done = f.new_block();

  f.SetInsertPoint(test);
  const Wire groups = f.load_word(f.frame(), offsetof(Frame, filter_groups));
  const Wire base = f.load_word(f.frame(), offsetof(Frame, base));
  f.branch(f.CreateIsNull(groups), rest, scan);

  f.SetInsertPoint(scan);
  llvm::PHINode* group = f.CreatePHI(f.getInt64Ty(), 2);
  const Wire row = f.CreateAdd(base, f.CreateMul(group, f.word(kFilterLanes)));
  emit_prefetches(f, row);
  const Wire passes = filter.emit(row);
  f.store(f.CreateBitCast(passes, f.getInt8Ty()),
          f.element(f.at(f.frame(), offsetof(Frame, filter_bits)), group, 1));
  const Wire next = f.CreateAdd(group, f.word(1));
  group->addIncoming(f.word(0), test);
  group->addIncoming(next, scan);
  f.branch(f.CreateICmpULT(next, groups), scan, done, Odds::kLikely);

  f.SetInsertPoint(done);
  f.call("select_rows", {f.frame()});
  f.CreateBr(rest);
  // Otherwise nothing leads to the new blocks, and they are removed.
  const bool useful =
      !llvm::isa<llvm::Constant>(passes) || !llvm::cast<llvm::Constant>(passes)->isAllOnesValue();
  if (useful) f.prologue()->getTerminator()->setSuccessor(0, test);
  return useful;
}

}  // namespace chunkwise::codegen
