// Which of a vector's rows take each path through the body.
#pragma once

#include <llvm/ADT/SmallPtrSet.h>

#include <map>
#include <optional>
#include <set>

#include "codegen/emit/filter.h"

namespace chunkwise::codegen {

class Lanes;

// The rows that may come along an edge or to a block. If `exact`, they all do. Rows that have left
// by an edge which is not followed may still be among them, since nothing more is asked about
// those.
struct Reach {
  Wire rows = nullptr;  // Null for an edge that is not followed.
  bool exact = true;
  llvm::BasicBlock* fork = nullptr;  // Set if they are all that one side of its branch gets.
};

class Paths {
 public:
  Paths(Flow& f, const RowLoop& loop);

  // The body's blocks, each before those that it leads to.
  std::span<llvm::BasicBlock* const> order() const { return order_; }
  bool in_loop(llvm::BasicBlock* block) const { return in_loop_.contains(block); }
  bool is_head(llvm::BasicBlock* block) const { return block == head_; }
  bool starts_inner_loop(llvm::BasicBlock* block) const { return inner_heads_.contains(block); }

  // Gathers a block's rows from the edges that have been followed.
  Reach enter(Lanes& lanes, llvm::BasicBlock& block);
  // Sends them along its edges to the blocks that are `followed`, and returns the rest.
  Wire leave(Lanes& lanes, llvm::BasicBlock& block,
             llvm::function_ref<bool(llvm::BasicBlock*)> followed);

  // Whether a guard on constants fails. leave() does not count those.
  Wire failing() const { return failing_; }

  Reach of(llvm::BasicBlock* block) const { return blocks_.at(block); }
  Reach into(llvm::PHINode& phi, unsigned incoming) {
    return edges_[{phi.getIncomingBlock(incoming), phi.getParent()}];
  }

 private:
  Flow& f_;
  Wire failing_;
  llvm::BasicBlock* head_;
  llvm::BasicBlock* start_;
  std::vector<llvm::BasicBlock*> order_;
  llvm::SmallPtrSet<llvm::BasicBlock*, 32> in_loop_;
  std::set<llvm::BasicBlock*> inner_heads_;
  std::map<llvm::BasicBlock*, Reach> blocks_;
  std::map<std::pair<llvm::BasicBlock*, llvm::BasicBlock*>, Reach> edges_;
};

}  // namespace chunkwise::codegen
