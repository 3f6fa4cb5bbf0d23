#include <algorithm>
#include <set>

#include "codegen/rewrite/registers.h"
#include "codegen/rewrite/rewrite.h"

namespace chunkwise::codegen {
namespace {

// Or a list or dict of constants.
bool makes_empty_container(const Instruction& instruction, const RegisterUses& uses) {
  static const std::set<std::string_view> kMakers = {
      "builtins.list", "builtins.set", "builtins.dict", "collections.deque", "collections.Counter"};
  const Op op = instruction.op;
  const auto is_constant = [&](Register item) {
    const Instruction* const writer = uses.writer(item);
    return (op == Op::kMakeList || op == Op::kMakeDict) && writer != nullptr &&
           writer->op == Op::kConstant && writer->constant.kind() < Kind::kTuple;
  };
  return std::ranges::all_of(instruction.arguments, is_constant) &&
         instruction.result != kNoRegister &&
         (op == Op::kMakeList || op == Op::kMakeSet || op == Op::kMakeDict ||
          (op == Op::kCallLibrary && kMakers.contains(instruction.name)));
}

// The side of a later kIf in which one instruction, outside any further block, reads `made`.
Block* branch_that_reads(std::span<Instruction> later, Register made) {
  const auto reads = [&](const Instruction& i) {
    return std::ranges::count(i.arguments, made) > 0;
  };
  for (Instruction& instruction : later) {
    if (instruction.op != Op::kIf) continue;
    for (Block& side : instruction.blocks) {
      if (std::ranges::any_of(side, reads)) return &side;
    }
  }
  return nullptr;
}

void delay_in(Block& block, const std::set<Register>& movable) {
  for (size_t i = 0; i < block.size();) {
    const Register made = block[i].result;
    Block* branch =
        movable.contains(made) ? branch_that_reads(std::span(block).subspan(i + 1), made) : nullptr;
    if (branch != nullptr) {
      branch->insert(branch->begin(), std::move(block[i]));
      block.erase(block.begin() + static_cast<ptrdiff_t>(i));
      continue;
    }
    for (Block& inner : block[i++].blocks)
      delay_in(inner, movable);
  }
}

}  // namespace

void delay_empty_containers(Function& function) {
  const RegisterUses uses(function);
  std::set<Register> movable;
  for (Register r = 0; r < function.registers; ++r) {
    const Instruction* writer = uses.writer(r);
    if (writer != nullptr && makes_empty_container(*writer, uses) && uses.readers(r).size() == 1) {
      movable.insert(r);
    }
  }
  delay_in(function.body, movable);
}

}  // namespace chunkwise::codegen
