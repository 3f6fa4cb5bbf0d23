#include "plan/groups/copier.h"

#include <algorithm>

namespace chunkwise::analysis {

Repeatable::Repeatable(const Loop& loop, const Inference& inference, const Instruction& code,
                       VariableIndex label) {
  const IndexSet assigned = assigned_in(code);
  const auto definitions = sole_definitions(loop.body());
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    if (step.result == kNoRegister || definitions[step.result] == nullptr) return;
    const Behaviour& behaviour = inference.of(step);
    const bool is_steady_load =
        step.op == Op::kLoad && (step.index == label || !inference.rebound.contains(step.index));
    const bool is_computed_outside =
        !assigned.contains(step.result) && !step.arguments.empty() && step.blocks.empty() &&
        !behaviour.has_effect() && !behaviour.runs_job_code &&
        std::ranges::all_of(step.arguments,
                            [&](Register r) {
                              return makers_.contains(r) &&
                                     inference.is_frozen(inference.registers[r]);
                            }) &&
        inference.is_frozen(behaviour.result);
    if (step.op == Op::kConstant || is_steady_load || is_computed_outside) {
      makers_[step.result] = &step;
    }
  });
  for (const Register source : read_in(code) - assigned) {
    is_complete_ &= makers_.contains(source);
  }
}

const Instruction* Repeatable::maker_of(Register source) const {
  const auto found = makers_.find(source);
  return found == makers_.end() ? nullptr : found->second;
}

Register Copier::own(Register original) {
  const auto [entry, is_new] = renamed_.try_emplace(original);
  if (is_new) entry->second = out_.new_register();
  return entry->second;
}

Register Copier::read(Register source) {
  if (const auto kept = kept_.find(source); kept != kept_.end()) return out_.load(kept->second);
  const Instruction* const maker = repeatable_.maker_of(source);
  if (maker == nullptr) return own(source);
  renamed_.erase(source);
  copy(*maker);
  return own(source);
}

void Copier::assign(Register target, Register value) {
  if (target == kNoRegister) return;
  const auto kept = kept_.find(target);
  kept != kept_.end() ? out_.store(kept->second, value) : out_.move(own(target), value);
}

void Copier::copy(std::span<const Instruction> statements) {
  for (const Instruction& statement : statements) {
    // Such a load is made again where it is read, but may raise here.
    if (repeatable_.maker_of(statement.result) != nullptr) renamed_.erase(statement.result);
    copy(statement);
  }
}

void Copier::copy(const Instruction& statement) {
  out_.line = statement.line;
  if (special_ && special_(statement, *this)) return;
  Instruction copied{.op = statement.op,
                     .index = statement.index,
                     .name = statement.name,
                     .keywords = statement.keywords,
                     .constant = statement.constant,
                     .line = statement.line};
  for (const Register source : statement.arguments) {
    copied.arguments.push_back(read(source));
  }
  const bool is_kept = kept_.contains(statement.result);
  const Register result = statement.result == kNoRegister ? kNoRegister
                          : is_kept                       ? out_.new_register()
                                                          : own(statement.result);
  copied.result = result;
  for (const Block& inner : statement.blocks) {
    out_.fill(copied.blocks.emplace_back(), [&] {
      if (is_kept && &inner == &statement.blocks.back()) assign(statement.result, result);
      copy(inner);
    });
  }
  out_.keep(std::move(copied));
  out_.line = statement.line;
  if (is_kept && statement.blocks.empty()) assign(statement.result, result);
}

}  // namespace chunkwise::analysis
