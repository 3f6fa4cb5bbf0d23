#include "plan/classify/resets.h"

#include <algorithm>

#include "analysis/edit.h"
#include "plan/route/logs.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// Follows the body on a record whose leading key is not the value of `previous`.
class NewKey {
 public:
  NewKey(const Program& program, const IndexSet& carry, VariableIndex previous)
      : program_(program), carry_(carry), previous_(previous) {}

  // Whether it sets all of the carry, and uses none of what that held.
  bool resets_all() {
    bool holds_keys = true;
    for_each_instruction(body_.body, [&](const Instruction& step) {
      if (step.op != Op::kStore || step.index != previous_) return;
      holds_keys &= !step.arguments.empty() && is_key(step.arguments[0]);
    });
    IndexSet written;
    return holds_keys && follow(body_.body, written, false) && written == carry_;
  }

 private:
  bool is_key(Register source) const {
    const Instruction* definition = definitions_[source];
    if (definition == nullptr) return false;
    if (definition->op == Op::kMove) return is_key(definition->arguments[0]);
    return definition->op == Op::kField && definition->index == program_.schema.key[0];
  }

  bool is_sole(const Instruction& step) const {
    return step.result != kNoRegister && definitions_[step.result] == &step;
  }

  // `written` is what has surely been stored, before the block and then after it.
  bool follow(const Block& block, IndexSet& written, bool may_repeat) {
    return std::ranges::all_of(
        block, [&](const Instruction& step) { return follow(step, written, may_repeat); });
  }

  bool follow(const Instruction& step, IndexSet& written, bool may_repeat) {
    if (std::ranges::any_of(step.arguments, [&](Register r) { return earlier_.contains(r); })) {
      if (step.op != Op::kCompare ||
          (step.name != Operation::kEqual && step.name != Operation::kNotEqual) || !is_sole(step) ||
          std::ranges::none_of(step.arguments, [&](Register r) { return is_key(r); })) {
        return false;
      }
      truths_[step.result] = step.name == Operation::kNotEqual;
      return true;
    }
    switch (step.op) {
      case Op::kLoad:
      case Op::kIsBound:
        if (!carry_.contains(step.index) || written.contains(step.index)) return true;
        earlier_.insert(step.result == kNoRegister ? body_.registers : step.result);
        return step.op == Op::kLoad && step.index == previous_ && is_sole(step) && !may_repeat &&
               !may_be_stored_;
      case Op::kStore:
        if (carry_.contains(step.index)) written.insert(step.index);
        may_be_stored_ |= step.index == previous_;
        return true;
      case Op::kReturn:
        return std::exchange(written, carry_) == carry_;
      case Op::kIf:
        return follow_if(step, written, may_repeat);
      default:
        return std::ranges::all_of(step.blocks, [&](const Block& inner) {
          IndexSet inside = written;
          return follow(inner, inside, true);
        });
    }
  }

  bool follow_if(const Instruction& choice, IndexSet& written, bool may_repeat) {
    if (const auto known = truths_.find(choice.arguments[0]); known != truths_.end()) {
      return follow(choice.blocks[known->second ? 0 : 1], written, may_repeat);
    }
    IndexSet otherwise = written;
    const bool holds = follow(choice.blocks[0], written, may_repeat) &&
                       follow(choice.blocks[1], otherwise, may_repeat);
    written = written & otherwise;
    return holds;
  }

  const Program& program_;
  const IndexSet& carry_;
  const VariableIndex previous_;
  const Function& body_ = program_.functions[program_.body];
  const std::vector<const Instruction*> definitions_ = sole_definitions(body_);
  IndexSet earlier_;  // Registers with the earlier value of `previous`.
  std::map<Register, bool> truths_;
  bool may_be_stored_ = false;
};

}  // namespace

void mark_reset_carry(Plan& plan) {
  Program& program = plan.program;
  const IndexSet carry(program.carry());
  const ColumnType key_type = program.schema.columns[program.schema.key[0]].type;
  if (program.current_key || program.job_schema || plan.totals ||
      (key_type != ColumnType::kInt && key_type != ColumnType::kStr)) {
    return;
  }
  for (FunctionIndex index = 0; index < program.functions.size(); ++index) {
    const bool is_other = index != program.body && index != plan.restore;
    if (is_other && variables_in(program.functions[index]).intersects(carry)) return;
  }
  for (const VariableIndex previous : carry) {
    // A piece takes the value at loop entry to equal no key.
    if (plan.values[previous].kind() != Kind::kNone) continue;
    if (!NewKey(program, carry, previous).resets_all()) continue;
    program.current_key = previous;
    for (const VariableIndex variable : carry) {
      program.variables[variable].role = Role::kPerKey;
    }
    return;
  }
}

}  // namespace chunkwise::analysis
