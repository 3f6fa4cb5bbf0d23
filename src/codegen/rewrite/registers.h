// Where a function's registers are written and read. Valid until the function changes.
#pragma once

#include <vector>

#include "program/ir.h"

namespace chunkwise::codegen {

class RegisterUses {
 public:
  explicit RegisterUses(const Function& function)
      : given_(function.captures + function.parameters),
        writers_(function.registers),
        readers_(function.registers) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.result != kNoRegister) writers_[instruction.result].push_back(&instruction);
      for (const Register argument : instruction.arguments)
        readers_[argument].push_back(&instruction);
    });
  }

  // Null unless there is just one.
  const Instruction* writer(Register r) const {
    return r >= given_ && writers_[r].size() == 1 ? writers_[r][0] : nullptr;
  }

  std::span<const Instruction* const> readers(Register r) const {
    return r == kNoRegister ? std::span<const Instruction* const>() : readers_[r];
  }

 private:
  Register given_;
  std::vector<std::vector<const Instruction*>> writers_;
  std::vector<std::vector<const Instruction*>> readers_;
};

}  // namespace chunkwise::codegen
