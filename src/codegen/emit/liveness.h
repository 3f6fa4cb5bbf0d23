// Which registers may still be read at each point where paths meet. The others need no merging.
#pragma once

#include <llvm/ADT/BitVector.h>

#include <map>
#include <vector>

#include "program/ir.h"

namespace chunkwise::codegen {

class Liveness {
 public:
  explicit Liveness(const Function& function);

  // Of a construct that has blocks.
  const llvm::BitVector& after(const Instruction& construct) const {
    return points_.at(&construct).after;
  }
  // At a loop's head, or at the start of a kTry's handler.
  const llvm::BitVector& inside(const Instruction& construct) const {
    return points_.at(&construct).inside;
  }

  // How many arguments of the function's instructions are this one.
  uint32_t reads(Register r) const { return reads_[r]; }
  // Whether just one instruction reads it.
  bool is_read_once(Register r) const { return reads_[r] == 1; }

 private:
  struct Points {
    llvm::BitVector after;
    llvm::BitVector inside;
  };

  // Each turns what is live after its subject into what is live before it.
  void walk(const Block& block, llvm::BitVector& live);
  void walk_construct(const Instruction& construct, llvm::BitVector& live);
  void grow(llvm::BitVector& set, const llvm::BitVector& more);

  std::map<const Instruction*, Points> points_;
  std::map<uint32_t, const Points*> labels_;
  std::vector<uint32_t> reads_;
  llvm::BitVector in_handlers_;  // Live wherever an exception can be caught.
  bool grew_ = true;
};

}  // namespace chunkwise::codegen
