// Tidies one turn of a vector loop, which is a single block. Following the body's paths leaves
// several operations on masks for each test, and they cost as much as the tests do. So each mask is
// taken as a boolean function of the tests, and written again if that is shorter.
#pragma once

#include <llvm/ADT/STLFunctionalExtras.h>

#include <span>
#include <vector>

#include "codegen/emit/code.h"

namespace chunkwise::codegen {

// On a load from an array that does not change while the loop runs.
inline constexpr const char* kRowsMark = "rows";
// On one from an array that takes long to prepare.
inline constexpr const char* kDearMark = "dear";

// The instructions that will be left once dead code is gone.
std::vector<llvm::Instruction*> live_instructions(llvm::BasicBlock& turn);
// In simple instructions.
uint32_t cost_of(std::span<llvm::Instruction* const> live);

// Leaves unused each instruction that repeats an earlier one. No call that only reads may read
// anything that the block writes.
void share_repeats(llvm::BasicBlock& block);
void simplify_masks(llvm::BasicBlock& turn);
// Is given the instructions of one test.
using IsDear = llvm::function_ref<bool(std::span<llvm::Instruction* const>)>;
// Makes it a mask of the other tests alone, which has all the rows that it had. False if that would
// be every row.
bool drop_dear_tests(llvm::Use& mask, IsDear is_dear);
void erase_dead_code(llvm::BasicBlock& block);

}  // namespace chunkwise::codegen
