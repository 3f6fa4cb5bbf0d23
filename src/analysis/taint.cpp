#include "analysis/taint.h"

#include <algorithm>

#include "analysis/edit.h"
#include "program/operations.h"

namespace chunkwise::analysis {

Taint::Taint(const Loop& loop, const Inference& inference, IndexSet variables,
             const Liveness* liveness)
    : loop_(loop),
      inference_(inference),
      liveness_(liveness),
      definitions_(sole_definitions(loop.body())),
      variables_(std::move(variables)) {
  propagate();
}

bool Taint::is_within(const Instruction& statement) const {
  bool found = false;
  for_each_within(statement, [&](const Instruction& inner) { found = found || has(inner); });
  return found;
}

void Taint::absorb(const Instruction& statement) {
  for_each_within(statement, [&](const Instruction& inner) { mark(inner); });
  propagate();
}

bool Taint::pin(const IndexSet& objects) {
  if (!objects_.merge(objects)) return false;
  propagate();
  return true;
}

void Taint::propagate() {
  do {
    grew_ = false;
    visit(loop_.body().body);
  } while (grew_);

  for (const Instruction* instruction : tainted_) {
    const Behaviour& behaviour = inference_.of(*instruction);
    if (behaviour.runs_job_code) reached_.merge(behaviour.loads & inference_.written);
    reached_.merge(inference_.writes_of(*instruction));
  }
  for (const VariableIndex variable : inference_.written) {
    if (inference_.reach[variable].intersects(objects_)) reached_.insert(variable);
  }
}

// Returns the tainted jumps that leave the block.
Taint::Exits Taint::visit(const Block& block) {
  Exits exits;
  for (const Instruction& statement : block) {
    if (exits.empty() && !has(statement) && !depends(statement)) {
      Exits inner = visit_inside(statement);
      const bool leaks =
          liveness_ != nullptr && !statement.blocks.empty() &&
          (assigned_in(statement) & registers_)
              .intersects(liveness_->after(statement).registers | liveness_->on_reentry(statement));
      if (inner.empty() && !leaks) continue;
    }
    for_each_within(statement, [&](const Instruction& inner) { mark(inner); });
    std::ranges::copy(exits_of(statement), std::back_inserter(exits));
  }
  return exits;
}

// Returns the tainted jumps that make the statement's own course depend on the variables.
Taint::Exits Taint::visit_inside(const Instruction& statement) {
  Exits exits;
  for (const Block& block : statement.blocks) {
    for (const Instruction* exit : visit(block)) {
      const bool ends_block = has_label(statement) && exit->index == statement.index &&
                              exit->op == (is_loop(statement) ? Op::kContinue : Op::kLeave);
      if (!ends_block) exits.push_back(exit);
    }
  }
  return exits;
}

bool Taint::depends(const Instruction& instruction) const {
  const Behaviour& behaviour = inference_.of(instruction);
  const auto is_tainted = [&](Register r) { return r != kNoRegister && registers_.contains(r); };
  const auto is_pinned = [&](const Abstract& value) { return value.objects.intersects(objects_); };
  return behaviour.loads.intersects(variables_) || behaviour.stores.intersects(variables_) ||
         is_tainted(instruction.result) || std::ranges::any_of(instruction.arguments, is_tainted) ||
         is_pinned(behaviour.result) || std::ranges::any_of(behaviour.arguments, is_pinned);
}

void Taint::mark(const Instruction& instruction) {
  if (tainted_.insert(&instruction).second) grew_ = true;
  stops_ |= instruction.op == Op::kStop || instruction.op == Op::kRaise;
  if (instruction.result != kNoRegister) registers_.insert(instruction.result);

  const Behaviour& behaviour = inference_.of(instruction);
  if (instruction.op == Op::kCompare) {
    // To see that a list is kept because it is longer, the analysis must see both lengths taken.
    const auto length = [&](size_t i) {
      const Instruction* source = definitions_[instruction.arguments[i]];
      return source != nullptr && source->name == Operation::kLen ? source : nullptr;
    };
    for (size_t i = 0; i < 2 && length(0) != nullptr && length(1) != nullptr; ++i) {
      if (has(*length(i)) && !has(*length(1 - i))) mark(*length(1 - i));
    }
  }
  const bool has_default =
      instruction.op == Op::kCallMethod && instruction.arguments.size() == 3 &&
      (instruction.name == Operation::kGet || instruction.name == Operation::kSetDefault);
  for (size_t i = 0; i < instruction.arguments.size(); ++i) {
    const Abstract& argument = behaviour.arguments[i];
    if (argument.objects.empty()) continue;
    const Register source = instruction.arguments[i];
    if (registers_.contains(source)) continue;
    const IndexSet inside = inference_.heap.mutable_reach(argument);
    // What tainted code changes, all other code must see changed.
    IndexSet pinned = (inside | argument.objects) & (behaviour.mutated | behaviour.filled);
    if (i != 0 && !behaviour.runs_job_code) pinned = pinned & argument.objects;
    // A default is changed through the value that the lookup returns.
    if (has_default && i == 2) pinned.merge(inside);
    grew_ |= objects_.merge(pinned);
  }
  // So must it see a change made through a register that holds a local object on some paths only.
  if (instruction.op == Op::kMove && !registers_.contains(instruction.arguments[0])) {
    grew_ |=
        objects_.merge(inference_.heap.mutable_reach(behaviour.arguments[0]) & inference_.mutated);
  }
}

Taint taint_with_aliases(const Loop& loop, const Inference& inference, const IndexSet& variables) {
  Taint taint(loop, inference, variables);
  IndexSet changed;
  do {
    for_each_instruction(loop.body().body, [&](const Instruction& step) {
      if (taint.has(step)) changed.merge(inference.of(step).mutated | inference.of(step).filled);
    });
  } while (taint.pin(changed));
  return taint;
}

}  // namespace chunkwise::analysis
