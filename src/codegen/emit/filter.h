// Finds the rows on which the body can have no effect, several at a time and without a branch.
//
// It reads the body's own LLVM IR. A row is dropped only if every path that it may take is free of
// effects and leaves the carry as it was. The body still runs in full on the others, so the filter
// is free to pass too many.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

struct RowLoop {
  llvm::BasicBlock* head = nullptr;   // Its phis are the position and the carry.
  llvm::BasicBlock* start = nullptr;  // Of the body.
  llvm::BasicBlock* latch = nullptr;
  Wire next_position = nullptr;
};

// Puts the filter between the prologue and the loop. False, with nothing emitted, if it could drop
// no row.
bool emit_filter(Flow& f, const RowLoop& loop);

}  // namespace chunkwise::codegen
