// Copies code of a loop's body to another place in it, with registers of its own. It holds the
// instructions' addresses, so the original must not change while it is in use.
#pragma once

#include <map>

#include "analysis/edit.h"
#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

// The registers whose values can be had anywhere, by running their instructions again.
class Repeatable {
 public:
  // Those that `code` takes from the rest of the body count if they owe nothing to the record.
  // `label` is a variable that keeps its value for as long as the copies run.
  Repeatable(const Loop& loop, const Inference& inference, const Instruction& code,
             VariableIndex label);

  const Instruction* maker_of(Register source) const;
  // Whether the code takes nothing else from outside.
  bool is_complete() const { return is_complete_; }

 private:
  std::map<Register, const Instruction*> makers_;
  bool is_complete_ = true;
};

class Copier {
 public:
  // Returns true if it has written a replacement for the instruction.
  using Special = std::function<bool(const Instruction&, Copier&)>;

  Copier(const Repeatable& repeatable, Builder& out, Special special = {})
      : repeatable_(repeatable), out_(out), special_(std::move(special)) {}

  Builder& out() { return out_; }
  const Repeatable& repeatable() const { return repeatable_; }

  // From now on these registers of the original live in these variables.
  void keep_in(const std::map<Register, VariableIndex>& variables) { kept_ = variables; }

  void copy(std::span<const Instruction> statements);
  void copy(const Instruction& statement);

  // Each takes a register of the original.
  Register read(Register source);
  void assign(Register target, Register value);

 private:
  Register own(Register original);

  const Repeatable& repeatable_;
  Builder& out_;
  Special special_;
  std::map<Register, VariableIndex> kept_;
  std::map<Register, Register> renamed_;
};

}  // namespace chunkwise::analysis
