// Finds the strs that need not be interned. A use of a str's word counts as keeping it, unless it
// has been marked as one that only reads the text, or it loads the length.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// Marks what is emitted while it lives, which must all be in one block.
class OnlyReading {
 public:
  explicit OnlyReading(Flow& f);
  OnlyReading(const OnlyReading&) = delete;
  ~OnlyReading();

 private:
  llvm::BasicBlock& block_;
  llvm::Instruction* last_;
};

// These follow the word through phis and selects. The function must be complete.
TextUse use_of(const llvm::Use& use);
TextUse use_of(Wire word);

}  // namespace chunkwise::codegen
